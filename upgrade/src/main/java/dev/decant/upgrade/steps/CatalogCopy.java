package dev.decant.upgrade.steps;

import dev.decant.mover.config.Placement;
import dev.decant.mover.config.PlacementRegistry;
import dev.decant.mover.groups.Copies;
import dev.decant.operations.role.ClusterFounder;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.server.FoundingPlan;
import dev.decant.store.catalog.StoreClient;
import dev.decant.upgrade.cql.OldCatalog;
import dev.decant.upgrade.cql.RingsConfig;
import dev.decant.upgrade.plugin.FactConversion;
import dev.decant.upgrade.plugin.OldStorages;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Copies the old catalog into the new one. Rows keep their stamps, so a second copy adds only what has changed. */
final class CatalogCopy {
    /** All else is about Cassandra's repairs, or about processes and work under way, and is made anew. */
    private static final String SHARED_SHELVES =
            "history|unspread-answers|directory|open-orders|moves|batches|batch-items/.*|background|sites|tokens|first-tokens|audit/.*|last-used";

    private static final String SITE_SHELVES = "reservation-secrets|unfinished-batches|retentions/.*";
    private static final int LINES_AT_ONCE = 512;
    private static final int CALLS_AT_ONCE = 64;

    private final OldCatalog old;
    private final RingsConfig rings;
    private final NewCluster fresh;
    private final PlacementMap placements;
    private final List<String> sites;

    CatalogCopy(OldCatalog old, RingsConfig rings, NewCluster fresh, FoundingPlan plan, List<String> sites) {
        this.old = old;
        this.rings = rings;
        this.fresh = fresh;
        this.placements = new PlacementMap(plan);
        this.sites = sites;
    }

    /** @param facts by table */
    void run(Map<String, List<Fact>> facts) {
        List<TableFacts> tables = facts.entrySet().stream()
                .map(it -> TableFacts.of(it.getKey(), it.getValue()))
                .toList();
        Map<String, List<Long>> groups = recordPlacements(tables);
        UnaryOperator<Storage> convert = storage -> {
            String name = placements.nameOf(storage.placement()).orElse(storage.placement());
            return new Storage(storage.id(), name, storage.shards(), List.of())
                    .spreadOver(groups.getOrDefault(name, List.of()));
        };
        openStorages(tables, convert);
        // A server that saw a storage without its entry would do without the ring.
        fresh.spreadCatalog();
        MetadataStore shared = fresh.store().metadata();
        FactConversion conversion = new FactConversion(convert);
        fresh.await(() -> Async.forEach(
                List.copyOf(facts.entrySet()),
                CALLS_AT_ONCE,
                it -> shared.write(
                        Catalog.partitionOf(it.getKey()),
                        it.getValue().stream()
                                .map(conversion::of)
                                .map(Fact::toRow)
                                .toList())));
        copy(old.shared(), SHARED_SHELVES, MetadataPartition.Scope.EVERYWHERE, shared);
        sites.forEach(site -> copy(
                old.of(site),
                SITE_SHELVES,
                MetadataPartition.Scope.SITE,
                fresh.in(site).metadata()));
    }

    /** Gives the groups of each. */
    private Map<String, List<Long>> recordPlacements(List<TableFacts> tables) {
        List<MetadataRow> recorded = old.shared().read(PlacementRegistry.PARTITION.name());
        List<Placement> known = new ArrayList<>(rings.configuredPlacements());
        recorded.forEach(row -> known.add(Placement.of(row.key(), row.value())));
        Set<String> inUse = tables.stream()
                .flatMap(it -> it.incarnations().stream())
                .flatMap(it -> it.storages(sites).stream())
                .map(Storage::placement)
                .collect(Collectors.toSet());
        Map<String, List<Long>> groups = new HashMap<>();
        for (Placement wanted : placements.wanted(known, inUse)) {
            Placement made = fresh.await(() -> new ClusterFounder(fresh.store()).withGroups(wanted));
            long changes = recorded.stream()
                    .filter(row -> row.key().equals(made.name()))
                    .mapToLong(MetadataRow::stamp)
                    .sum();
            fresh.await(() -> fresh.store()
                    .metadata()
                    .write(
                            PlacementRegistry.PARTITION,
                            List.of(new MetadataRow(made.name(), 2 + changes, made.toBytes()))));
            groups.put(made.name(), made.groups());
        }
        return groups;
    }

    private void openStorages(List<TableFacts> tables, UnaryOperator<Storage> convert) {
        record Due(OldStorages.Entry entry, int incarnation) {}
        OldStorages storages = new OldStorages(fresh.store().metadata());
        Set<String> entered =
                fresh.await(storages::all).stream().map(it -> it.storage().id()).collect(Collectors.toSet());
        List<Due> due = new ArrayList<>();
        for (TableFacts table : tables) {
            for (TableIncarnation incarnation : table.incarnations()) {
                FactConversion.withRows(incarnation, sites).stream()
                        .filter(it -> !entered.contains(it.id()))
                        .forEach(it -> due.add(new Due(
                                new OldStorages.Entry(
                                        table.table(), convert.apply(it), it.placement(), Optional.empty()),
                                incarnation.number())));
            }
        }
        List<StoreClient> everySite = sites.stream().map(fresh::in).toList();
        fresh.await(() -> Async.forEach(
                due,
                CALLS_AT_ONCE,
                it -> Async.map(
                                everySite,
                                store -> Copies.openEmpty(store, it.entry.table(), it.incarnation, it.entry.storage()))
                        .thenCompose(opened -> storages.record(it.entry))));
    }

    private void copy(OldCatalog.Part from, String shelves, MetadataPartition.Scope scope, MetadataStore to) {
        List<OldCatalog.Line> lines = new ArrayList<>();
        Runnable flush = () -> {
            Map<MetadataPartition, List<MetadataRow>> byPartition = lines.stream()
                    .collect(Collectors.groupingBy(
                            it -> new MetadataPartition(scope, it.partition(), it.keep()),
                            Collectors.mapping(OldCatalog.Line::row, Collectors.toList())));
            fresh.await(() -> Async.forEach(
                    List.copyOf(byPartition.entrySet()), CALLS_AT_ONCE, it -> to.write(it.getKey(), it.getValue())));
            lines.clear();
        };
        from.shelves().stream()
                .filter(it -> it.matches(shelves))
                .forEach(shelf -> from.forEach(shelf, line -> {
                    lines.add(line);
                    if (lines.size() == LINES_AT_ONCE) {
                        flush.run();
                    }
                }));
        flush.run();
    }
}
