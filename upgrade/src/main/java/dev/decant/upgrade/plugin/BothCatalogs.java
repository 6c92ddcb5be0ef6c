package dev.decant.upgrade.plugin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.lease.ServerRegistry;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.server.UpgradeStage;
import dev.decant.server.UpgradeWatch;
import dev.decant.server.access.FirstToken;
import dev.decant.server.access.Tokens;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** The catalog of a process that may run beside the earlier release. */
record BothCatalogs(MetadataStore own, MetadataReads.Source old, LateDeletions lateDeletions, UpgradeWatch watch)
        implements MetadataStore {
    private static final List<MetadataPartition> FOLLOWED = List.of(Tokens.PARTITION, FirstToken.PARTITION);

    private static final String FACTS = Catalog.partitionOf("").name();

    /** An old server can make or revoke a token, and that must take effect here as soon as anywhere. */
    @Override
    public CompletableFuture<List<MetadataRow>> read(MetadataPartition partition, String from, int limit) {
        if (partition.name().startsWith(FACTS)) {
            return lateDeletions.read(partition.name().substring(FACTS.length()), from, limit);
        }
        if (watch.hasReached(UpgradeStage.COPYING) || !FOLLOWED.contains(partition)) {
            return own.read(partition, from, limit);
        }
        return old.read(partition, from, limit)
                // While the old catalog is being shut, its nodes may not agree on a column's name.
                .exceptionallyCompose(failure -> watch.refresh()
                        .thenCompose(looked ->
                                mayGoBack() ? CompletableFuture.failedFuture(failure) : completedFuture(List.of())))
                .thenCombine(
                        own.read(partition, from, limit), (theirs, ours) -> merge(partition, from, limit, theirs, ours))
                .thenCompose(merged -> merged);
    }

    private boolean mayGoBack() {
        return !watch.hasReached(UpgradeStage.SHUTTING_OUT);
    }

    private CompletableFuture<List<MetadataRow>> merge(
            MetadataPartition partition, String from, int limit, List<MetadataRow> theirs, List<MetadataRow> ours) {
        Map<String, MetadataRow> had = ours.stream().collect(Collectors.toMap(MetadataRow::key, row -> row));
        List<MetadataRow> lacking = theirs.stream()
                .filter(row ->
                        !had.containsKey(row.key()) || MetadataRow.PRECEDENCE.compare(had.get(row.key()), row) < 0)
                .toList();
        return lacking.isEmpty()
                ? completedFuture(ours)
                : own.write(partition, lacking).thenCompose(written -> own.read(partition, from, limit));
    }

    /** No lease is renewed once the upgrade is abandoned. The old movers then move tables, and this catalog would not show it. */
    @Override
    public CompletableFuture<Void> write(MetadataPartition partition, List<MetadataRow> rows) {
        CompletableFuture<Void> written = own.write(partition, rows);
        return mayGoBack() && partition.equals(ServerRegistry.PARTITION)
                ? written.thenCompose(beaten -> watch.refresh()).thenRun(() -> {
                    if (!watch.hasReached(UpgradeStage.CONVERTED)) {
                        throw new Unavailable("the upgrade was abandoned");
                    }
                })
                : written;
    }

    @Override
    public CompletableFuture<Void> erase(MetadataPartition partition, String first, String last, long stamp) {
        return own.erase(partition, first, last, stamp);
    }

    @Override
    public CompletableFuture<List<MetadataRow>> settle(MetadataPartition partition, String from, int limit) {
        return own.settle(partition, from, limit);
    }

    @Override
    public boolean mayLackServers() {
        return watch.mayLackOrders();
    }

    @Override
    public long missedNanos() {
        return own.missedNanos();
    }
}
