package dev.decant.operations.plan;

import dev.decant.mover.capacity.StorageSizer;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Storage;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Looks whether a proposed line's reason still holds. It asks every site, and fails while one cannot say what its clients and operators have done. */
public record ReasonCheck(Catalog catalog, StorageSizer sizer, UsageReader usage, Pins pins) {
    /** Why the line must be skipped, if it must. A table that is gone is left to the move's own refusal. */
    public CompletableFuture<Optional<String>> objectionTo(MovePlan.Move line, MoveReason reason) {
        return pins.isPinnedInAnySite(line.table())
                .thenCompose(isPinned -> isPinned
                        ? CompletableFuture.completedFuture(Optional.of("it is pinned"))
                        : catalog.load(line.table().name())
                                .thenCompose(facts -> line.table()
                                        .in(facts)
                                        .flatMap(TableIncarnation::primary)
                                        .map(primary -> usage.traffic()
                                                .thenCompose(traffic -> objectionTo(line, reason, primary, traffic)))
                                        .orElse(CompletableFuture.completedFuture(Optional.empty()))));
    }

    private CompletableFuture<Optional<String>> objectionTo(
            MovePlan.Move line, MoveReason reason, Storage primary, UsageReader.Traffic traffic) {
        String table = line.table().name();
        if (reason.wasMovedSince(primary)) {
            return CompletableFuture.completedFuture(Optional.of("it has been moved since"));
        }
        if (!traffic.silentSites().isEmpty() && reason.kind() != MoveReason.Kind.MISPLACED) {
            throw new Unavailable("word from " + String.join(", ", traffic.silentSites()) + " of what its clients use");
        }
        return switch (reason.kind()) {
            case IDLE ->
                usage.lastUseInAnySite(table)
                        .thenApply(used -> unless(
                                used.filter(it -> usage.micros() - it < 1000 * reason.figure())
                                        .isEmpty(),
                                "a client has used it since"));
            case USED ->
                CompletableFuture.completedFuture(
                        unless(traffic.rateOf(table) > (double) reason.figure(), "it is no longer busy"));
            case HOT ->
                sizer.size(primary)
                        .thenApply(bytes -> unless(
                                line.shards().orElse(0) > primary.shards()
                                        && ShardNeed.of(
                                                                primary,
                                                                bytes,
                                                                traffic.rateOf(table),
                                                                traffic.keysOf(table),
                                                                (double) reason.figure())
                                                        .shards()
                                                > primary.shards(),
                                "it no longer needs more shards"));
            case MISPLACED -> CompletableFuture.completedFuture(Optional.empty());
        };
    }

    private static Optional<String> unless(boolean holds, String otherwise) {
        return holds ? Optional.empty() : Optional.of(otherwise);
    }
}
