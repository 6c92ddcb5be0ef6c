package dev.decant.protocol.sites;

import dev.decant.protocol.ProtocolLimits;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.Safeguard;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.LeaseStart;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.protocol.support.SharedRounds;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The sites, as one process knows them. One that has missed a retirement waits for more sites than it must, which is safe. One that
 * has missed an addition waits for too few. So whoever acts on "every site has" first makes sure that its list is no older than a
 * lease, and a new site lets a lease pass before it looks at the tables.
 */
public final class SiteRegistry {
    static final MetadataPartition FACTS = MetadataPartition.everywhere("sites");
    /** Empty, until another site writes there that this one is retired. */
    public static final MetadataPartition NOTICE = MetadataPartition.ofSite("retired");

    /** An empty row for each added site that may have served. Every site has it before that one does, unlike its ACTIVE. */
    private static final MetadataPartition SERVING = MetadataPartition.everywhere("sites-serving");

    private static final int PAGE_LINES = 1000;

    private final Ports ports;
    private final ProtocolLimits limits;

    private final CompletableFuture<Void> active = new CompletableFuture<>();
    private final SharedRounds<String, String, Void> renewals =
            new SharedRounds<>(Integer.MAX_VALUE, (one, all) -> renew());
    private Optional<LeaseStart> renewed = Optional.empty();
    private SiteFacts known;
    private List<String> remaining;
    private boolean loaded;
    private Optional<SiteFact> notice = Optional.empty();

    public SiteRegistry(Ports ports, ProtocolLimits limits, String site, List<String> all) {
        if (!all.contains(site)) {
            throw new IllegalArgumentException("site " + site + " is not one of " + all);
        }
        this.ports = ports;
        this.limits = limits;

        this.remaining = List.copyOf(all);
        this.known = new SiteFacts(site, remaining, List.of());
    }

    /**
     * Counts the sites that the store has, in its order, before the process does any work. A configuration may have left one out, and
     * a move would then purge what that site still writes to.
     */
    public void include(List<String> ofTheStore) {
        List<String> all = Stream.concat(ofTheStore.stream(), known.all().stream())
                .distinct()
                .toList();
        known = new SiteFacts(known.site(), all, known.facts());
        learn(List.of());
    }

    /** The sites that this one has agreed to retire, for a process that keeps no registry. */
    public static CompletableFuture<List<String>> leaving(MetadataStore metadata, String site) {
        return read(metadata::read, site).thenApply(SiteFacts::leaving);
    }

    /** Whether the site has surely never served. Any site's catalog can tell, as all count a new site before it serves. */
    public static CompletableFuture<Boolean> isUncounted(MetadataReads.Source catalog, String site) {
        return read(catalog, site)
                .thenApply(facts -> facts.hasReached(site, SiteFact.Stage.ADDED)
                        && !facts.hasReached(site, SiteFact.Stage.COUNTED));
    }

    /** Whether it has surely served no client, even if it is counted. Only from format level 6 on, as earlier movers do not say so. */
    public static CompletableFuture<Boolean> hasNeverServed(MetadataReads.Source catalog, String site) {
        return read(catalog, site)
                .thenCompose(facts -> facts.isJoining(site)
                        ? MetadataReads.all(catalog, SERVING, PAGE_LINES)
                                .thenApply(rows ->
                                        rows.stream().noneMatch(it -> it.key().equals(site)))
                        : CompletableFuture.completedFuture(false));
    }

    private static CompletableFuture<SiteFacts> read(MetadataReads.Source catalog, String site) {
        return MetadataReads.all(catalog, FACTS, PAGE_LINES)
                .thenApply(rows -> new SiteFacts(
                        site, List.of(site), rows.stream().map(SiteFact::of).toList()));
    }

    /** The retired sites, with those that this reading shows. */
    public CompletableFuture<List<String>> retiredBy(MetadataReads.Source catalog) {
        return read(catalog, known.site())
                .thenApply(read -> known.with(read.facts()).retired());
    }

    public PeriodicTask routine(Supplier<Duration> period) {
        return new PeriodicTask(
                ports, () -> loaded ? period.get() : limits.firstRetry(), () -> refresh(ports.metadata()::poll));
    }

    public SiteFacts facts() {
        return known;
    }

    /** Always this site too. */
    public List<String> remaining() {
        return remaining;
    }

    public boolean isLoaded() {
        return loaded;
    }

    public CompletableFuture<Void> ensureLoaded() {
        return loaded ? CompletableFuture.completedFuture(null) : refresh();
    }

    /** Done once this site is known to be one that serves: at the first read, unless it has been added and is still joining. */
    public CompletableFuture<Void> whenActive() {
        return active;
    }

    /** Afterwards the list has every site that this one's catalog had counted a lease before this call. */
    public CompletableFuture<Void> ensureWithin(Duration lease) {
        boolean holds = renewed.filter(it -> it.isWithin(lease)).isPresent();
        return holds || !Safeguard.SITES_UNDER_LEASE.holds() ? Async.done() : renewals.join("", "");
    }

    private CompletableFuture<Void> renew() {
        LeaseStart asked = new LeaseStart(ports.loop(), ports.metadata());
        return MetadataReads.all(ports, FACTS, limits.partitionPageLines()).thenAccept(rows -> {
            learn(rows);
            renewed = Optional.of(asked);
        });
    }

    /** Writes how far a new site has come. Done once every site's catalog has that. */
    public CompletableFuture<Void> announce(String site, SiteFact.Stage stage) {
        return (stage == SiteFact.Stage.ACTIVE ? foretellServing(site) : Async.done())
                .thenCompose(told -> record(List.of(known.reaching(site, stage))))
                .thenCompose(written -> settle());
    }

    private CompletableFuture<?> foretellServing(String site) {
        return ports.metadata()
                .write(SERVING, List.of(new MetadataRow(site, Fact.STAMP, new byte[0])))
                .thenCompose(written -> ports.metadata().settle(SERVING, site, 1));
    }

    /** Whether this site has heard that the others go on without it. */
    public boolean isRetiredHere() {
        return notice.isPresent();
    }

    /** A process that has just started does not know yet. */
    public void requireNotRetired() {
        if (!loaded) {
            throw new Unavailable("the first read of the sites");
        }
        if (isRetiredHere()) {
            throw new Unavailable("site " + known.site() + " is retired, and can only be exported: use another");
        }
        if (!active.isDone()) {
            throw new Unavailable("site " + known.site() + " is still joining: use another");
        }
    }

    /** An operator's order, which is this site's agreement. Movers do the rest. */
    public CompletableFuture<Void> retire(List<String> sites) {
        requireRetirable(sites);
        return record(List.of(known.agreeTo(sites)));
    }

    public void requireRetirable(List<String> sites) {
        if (sites.isEmpty() || sites.contains(known.site()) || !known.all().containsAll(sites)) {
            throw new RequestRefused(
                    RequestRefused.Kind.INVALID,
                    "invalid-site",
                    "name some of the sites " + known.all() + ", but not " + known.site() + ", which you are asking");
        }
        requireNotRetired();
    }

    Optional<SiteFact> notice() {
        return notice;
    }

    CompletableFuture<Void> record(List<SiteFact> facts) {
        List<MetadataRow> rows = facts.stream().map(SiteFact::toRow).toList();
        return ports.metadata().write(FACTS, rows).thenRun(() -> learn(rows));
    }

    public CompletableFuture<Void> settle() {
        return MetadataReads.all(
                        (from, limit) -> ports.metadata().settle(FACTS, from, limit), limits.partitionPageLines())
                .thenAccept(this::learn);
    }

    public CompletableFuture<Void> refresh() {
        return refresh(ports.metadata()::read);
    }

    private CompletableFuture<Void> refresh(MetadataReads.Source source) {
        return MetadataReads.all(source, FACTS, limits.partitionPageLines())
                .thenAccept(this::learn)
                .thenCompose(learnt -> source.read(NOTICE, "", 1))
                .thenAccept(notices -> {
                    notice = notice.or(() -> notices.stream().findFirst().map(SiteFact::of));
                    loaded = true;
                    if (!known.isJoining(known.site())) {
                        active.complete(null);
                    }
                });
    }

    private void learn(List<MetadataRow> rows) {
        known = known.with(rows.stream().map(SiteFact::of).toList());
        List<String> retired = known.retired();
        remaining = known.all().stream()
                .filter(it -> !retired.contains(it) && known.counts(it))
                .toList();
    }
}
