package dev.decant.store.replica;

import dev.decant.protocol.row.RowHead;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The rows that a replica lacks because it has erased them. Each replica forgets those in its own time, so if it fetched and logged them
 * again, they would go round the group for ever. Whoever adopts its vector gets the erasure instead.
 */
final class Forgotten {
    private Function<List<RowHead>, CompletableFuture<Set<RowHead>>> erasedAmong =
            heads -> CompletableFuture.completedFuture(Set.of());

    void judgeBy(Function<List<RowHead>, CompletableFuture<Set<RowHead>>> judge) {
        erasedAmong = judge;
    }

    CompletableFuture<List<Intake.Entry>> others(List<Intake.Entry> lacking) {
        return lacking.isEmpty()
                ? CompletableFuture.completedFuture(lacking)
                : erasedAmong
                        .apply(lacking.stream().map(Intake.Entry::head).toList())
                        .thenApply(erased -> lacking.stream()
                                .filter(it -> !erased.contains(it.head()))
                                .toList());
    }
}
