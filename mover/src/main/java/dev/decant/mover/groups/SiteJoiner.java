package dev.decant.mover.groups;

import dev.decant.mover.catalog.CatalogIndexes;
import dev.decant.mover.config.Settings;
import dev.decant.protocol.Safeguard;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.sites.SiteFact;
import dev.decant.protocol.sites.SiteFacts;
import dev.decant.protocol.sites.SiteRegistry;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.store.catalog.SiteAdder;
import dev.decant.store.format.Group;
import dev.decant.store.transfer.Barriers;
import dev.decant.store.transfer.Errands;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Brings a site that has been added to where it serves. Its own movers do that, and any may repeat any part.
 *
 * <ol>
 *   <li>It gets its replicas, and copies every table. Moves go on without it.
 *   <li>It has every site count it, and lets a lease pass. From then on no order gets further without it, but for one step that
 *       all others had earned before.
 *   <li>It takes all that the other sites have, of the catalog and of each table, and makes their switches its own.
 *   <li>It says that it is active.
 * </ol>
 */
public final class SiteJoiner {
    /** What an operator is told of a site that can never join. */
    public static final String SHUT_OUT =
            "the other sites have retired each other meanwhile, and this one has heard both sides. "
                    + "It has served nothing: retire it on each side, and add a site of another name";

    private static final int COPIES_AT_ONCE = 16;
    private static final int TABLES_AT_ONCE = 256;

    private final Ports ports;
    private final Settings settings;
    private final SiteRegistry sites;
    private final Catalog catalog;
    private final Replicas replicas;
    private final Barriers barriers;
    private final LostShards lost;
    private final BooleanSupplier isInCharge;
    private final PeriodicTask rounds;

    /** The tables that this run has been through, in the first part and in the third. */
    private final Set<String> copied = new HashSet<>();

    private final Set<String> covered = new HashSet<>();
    private boolean hasLeasePassed;

    /** What is left to do of each barrier of the pass that is open, by its two sites. */
    private Map<List<String>, Supplier<CompletableFuture<Void>>> catalogBarriers = new HashMap<>();

    public SiteJoiner(
            Ports ports,
            Settings settings,
            Replicas replicas,
            Barriers barriers,
            LostShards lost,
            BooleanSupplier isInCharge) {
        this.ports = ports;
        this.settings = settings;
        this.sites = settings.siteRegistry();
        this.catalog = new Catalog(ports, settings.limits());
        this.replicas = replicas;
        this.barriers = barriers;
        this.lost = lost;
        this.isInCharge = isInCharge;
        this.rounds = new PeriodicTask(
                ports,
                () -> isJoining()
                        ? settings.limits().firstRetry()
                        : settings.limits().lately(),
                this::round);
    }

    public PeriodicTask routine() {
        return rounds;
    }

    private boolean isJoining() {
        return sites.facts().isJoining(settings.site());
    }

    private boolean isWanted() {
        return rounds.isStarted() && isJoining() && isInCharge.getAsBoolean();
    }

    private CompletableFuture<Void> round() {
        return isInCharge.getAsBoolean() ? CompletableFuture.allOf(introduceOthers(), extendAndJoin()) : Async.done();
    }

    private CompletableFuture<Void> introduceOthers() {
        SiteFacts known = sites.facts();
        return Async.forEach(
                known.all().stream()
                        .filter(it -> !isJoining()
                                && known.isJoining(it)
                                && !known.leaving().contains(it))
                        .toList(),
                1,
                new SiteAdder(replicas.store())::introduce);
    }

    /** It goes on extending groups for ever, as one may have been made by a process that had not heard of this site. */
    private CompletableFuture<Void> extendAndJoin() {
        if (!sites.facts().hasReached(settings.site(), SiteFact.Stage.ADDED)) {
            return Async.done();
        }
        return new SiteAdder(replicas.store())
                .extendGroups()
                .thenCompose(extended -> isJoining() ? join() : Async.done());
    }

    private CompletableFuture<Void> join() {
        return (sites.facts().hasReached(settings.site(), SiteFact.Stage.COUNTED)
                        ? Async.done()
                        : forEachTable(COPIES_AT_ONCE, this::copy))
                .thenCompose(all -> beCounted())
                .thenCompose(counted -> catchUp())
                .thenRun(this::requireNoRetirement)
                .thenCompose(caughtUp -> sites.announce(settings.site(), SiteFact.Stage.ACTIVE))
                .whenComplete((joined, failure) -> {
                    if (failure != null) {
                        ports.events()
                                .record(
                                        Event.STEP_FAILED,
                                        settings.site(),
                                        isShutOut()
                                                ? "cannot join: " + SHUT_OUT
                                                : "cannot join yet: "
                                                        + Async.cause(failure).getMessage());
                    }
                });
    }

    /** A fence spreads to a site that is not counted yet without its agreement, as its catalog may need the fence to join. Journal 2621. */
    private boolean isShutOut() {
        return replicas.store()
                .charters()
                .known()
                .filter(charter -> charter.sites().stream()
                        .allMatch(it -> it.equals(settings.site()) || charter.isFenced(it, settings.site())))
                .isPresent();
    }

    /** The others may have fenced without this site's agreement, which its guests would need to leave their host in time. */
    private void requireNoRetirement() {
        if (sites.facts().isRetiring()) {
            throw new Unavailable("the retirement of another site to end");
        }
    }

    private CompletableFuture<Void> copy(String table) {
        return copied.contains(table)
                ? Async.done()
                : catalog.load(table)
                        .thenCompose(facts -> Async.forEach(
                                LostShards.readable(facts),
                                1,
                                incarnation -> Async.forEach(
                                        incarnation.view().live(),
                                        1,
                                        storage -> replicas.isHere(storage)
                                                .thenCompose(isHere -> isHere
                                                        ? lost.restore(
                                                                table,
                                                                incarnation,
                                                                storage,
                                                                Optional.of(WorkPriority.REPAIR),
                                                                this::isWanted)
                                                        : Async.done()))))
                        .thenRun(() -> copied.add(table));
    }

    private CompletableFuture<Void> beCounted() {
        if (!sites.facts().hasReached(settings.site(), SiteFact.Stage.COUNTED)) {
            // Its place among the sites goes by the retirements that it knows of.
            requireNoRetirement();
        }
        return hasLeasePassed
                ? Async.done()
                : sites.announce(settings.site(), SiteFact.Stage.COUNTED)
                        .thenCompose(everywhere ->
                                Async.sleep(ports.loop(), settings.leases().toOutwait()))
                        .thenRun(() -> hasLeasePassed = true);
    }

    /** Until a pass has nothing to write. All that the earlier ones wrote is then in every site, where no loss takes it back. */
    private CompletableFuture<Void> catchUp() {
        boolean[] hasWritten = {true};
        return Async.repeatWhile(() -> hasWritten[0], () -> {
            hasWritten[0] = false;
            return exchangeCatalog()
                    .thenCompose(passed -> sites.refresh())
                    .thenCompose(known -> forEachTable(
                            TABLES_AT_ONCE, table -> catchUp(table).thenAccept(wrote -> hasWritten[0] |= wrote)));
        });
    }

    /** Under a lasting lag the barriers would seldom all pass in one try, so a try goes on where the last one failed. */
    private CompletableFuture<Void> exchangeCatalog() {
        return Async.map(
                        settings.sites(),
                        other -> CompletableFuture.allOf(
                                passOnce(other, settings.site()), passOnce(settings.site(), other)))
                .thenRun(() -> catalogBarriers = new HashMap<>());
    }

    private CompletableFuture<Void> passOnce(String from, String to) {
        Map<List<String>, Supplier<CompletableFuture<Void>>> open = catalogBarriers;
        return open.computeIfAbsent(List.of(from, to), first -> barriers.triesAt(Group.CATALOG, from, to))
                .get()
                .thenRun(() -> open.put(List.of(from, to), Async::done));
    }

    /** Says whether it had anything to write. */
    private CompletableFuture<Boolean> catchUp(String table) {
        Adoption adoption = new Adoption(
                settings.site(),
                settings.sites().stream()
                        .filter(it ->
                                !it.equals(settings.site()) && !sites.facts().isJoining(it))
                        .toList(),
                ports.loop().wallMicros());
        return catalog.load(table).thenCompose(facts -> {
            List<Adoption.Switch> switches = new ArrayList<>();
            List<Fact> switched = new ArrayList<>();
            for (TableIncarnation incarnation : facts.driven()) {
                adoption.switchIn(incarnation).ifPresent(it -> {
                    switches.add(it);
                    switched.addAll(adoption.factsOf(it, incarnation));
                });
            }
            TableFacts after = facts.with(switched);
            List<Fact> ends = after.driven().stream()
                    .flatMap(it -> adoption.endsIn(it).stream())
                    .toList();
            return (switches.isEmpty() && covered.contains(table) ? Async.done() : cover(after, switches))
                    .thenCompose(held -> record(table, switched))
                    .thenCompose(written -> record(table, ends))
                    .thenApply(written -> {
                        covered.add(table);
                        return !switched.isEmpty() || !ends.isEmpty();
                    });
        });
    }

    private CompletableFuture<Void> record(String table, List<Fact> facts) {
        return facts.isEmpty() ? Async.done() : catalog.record(table, facts);
    }

    private CompletableFuture<Void> cover(TableFacts facts, List<Adoption.Switch> switches) {
        return Async.forEach(
                LostShards.readable(facts),
                1,
                incarnation -> Async.map(
                        Copies.live(incarnation, settings.site()),
                        storage -> replicas.isHere(storage)
                                .thenCompose(isHere -> !isHere
                                        ? Async.done()
                                        : lost.restore(facts.table(), incarnation, storage, this::isWanted)
                                                .thenCompose(restored -> Safeguard.NEW_SITE_COVERS.holds()
                                                        ? cover(storage, switches)
                                                        : Async.done()))));
    }

    /** The model's fill may have brought rows that the first copy's source got only later, and logged where no site has followed. */
    private CompletableFuture<Void> cover(Storage storage, List<Adoption.Switch> switches) {
        List<String> models = switches.stream()
                .filter(it -> it.storage().equals(storage))
                .map(Adoption.Switch::model)
                .toList();
        return Copies.forEachShard(
                storage,
                shard -> Async.map(
                                models,
                                model -> replicas.marks()
                                        .ofFilled(model, shard)
                                        .thenCompose(quorum -> Async.forEach(
                                                quorum, 1, it -> lost.copyFrom(it, Optional.empty(), this::isWanted))))
                        .thenCompose(filled -> Async.map(
                                settings.sites(), other -> barriers.pass(shard.group(), other, settings.site())))
                        .thenCompose(passed -> replicas.marks().ofFilled(settings.site(), shard)));
    }

    /** A table that fails holds up no other. */
    private CompletableFuture<Void> forEachTable(int atOnce, Function<String, CompletableFuture<Void>> work) {
        List<Throwable> failures = new ArrayList<>();
        return MetadataReads.walk(
                        (from, limit) -> ports.metadata().read(CatalogIndexes.DIRECTORY, from, limit),
                        "",
                        settings.limits().partitionPageLines(),
                        page -> Async.forEach(page, atOnce, row -> {
                                    Errands.requireWanted(this::isWanted);
                                    return work.apply(row.key())
                                            .handle((done, failure) ->
                                                    failure != null && failures.isEmpty() && failures.add(failure));
                                })
                                .thenApply(all -> true))
                .thenCompose(
                        walked -> failures.isEmpty() ? Async.done() : CompletableFuture.failedFuture(failures.get(0)));
    }
}
