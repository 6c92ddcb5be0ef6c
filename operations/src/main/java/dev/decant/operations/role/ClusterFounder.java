package dev.decant.operations.role;

import dev.decant.mover.config.Limits;
import dev.decant.mover.config.Placement;
import dev.decant.mover.config.PlacementRegistry;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.store.catalog.Founder;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Charter;
import dev.decant.store.format.NodeRef;
import java.util.ArrayList;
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
                        .thenCompose(known -> Async.map(missing(placements, known), this::withGroups))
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
        return (placement.isArchive() ? store.level().require(FormatLevel.V6, "an archive") : Async.done())
                .thenCompose(allowed -> MetadataReads.line(this::settle, placement.name()))
                .thenCompose(row -> row.map(it -> Placement.of(it.key(), it.value()))
                        .filter(it -> it.sites().equals(placement.sites())
                                && it.bucket().equals(placement.bucket()))
                        .map(it -> CompletableFuture.completedFuture(it.groups()))
                        .orElseGet(() -> new Founder(store)
                                .makeGroups(placement.name(), placement.cold(), placement.sites(), placement.bucket())))
                .thenApply(placement::withGroups);
    }

    /** One that an operator has removed stays so. */
    private static List<Placement> missing(List<Placement> planned, List<Placement> known) {
        List<Placement> missing = new ArrayList<>();
        for (Placement wanted : planned) {
            List<Placement> same =
                    known.stream().filter(it -> it.name().equals(wanted.name())).toList();
            PlacementRegistry.requireCompatible(wanted, same.isEmpty() ? known : same);
            if (same.isEmpty()) {
                missing.add(wanted);
            }
        }
        return missing;
    }

    private CompletableFuture<List<Placement>> recorded() {
        return MetadataReads.all(this::settle, Limits.STANDARD.partitionPageLines())
                .thenApply(rows -> rows.stream()
                        .map(it -> Placement.of(it.key(), it.value()))
                        .toList());
    }

    private CompletableFuture<List<MetadataRow>> settle(String from, int limit) {
        return store.metadata().settle(PlacementRegistry.PARTITION, from, limit);
    }
}
