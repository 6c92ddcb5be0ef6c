package dev.decant.sim.nodes;

import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Row;
import dev.decant.sim.store.Backend;
import dev.decant.store.catalog.Lines;
import dev.decant.store.format.Group;
import dev.decant.store.format.Shard;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A site loses every disk of its catalog: all that it keeps for itself, and the steps and confirmations that no other site has
 * yet. It never loses a whole order, a retirement or a placement, as no check could then say what its operators are owed.
 */
public record CatalogLoss(SimulatedStore store) {
    private static final Shard SHARED = Shard.ofCatalog(Group.CATALOG);
    private static final String FACTS = Catalog.partitionOf("").name();

    private static final String MAY_GO = "beacons|echoes|summaries|owners.*|ended.*";

    /** Says whether it did. The nodes are then down. */
    public boolean strike(int site) {
        return strike(site, MAY_GO);
    }

    /** @param partitions those beside the tables' facts in which it may lose lines that no other site has */
    public boolean strike(int site, String partitions) {
        List<Trio> others = IntStream.range(0, store.sites().size())
                .filter(it -> it != site && !store.isOutside(it))
                .mapToObj(it -> store.trios().of(Group.CATALOG, it))
                .toList();
        if (others.isEmpty()
                || store.isFenced(site)
                || others.stream().anyMatch(it -> it.isBroken() || store.isFenced(it.site()))) {
            return false;
        }
        Map<Boolean, List<Row>> bySafety = store.trios().of(Group.CATALOG, site).visible(SHARED, HashRange.ALL).stream()
                .filter(Lines::isValue)
                .collect(Collectors.partitioningBy(row -> others.stream()
                        .allMatch(it -> it.assured(SHARED, row.key())
                                .filter(kept -> kept.covers(row))
                                .isPresent())));
        List<Row> safe = bySafety.getOrDefault(true, List.of());
        List<Row> doomed = bySafety.getOrDefault(false, List.of());
        if (!doomed.stream().allMatch(row -> mayGo(row, safe, partitions))) {
            return false;
        }
        store.trace().note(store.sites().get(site), () -> "LOSES ITS CATALOG'S DISKS");
        store.nodesOf(Backend.CATALOG, site).forEach(SimulatedNode::empty);
        doomed.stream()
                .map(CatalogLoss::tableOf)
                .filter(table -> !table.isEmpty())
                .distinct()
                .forEach(table -> store.factsLost(table, factsOf(table, safe)));
        return true;
    }

    private static boolean mayGo(Row row, List<Row> safe, String partitions) {
        if (tableOf(row).isEmpty()) {
            String partition = Lines.partitionOf(row.key());
            return partition.startsWith(FACTS) || partition.matches(partitions);
        }
        OrderRank rank = Fact.of(Lines.toMetadata(row)).rank();
        return factsOf(tableOf(row), safe).stream()
                .anyMatch(it -> it instanceof Fact.Reached && it.rank().equals(rank));
    }

    private static List<Fact> factsOf(String table, List<Row> rows) {
        return rows.stream()
                .filter(row -> tableOf(row).equals(table))
                .map(row -> Fact.of(Lines.toMetadata(row)))
                .toList();
    }

    /** Notifications lie beside the facts, under a name that no table has. */
    private static String tableOf(Row row) {
        String partition = Lines.partitionOf(row.key());
        return partition.startsWith(FACTS) && !partition.startsWith(FACTS + "!")
                ? partition.substring(FACTS.length())
                : "";
    }
}
