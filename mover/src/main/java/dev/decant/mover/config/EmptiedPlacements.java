package dev.decant.mover.config;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.support.MetadataReads;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * The placements that a removal has closed, and then found empty by every site's facts. No table comes there afterwards. Being closed
 * is not enough, as an order may have raced the closing, or a rival may have taken the placement's name.
 */
public record EmptiedPlacements(MetadataStore metadata, PlacementRegistry placements) {
    /** A row {@code GROUP PLACEMENT} for each of their groups. Half of its stamp is the {@linkplain PlacementRegistry#closingOf closing}. */
    public static final MetadataPartition PARTITION = MetadataPartition.everywhere("log-ends");

    private static final int PAGE_LINES = 1000;

    /** Those that still held at this call. Adding a placement again voids its rows. */
    public CompletableFuture<List<MetadataRow>> rows() {
        return MetadataReads.all(metadata::read, PARTITION, PAGE_LINES)
                .thenCompose(rows -> rows.isEmpty()
                        ? CompletableFuture.completedFuture(rows)
                        : placements
                                .lookAgain()
                                .thenApply(looked -> rows.stream()
                                        .filter(it -> closingIn(it) == placements.closingOf(placementOf(it)))
                                        .toList()));
    }

    /** It may miss one whose closing this process has not heard of. */
    public CompletableFuture<Set<String>> names() {
        return placements.all().stream().noneMatch(Placement::closed)
                ? CompletableFuture.completedFuture(Set.of())
                : rows().thenApply(rows ->
                        rows.stream().map(EmptiedPlacements::placementOf).collect(Collectors.toSet()));
    }

    public static long closingIn(MetadataRow row) {
        return row.stamp() / 2;
    }

    private static String placementOf(MetadataRow row) {
        return row.key().substring(row.key().indexOf(' ') + 1);
    }
}
