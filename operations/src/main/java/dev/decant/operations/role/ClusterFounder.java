package dev.decant.operations.role;

import dev.decant.mover.config.Limits;
import dev.decant.mover.config.Placement;
import dev.decant.mover.config.PlacementRegistry;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.store.catalog.Founder;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Charter;
import dev.decant.store.format.NodeRef;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What {@code decant init} does: it makes a cluster of empty nodes, and its placements. It adds only what is missing. */
public record ClusterFounder(StoreClient store) {
    /**
     * Done once every replica of every placement votes, and every site knows the placements.
     *
     * @param sites in the order of their permanent numbers
     */
    public CompletableFuture<Charter> found(
            List<String> sites, List<NodeRef> nodes, String catalogRing, List<Placement> placements) {
        return new Founder(store)
                .found(sites, nodes, catalogRing)
                .thenCompose(charter -> recorded()
                        .thenCompose(names -> Async.map(
                                placements.stream()
                                        .filter(it -> !names.contains(it.name()))
                                        .toList(),
                                this::withGroups))
                        .thenCompose(made -> store.metadata()
                                .write(
                                        PlacementRegistry.PARTITION,
                                        made.stream()
                                                .map(it -> new MetadataRow(it.name(), 1, it.toBytes()))
                                                .toList()))
                        .thenCompose(written -> recorded())
                        .thenApply(everywhere -> charter));
    }

    /** The placement with its groups, for {@link PlacementRegistry#add}. One that has been there before keeps its own. */
    public CompletableFuture<Placement> withGroups(Placement placement) {
        return MetadataReads.line(this::settle, placement.name())
                .thenCompose(row -> row.map(it -> Placement.of(it.key(), it.value()))
                        .filter(it -> it.sites().equals(placement.sites()))
                        .map(it -> CompletableFuture.completedFuture(it.groups()))
                        .orElseGet(() ->
                                new Founder(store).makeGroups(placement.name(), placement.cold(), placement.sites())))
                .thenApply(placement::withGroups);
    }

    private CompletableFuture<List<String>> recorded() {
        return MetadataReads.all(this::settle, Limits.STANDARD.partitionPageLines())
                .thenApply(rows -> rows.stream().map(MetadataRow::key).toList());
    }

    private CompletableFuture<List<MetadataRow>> settle(String from, int limit) {
        return store.metadata().settle(PlacementRegistry.PARTITION, from, limit);
    }
}
