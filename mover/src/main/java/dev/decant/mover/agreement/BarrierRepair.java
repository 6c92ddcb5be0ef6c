package dev.decant.mover.agreement;

import dev.decant.mover.agreement.RepairRequests.State;
import dev.decant.mover.catalog.CatalogIndexes;
import dev.decant.mover.config.Settings;
import dev.decant.mover.groups.Copies;
import dev.decant.mover.groups.LostShards;
import dev.decant.mover.groups.ReopenedShards;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.store.format.Group;
import dev.decant.store.transfer.ArchiveCalls;
import dev.decant.store.transfer.Barriers;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A requested repair reads no table. It has every site pass a barrier, on the catalog and on the groups of its tables, and needs
 * no mover but this one. Only those groups count, since the ring of another may be gone for good.
 */
public final class BarrierRepair {
    /** In a lag a single try takes several round trips, which may be more than all of the usual patience. */
    private static final int TRIPS_OF_PATIENCE = 32;

    private record Barrier(long group, String from, String to) {}

    private final Ports ports;
    private final Settings settings;
    private final Catalog catalog;
    private final Copies copies;
    private final Barriers barriers;
    /** Each by itself: behind a backlog, all of a group's would seldom pass in the same try. */
    private final Map<Barrier, CompletableFuture<Void>> passed = new HashMap<>();

    private final Map<Barrier, Supplier<CompletableFuture<Void>>> tries = new HashMap<>();
    private final Set<String> repaired = new HashSet<>();
    private List<String> sites = List.of();
    private State state = State.RUNNING;
    private long advancedAt;
    private long advances;
    private boolean checksObjects;

    public BarrierRepair(Ports ports, Settings settings, Copies copies, Barriers barriers) {
        this.ports = ports;
        this.settings = settings;
        this.catalog = new Catalog(ports, settings.limits());
        this.copies = copies;
        this.barriers = barriers;
        this.advancedAt = ports.loop().nanos();
    }

    /** For an operator, who is promised that every site can read every write. It then also waits until archives' objects are mended. */
    public BarrierRepair withObjects() {
        checksObjects = true;
        return this;
    }

    /** @param tables absent for all */
    public CompletableFuture<State> run(String id, Optional<List<String>> tables, BooleanSupplier wanted) {
        return Async.repeatWhile(
                        () -> state == State.RUNNING && wanted.getAsBoolean(),
                        () -> attempt(id, tables).exceptionallyCompose(failure -> rest(id, failure)))
                .thenApply(ended -> state);
    }

    private CompletableFuture<Void> rest(String id, Throwable failure) {
        PeriodicTask.reportIfBug(ports, id, failure);
        // A backlog may take longer than the patience, so long as it shrinks.
        long now = passed.keySet().stream()
                .mapToLong(Barrier::group)
                .distinct()
                .map(barriers::advancesOf)
                .sum();
        advancedAt = now > advances ? ports.loop().nanos() : advancedAt;
        advances = now;
        Duration lag = barriers.longestLag();
        Duration patience = settings.limits().repairPatience().plus(lag.multipliedBy(TRIPS_OF_PATIENCE));
        if (ports.loop().nanos() - advancedAt > patience.toNanos()) {
            state = State.FAILED;
        }
        return Async.sleep(ports.loop(), settings.limits().lately());
    }

    private CompletableFuture<Void> attempt(String id, Optional<List<String>> tables) {
        // What a retired site sent last may have reached only some of the others, after their barriers.
        if (!settings.sites().equals(sites)) {
            sites = settings.sites();
            passed.clear();
            tries.clear();
            repaired.clear();
        }
        return pass(Group.CATALOG)
                .thenCompose(
                        known -> tables.map(CompletableFuture::completedFuture).orElseGet(this::allTables))
                .thenCompose(names -> Async.forEach(
                        names.stream().filter(it -> !repaired.contains(it)).toList(),
                        settings.limits().catalogCalls(),
                        table -> repair(table).thenRun(() -> {
                            repaired.add(table);
                            advancedAt = ports.loop().nanos();
                            ports.events().record(Event.TABLE_REPAIRED, table, id);
                        })))
                .thenCompose(all -> settings.ensureSites())
                .thenRun(() -> state = settings.sites().equals(sites) ? State.DONE : state);
    }

    private CompletableFuture<List<String>> allTables() {
        return MetadataReads.all(
                        ports, CatalogIndexes.DIRECTORY, settings.limits().partitionPageLines())
                .thenApply(rows -> rows.stream().map(MetadataRow::key).toList());
    }

    private CompletableFuture<Void> repair(String table) {
        return catalog.load(table)
                .thenCompose(facts -> Async.forEach(LostShards.readable(facts), 1, it -> repair(table, it)));
    }

    /** Only a retired site's last writes can have reached just a copy that is no longer live. */
    private CompletableFuture<?> repair(String table, TableIncarnation incarnation) {
        boolean hasLostSite = !settings.siteRegistry().facts().leaving().isEmpty();
        List<Storage> storages = Stream.concat(
                        hasLostSite ? incarnation.everLive(sites).stream() : Stream.empty(),
                        sites.stream().flatMap(site -> Copies.live(incarnation, site).stream()))
                .distinct()
                .toList();
        return Async.map(storages, storage -> Copies.forEachShard(storage, shard -> pass(shard.group())))
                .thenCompose(covered -> Async.map(incarnation.primary().stream().toList(), this::level))
                .thenCompose(level -> Async.map(
                        sites,
                        site -> requireServed(incarnation, site)
                                .thenCompose(served -> hasLostSite
                                        ? copies.carryFromOldCopies(table, incarnation, site)
                                                .thenCompose(carried -> copies.carryBetweenLiveCopies(
                                                        table, incarnation, site, settings.retiredSites()))
                                        : Async.done())));
    }

    private CompletableFuture<Void> level(Storage primary) {
        ReopenedShards reopened = new ReopenedShards(copies.replicas(), settings);
        return reopened.level(primary).thenCompose(named -> reopened.levelUnnamed(primary));
    }

    /** A barrier says nothing of the rows that a fill brought. */
    private CompletableFuture<Void> requireServed(TableIncarnation incarnation, String site) {
        return incarnation
                .primary()
                .map(primary -> copies.forEachRemainingShard(
                                primary, shard -> copies.replicas().marks().ofFilled(site, shard))
                        .thenCompose(filled -> checksObjects
                                ? copies.archives().require(primary, site, ArchiveCalls.Depth.LISTED, () -> true)
                                : Async.done()))
                .orElseGet(Async::done);
    }

    private CompletableFuture<?> pass(long group) {
        return Async.map(sites, from -> Async.map(sites, to -> pass(new Barrier(group, from, to))));
    }

    private CompletableFuture<Void> pass(Barrier barrier) {
        CompletableFuture<Void> pass = passed.get(barrier);
        if (pass == null || pass.isCompletedExceptionally()) {
            pass = tries.computeIfAbsent(barrier, it -> barriers.triesAt(it.group, it.from, it.to))
                    .get();
            passed.put(barrier, pass);
        }
        return pass;
    }
}
