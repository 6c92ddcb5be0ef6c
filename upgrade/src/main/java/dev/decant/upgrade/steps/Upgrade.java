package dev.decant.upgrade.steps;

import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.sites.SiteFacts;
import dev.decant.server.Config;
import dev.decant.server.UpgradeStage;
import dev.decant.upgrade.cql.RingFence;
import dev.decant.upgrade.cql.RingsConfig;
import dev.decant.upgrade.plugin.CopyReport;
import dev.decant.upgrade.plugin.OldStorages;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes a cluster from Cassandra to the store: docs/upgrading.md says how. All that it has done is in the two catalogs, so it may be
 * killed at any moment and run again. What cannot be mended by waiting throws {@link IllegalStateException}.
 */
public final class Upgrade implements AutoCloseable {
    private static final Duration POLL = Duration.ofMillis(500);

    /** Longer than any heartbeat takes. */
    private static final Duration LEAST_SILENCE = Duration.ofSeconds(5);

    /** A node of Cassandra acknowledges no write that it took longer ago than this. */
    private static final Duration WRITES_IN_FLIGHT = Duration.ofSeconds(10);

    private static final String RESTART =
            "Restart every server on this release, one at a time. After the last there is no way back";
    private static final String STEP = "Step %d of 6: %s";

    /** Hears what it is doing or waiting for. A new {@code phase} is news, and a new line alone is only progress. */
    public interface Listener {
        void show(String phase, String line);
    }

    private final Installation hosts;
    private final Config config;
    private final RingsConfig rings;
    private final Listener listener;
    private final Duration silence;
    private final NewCluster fresh;
    private final RingFence oldFence;
    private final RetirementNotices notices;
    private @Nullable OldCluster old;
    private final Set<String> said = new HashSet<>();
    private int step = 1;
    private boolean areLeasesOver;

    public Upgrade(Installation hosts, Listener listener) {
        this.hosts = hosts;
        this.config = hosts.config();
        this.listener = listener;
        this.rings = RingsConfig.of(Optional.ofNullable(config.storage())
                .orElseThrow(() -> new IllegalArgumentException(
                        "the configuration has no \"storage\": render with upgradeFrom, as docs/upgrading.md says")));
        this.silence = Collections.max(List.of(config.lease(), LEAST_SILENCE));
        this.fresh = new NewCluster(config, silence);
        this.oldFence = new RingFence(rings);
        this.notices = new RetirementNotices(config.site(), fresh, rings);
    }

    /** Gives what is left for the operator to do, or nothing if it was still waiting when the time had passed. */
    public Optional<String> run(Optional<Duration> timeout) {
        return persist(timeout, () -> {
            while (true) {
                switch (stage()) {
                    case BEGUN -> convert();
                    case CONVERTED -> awaitServers();
                    case SHUTTING_OUT -> shutOut();
                    case COPYING -> awaitCopies();
                    case DONE -> {
                        return finish();
                    }
                    case ABANDONED ->
                        throw new IllegalStateException(
                                "this upgrade was abandoned: empty the new nodes' data folders, and begin again");
                }
            }
        });
    }

    /** Like {@link #run}, back to the earlier release. Only until that is shut out. */
    public Optional<String> goBack(Optional<Duration> timeout) {
        step = 0;
        return persist(timeout, () -> {
            if (stage().hasReached(UpgradeStage.SHUTTING_OUT)
                    || !retiredMeanwhile(fresh.sites()).isEmpty()) {
                throw new IllegalStateException(
                        "the earlier release is shut out, or a site is retired, so there is no way back: run decant upgrade to its end");
            }
            List<String> sites = fresh.sites();
            hosts.restartServers(false);
            Waiting.whileAny(fresh.processes(sites), "Restart these servers on the earlier release, one at a time");
            fresh.reach(UpgradeStage.ABANDONED);
            waitOut(fresh.longestLease(sites));
            old().unblockHandshakes(sites);
            hosts.startOldMovers();
            return hosts.abandon();
        });
    }

    /** For sites that are lost for good while servers take no command. Later, and before the upgrade, they are retired as ever. */
    public void retire(List<String> lost) {
        if (!fresh.stage().filter(it -> it.hasReached(UpgradeStage.CONVERTED)).isPresent()) {
            throw new IllegalStateException(
                    "no server uses the new nodes yet: retire the site on the earlier release, and empty their data folders");
        }
        fresh.retire(lost);
    }

    private Optional<String> persist(Optional<Duration> timeout, Supplier<String> attempt) {
        long began = System.nanoTime();
        while (true) {
            try {
                return Optional.of(attempt.get());
            } catch (Waiting waiting) {
                say(String.valueOf(waiting.getMessage()), true);
            } catch (Unavailable away) {
                say("Waiting: " + away.getMessage(), true);
            }
            if (timeout.filter(it -> System.nanoTime() - began > it.toNanos()).isPresent()) {
                return Optional.empty();
            }
            sleep(POLL);
        }
    }

    /** Nodes that have no cluster yet answer as nodes that are down do. Founding tells the two apart. */
    private UpgradeStage stage() {
        try {
            return fresh.stage().orElseThrow(() -> new Unavailable("the first stage"));
        } catch (Unavailable unknown) {
            if (step > 1) {
                throw unknown;
            }
            SiteFacts facts = old().sites();
            Waiting.whileAny(facts.awaited(), "Let the old movers finish the retirement, which waits for these sites");
            List<String> sites = config.sites().stream()
                    .filter(it -> !facts.retired().contains(it))
                    .toList();
            say("Founding the new cluster. Every new node must be running");
            fresh.found(sites, hosts.startNodes(sites));
            return fresh.stage().orElseThrow();
        }
    }

    private void convert() {
        step = 2;
        List<String> sites = fresh.sites();
        if (old().catalog().isShut()) {
            throw new IllegalStateException(
                    "these rings were upgraded onto other nodes, which have all later writes: start those");
        }
        awaitQuiet(sites);
        // First the block and then the look, so that no order gets further than what is seen.
        old().blockHandshakes(sites);
        Map<String, List<Fact>> facts = old().facts();
        if (!OpenOrders.of(facts, sites).begun().isEmpty()) {
            return;
        }
        say("Copying the catalog, with %,d tables".formatted(facts.size()));
        old().ensureReservationSecrets(sites);
        copyCatalog(facts, sites);
        Waiting.whileAny(fresh.processes(sites), "Stop these processes, whose configuration lacks \"storage\"");
        fresh.reach(UpgradeStage.CONVERTED);
    }

    private void awaitQuiet(List<String> sites) {
        List<String> movers = old().movers(sites);
        OpenOrders open = OpenOrders.of(old().facts(), sites);
        List<String> unfinished = movers.isEmpty() ? open.begun() : open.all();
        if (!unfinished.isEmpty()) {
            old().unblockHandshakes(sites);
            hosts.startOldMovers();
            Waiting.whileAny(
                    unfinished,
                    "Give no more commands. With the old movers running, finish or cancel the moves of these tables");
        }
        hosts.stopOldMovers();
        Waiting.whileAny(movers, "Stop these old movers");
    }

    private void awaitServers() {
        step = 3;
        List<String> sites = remainingSites();
        say(RESTART);
        hosts.restartServers(true);
        Waiting.whileAny(old().servers(sites), RESTART + ". Still old");
        fresh.reach(UpgradeStage.SHUTTING_OUT);
    }

    /** A server that is only paused or cut off has been taken for gone, so all depends on this. */
    private void shutOut() {
        step = 4;
        List<String> sites = remainingSites();
        if (!areLeasesOver) {
            say("Shutting out the earlier release");
            old().catalog().shut(sites);
            waitOut(old().longestLease(sites));
            areLeasesOver = true;
        }
        say("Copying what has changed in the catalog");
        copyCatalog(old().facts(), sites);
        fresh.reach(UpgradeStage.COPYING);
    }

    private void waitOut(Duration longestLease) {
        Duration lease = Collections.max(List.of(longestLease, config.lease()));
        Duration wait = Collections.max(List.of(lease.plus(lease.dividedBy(5)), WRITES_IN_FLIGHT));
        say("Waiting %d s for leases to lapse".formatted(wait.toSeconds()));
        sleep(wait);
    }

    private void copyCatalog(Map<String, List<Fact>> facts, List<String> sites) {
        new CatalogCopy(old().catalog(), rings, fresh, hosts.startNodes(sites), sites).run(facts);
    }

    private void awaitCopies() {
        step = 5;
        List<String> sites = remainingSites();
        hosts.restartServers(true);
        hosts.startNewMovers();
        MetadataStore metadata = fresh.store().metadata();
        List<OldStorages.Entry> all = fresh.await(new OldStorages(metadata)::all);
        List<OldStorages.Entry> left =
                all.stream().filter(it -> it.copied().isEmpty()).toList();
        if (left.isEmpty()) {
            fresh.reach(UpgradeStage.DONE);
            return;
        }
        List<CopyReport> reports = fresh.await(() -> CopyReport.all(metadata));
        List<OldStorages.Entry> unattended = left.stream()
                .filter(entry -> reports.stream().noneMatch(it -> it.site().equals(entry.siteAmong(sites))))
                .toList();
        List<String> silent = unattended.stream()
                .map(it -> it.siteAmong(sites))
                .distinct()
                .sorted()
                .toList();
        if (reports.isEmpty()) {
            Waiting.whileAny(silent, "Operators' commands work again. Start the movers on this release in");
        }
        // A site that is cut off looks like one without movers, and must not hide what the others do.
        String ofSilent = silent.isEmpty()
                ? ""
                : ". Also waiting for table %s. Start the movers on this release in, or reconnect: %s"
                        .formatted(unattended.get(0).table(), String.join(", ", silent));
        throw new Waiting("Copying the tables: %,d of %,d storages done, %,.1f MB by the movers that run%s%s"
                .formatted(
                        all.size() - left.size(),
                        all.size(),
                        reports.stream().mapToLong(CopyReport::bytes).sum() / 1e6,
                        reports.stream()
                                .filter(it -> !it.obstacle().isEmpty())
                                .map(it -> ". In " + it.site() + ", waiting for " + it.obstacle())
                                .findFirst()
                                .orElse(""),
                        ofSilent));
    }

    /** Nothing goes on while the old rings are open to a site that has been retired during the upgrade. */
    private List<String> remainingSites() {
        List<String> sites = fresh.sites();
        List<String> retired = retiredMeanwhile(sites);
        hosts.leaveAlone(retired);
        oldFence.require(retired);
        notices.tell(retired);
        return sites;
    }

    private List<String> retiredMeanwhile(List<String> remaining) {
        return fresh.await(fresh.store().charters()::get).sites().stream()
                .filter(it -> !remaining.contains(it))
                .toList();
    }

    private String finish() {
        step = 6;
        say("Every table is on the new nodes");
        hosts.leaveAlone(retiredMeanwhile(fresh.sites()));
        hosts.restartServers(true);
        hosts.startNewMovers();
        fresh.spreadCatalog();
        // Every server has heard by then, and uses the rings no more.
        sleep(LEAST_SILENCE);
        return hosts.finish(fresh.id());
    }

    private OldCluster old() {
        if (old == null) {
            old = new OldCluster(config, rings, silence);
        }
        return old;
    }

    private void say(String what) {
        say(what, false);
    }

    private void say(String what, boolean isWait) {
        String phase = step + what.split("[:.]", -1)[0];
        // A step that is tried again has nothing new to say, unless it gets further.
        if (said.add(phase) || isWait) {
            listener.show(phase, step == 0 ? what : STEP.formatted(step, what));
        }
    }

    private static void sleep(Duration time) {
        long end = System.nanoTime() + time.toNanos();
        while (end - System.nanoTime() > 0) {
            LockSupport.parkNanos(end - System.nanoTime());
        }
    }

    @Override
    public void close() {
        notices.close();
        fresh.close();
        if (old != null) {
            old.close();
        }
    }
}
