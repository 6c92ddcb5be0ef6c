package dev.decant.mover.groups;

import dev.decant.mover.config.Placement;
import dev.decant.mover.config.PlacementRegistry;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Group;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The groups that a placement's new storages may use: those of its record, and those that were made since, as its ring grew. */
public final class PlacementGroups {

    private PlacementGroups() {}

    /** None if this site does not know the placement. */
    public static CompletableFuture<List<Group>> of(StoreClient store, String name) {
        return MetadataReads.line(
                        (from, limit) -> store.metadata().poll(PlacementRegistry.PARTITION, from, limit), name)
                .thenCompose(row -> row.map(it -> of(store, Placement.of(name, it.value())))
                        .orElse(CompletableFuture.completedFuture(List.of())));
    }

    public static CompletableFuture<List<Group>> of(StoreClient store, Placement placement) {
        return store.directory()
                .groupIdsFor(store.metadata()::poll, placement.name())
                .thenCompose(offered -> among(
                        store,
                        placement,
                        Stream.concat(placement.groups().stream(), offered.stream())
                                .distinct()
                                .toList()));
    }

    /** Of two who added the placement at once, the loser may have made groups of another kind. */
    public static CompletableFuture<List<Group>> among(StoreClient store, Placement placement, List<Long> ids) {
        return store.directory()
                .groups(ids)
                .thenApply(groups -> groups.stream()
                        .filter(it -> it.placement().equals(placement.name())
                                && it.cold() == placement.cold()
                                && it.bucket().equals(placement.bucket())
                                && it.only().equals(placement.sites()))
                        .toList());
    }
}
