package dev.decant.mover.groups;

import static java.util.Objects.requireNonNull;

import dev.decant.mover.catalog.CatalogIndexes;
import dev.decant.mover.config.Settings;
import dev.decant.mover.groups.StorageOwners.Owner;
import dev.decant.protocol.Safeguard;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.move.RangePass;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.store.call.Answer;
import dev.decant.store.format.Group;
import dev.decant.store.format.Shard;
import dev.decant.store.transfer.MarkReader.Mark;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Fills the live shards that none of this site's replicas has. Until then they refuse clients, as "no such document" would be a
 * wrong answer.
 */
public final class LostShards {
    private static final int TABLES_AT_ONCE = 8;

    private final Ports ports;
    private final Settings settings;
    private final Catalog catalog;
    private final Copies copies;
    private final Switches switches;
    private final Replicas replicas;
    private final PeriodicTask audits;
    private final Set<Long> suspects = new TreeSet<>();

    private final Map<Long, Supplier<CompletableFuture<Boolean>>> unnoted = new TreeMap<>();
    private final Set<Shard> reported = new HashSet<>();

    /** The tables of which an audit has left something undone, and the groups that it was about. */
    private final Map<String, Set<Long>> unfinished = new TreeMap<>();

    /** The reopened tables whose disks may have been found. Any later copy of one may differ by site, whatever its groups. */
    private final Set<String> unlevelled = new TreeSet<>();

    public LostShards(Ports ports, Settings settings, Catalog catalog, Copies copies, Switches switches) {
        this.switches = switches;
        this.ports = ports;
        this.settings = settings;
        this.catalog = catalog;
        this.copies = copies;
        this.replicas = copies.replicas();
        this.audits = new PeriodicTask(ports, settings.limits()::lately, this::audit);
    }

    Switches switches() {
        return switches;
    }

    public PeriodicTask routine() {
        return audits;
    }

    /**
     * So many of the group's replicas have started anew that this site may have lost shards of it.
     *
     * @param note is asked once that audit has left nothing undone, and again later until it says yes
     */
    void suspect(long group, Supplier<CompletableFuture<Boolean>> note) {
        suspects.add(group);
        unnoted.put(group, note);
    }

    /** Only between audits, when all that is left of them is in these fields. */
    private CompletableFuture<Void> noteThoseEnded() {
        Set<Long> open = new TreeSet<>(suspects);
        unfinished.values().forEach(open::addAll);
        List<Long> ended = unnoted.keySet().stream()
                .filter(group -> unlevelled.isEmpty() && !open.contains(group) && audits.isStarted())
                .toList();
        return Async.bestEffort(Async.map(ended, group -> {
            Supplier<CompletableFuture<Boolean>> note = requireNonNull(unnoted.get(group));
            return note.get().thenApply(isNoted -> isNoted && unnoted.remove(group, note));
        }));
    }

    /** A copy may have come to be live only after the audit of its loss. */
    void suspect(String table, List<Storage> storages) {
        putOff(
                table,
                storages.stream()
                        .flatMap(it -> it.runs().stream())
                        .map(Storage.Run::group)
                        .collect(Collectors.toSet()));
    }

    /** A replica that has lost a shard cannot say which, so the catalog is asked what the group should have. */
    private CompletableFuture<Void> audit() {
        Set<Long> groups = new TreeSet<>(suspects);
        suspects.clear();
        Map<String, Set<Long>> again = new TreeMap<>(unfinished);
        unfinished.clear();
        return Async.forEach(List.copyOf(again.entrySet()), TABLES_AT_ONCE, it -> audit(it.getKey(), it.getValue()))
                .thenCompose(tried -> groups.isEmpty()
                        ? Async.done()
                        : MetadataReads.walk(
                                (from, limit) -> ports.metadata().read(CatalogIndexes.DIRECTORY, from, limit),
                                "",
                                settings.limits().partitionPageLines(),
                                page -> Async.forEach(page, TABLES_AT_ONCE, row -> audit(row.key(), groups))
                                        .thenApply(audited -> audits.isStarted())))
                .thenCompose(walked -> groups.isEmpty()
                        ? Async.done()
                        : new AcceptedLosses(replicas, settings).tables().thenAccept(unlevelled::addAll))
                .thenCompose(listed -> Async.forEach(List.copyOf(unlevelled), TABLES_AT_ONCE, this::level))
                .whenComplete((walked, failure) -> {
                    if (failure != null) {
                        suspects.addAll(groups);
                    }
                })
                .thenCompose(audited -> noteThoseEnded());
    }

    private CompletableFuture<Void> audit(String table, Set<Long> groups) {
        return catalog.load(table)
                .thenCompose(facts -> {
                    if (mayBecomeReadable(facts)) {
                        putOff(table, groups);
                    }
                    return Async.forEach(readable(facts), 1, it -> audit(table, it, groups));
                })
                .exceptionally(failure -> {
                    PeriodicTask.reportIfBug(ports, table, failure);
                    putOff(table, groups);
                    return null;
                });
    }

    private CompletableFuture<Void> level(String table) {
        return Async.bestEffort(catalog.load(table)
                .thenCompose(facts -> Async.forEach(
                        readable(facts).stream()
                                .flatMap(it -> live(it).stream())
                                .toList(),
                        1,
                        new ReopenedShards(replicas, settings)::levelUnnamed))
                .thenRun(() -> unlevelled.remove(table)));
    }

    private void putOff(String table, Set<Long> groups) {
        unfinished.computeIfAbsent(table, first -> new TreeSet<>()).addAll(groups);
    }

    /** Until a table that has ended is dropped, a deletion that retains it may still be on its way. */
    private static boolean mayBecomeReadable(TableFacts facts) {
        List<Integer> readable =
                readable(facts).stream().map(TableIncarnation::number).toList();
        return facts.incarnations().stream()
                .anyMatch(it -> !readable.contains(it.number()) && !it.hasDeletionAt(Step.DROPPED));
    }

    private CompletableFuture<?> audit(String table, TableIncarnation incarnation, Set<Long> groups) {
        // A guest may still read a copy that this site has switched from.
        Stream<Storage> ofGuests = settings.sites().stream()
                .flatMap(site -> Copies.live(incarnation, site).stream()
                        .filter(it -> !settings.placements().isIn(it.placement(), site)));
        List<Storage> doubted = Stream.concat(live(incarnation).stream(), ofGuests)
                .distinct()
                .filter(it -> it.runs().stream().anyMatch(run -> groups.contains(run.group())))
                .toList();
        return Async.map(doubted, storage -> restore(table, incarnation, storage, audits::isStarted))

                // The disks may also be old ones, which lack what a retained copy had given them.
                .thenCompose(restored -> doubted.isEmpty()
                        ? Async.done()
                        : CompletableFuture.allOf(
                                switches.renew(table, incarnation),
                                copies.carryFromOldCopies(table, incarnation, settings.site())))
                .thenCompose(carried -> Async.map(doubted, new ReopenedShards(replicas, settings)::level));
    }

    /** Done when some replica of this site has each shard of the storage. Its neighbours copy it by themselves. */
    CompletableFuture<Void> restore(
            String table, TableIncarnation incarnation, Storage storage, BooleanSupplier wanted) {
        return restore(table, incarnation, storage, Optional.empty(), wanted);
    }

    /** @param pace absent if clients wait for it */
    CompletableFuture<Void> restore(
            String table,
            TableIncarnation incarnation,
            Storage storage,
            Optional<WorkPriority> pace,
            BooleanSupplier wanted) {
        return Copies.forEachShard(
                storage,
                shard -> replicas.holderIn(settings.site(), shard).thenCompose(here -> {
                    if (here.isPresent()) {
                        reported.remove(shard);
                        return Async.done();
                    }
                    if (RivalCreations.isUnopened(incarnation, storage, settings)) {
                        return copies.open(new Owner(table, incarnation.number()), storage);
                    }
                    return farHolder(shard)
                            .thenCompose(far -> far.map(it -> copyFrom(it, pace, wanted))
                                    .orElseGet(() -> fillAgain(table, incarnation, storage, shard, wanted)))
                            .thenRun(
                                    () -> ports.events().record(Event.SHARD_RESTORED, table, describe(storage, shard)));
                }));
    }

    /** Of the first site that says it has the shard. Empty only if all say that they lack it. */
    private CompletableFuture<Optional<Answer<Mark>>> farHolder(Shard shard) {
        if (!Safeguard.FAR_FILL.holds()) {
            throw new Unavailable("a replica that has storage " + shard.storage());
        }
        CompletableFuture<Optional<Answer<Mark>>> found = new CompletableFuture<>();
        Async.whenEnded(
                Async.map(
                        settings.sites().stream()
                                .filter(it -> !it.equals(settings.site()))
                                .toList(),
                        site -> replicas.holderIn(site, shard)
                                .thenApply(holder -> holder.isPresent() && found.complete(holder))),
                (all, failure) -> {
                    if (failure == null) {
                        found.complete(Optional.empty());
                    } else {
                        found.completeExceptionally(failure);
                    }
                });
        return found;
    }

    CompletableFuture<Void> copyFrom(Answer<Mark> far, Optional<WorkPriority> pace, BooleanSupplier wanted) {
        return replicas.marks()
                .ofUnsealed(settings.site(), far.body().shard().shard())
                .thenCompose(new ShardSpread(replicas, far, pace, wanted)::to);
    }

    /** By the facts of every site, as another may have switched, and so have acknowledged writes that only the lost storage had. */
    private CompletableFuture<Void> fillAgain(
            String table, TableIncarnation known, Storage storage, Shard shard, BooleanSupplier wanted) {
        AcceptedLosses losses = new AcceptedLosses(replicas, settings);
        return catalog.settle(table)
                .thenApply(facts -> readable(facts).stream()
                        .filter(it -> it.number() == known.number())
                        .findFirst()
                        .orElse(known))
                .thenCombine(
                        losses.isAccepted(shard),
                        (incarnation, isAccepted) -> Stream.of(
                                        incarnation.lastSwitchIn(settings.site()).stream()
                                                .toList(),
                                        live(incarnation),
                                        incarnation.storages(settings.sites()))
                                .flatMap(List::stream)
                                .distinct()
                                .filter(it ->
                                        !it.equals(storage) && (isAccepted || !losses.isNeededFor(incarnation, it)))
                                .sorted(Comparator.comparing(it -> losses.isNeededFor(incarnation, it)))
                                .toList())
                .thenCompose(others -> fillFromFirstWhole(others, table, known, storage, shard, wanted));
    }

    /** Late carries bring what the rest have. */
    private CompletableFuture<Void> fillFromFirstWhole(
            List<Storage> others,
            String table,
            TableIncarnation incarnation,
            Storage storage,
            Shard shard,
            BooleanSupplier wanted) {
        // Where every site holds the storage, the one that has a whole copy fills its own.
        boolean hasGuests = settings.sitesOf(storage).size() < settings.sites().size();
        return Async.map(others, other -> isWhole(other, shard.range()))
                .thenCompose(here -> here.contains(true) || !hasGuests
                        ? CompletableFuture.completedFuture(here)
                        : Async.map(others, other -> fetch(other, shard.range(), wanted)))
                .thenCompose(whole -> {
                    if (!whole.contains(true)) {
                        if (reported.add(shard)) {
                            ports.events().record(Event.SHARD_LOST, table, describe(storage, shard));
                        }
                        throw new Unavailable("a disk that has " + describe(storage, shard)
                                + ", which no site has any more, or else `decant repair reopen " + table + "`");
                    }
                    return copies.fillAgain(
                            Copies.AFTER_LOSS,
                            RangePass.Kind.LOAD,
                            table,
                            incarnation.top().order().moveId(),
                            others.get(whole.indexOf(true)),
                            storage,
                            shard,
                            wanted);
                });
    }

    /** Says whether the copy is whole here, once it has got from the other sites the shards that it lacked. */
    private CompletableFuture<Boolean> fetch(Storage copy, HashRange range, BooleanSupplier wanted) {
        return Async.bestEffort(Async.forEach(
                        Copies.shardsWithin(copy, range),
                        Copies.SHARDS_AT_ONCE,
                        shard -> farHolder(shard)
                                .thenCompose(far -> far.map(it -> copyFrom(it, Optional.empty(), wanted))
                                        .orElseGet(Async::done))))
                .thenCompose(fetched -> isWhole(copy, range));
    }

    private CompletableFuture<Boolean> isWhole(Storage storage, HashRange range) {
        return Async.forEach(Copies.shardsWithin(storage, range), Copies.SHARDS_AT_ONCE, copies::requireFilled)
                .handle((filled, failure) -> failure == null);
    }

    private static String describe(Storage storage, Shard shard) {
        return "group " + Group.nameOf(shard.group()) + " of storage " + storage;
    }

    private List<Storage> live(TableIncarnation incarnation) {
        return Copies.live(incarnation, settings.site());
    }

    public static List<TableIncarnation> readable(TableFacts facts) {
        return Stream.concat(facts.current().stream(), facts.retained().flatMap(it -> it.retained().stream()))
                .toList();
    }
}
