package dev.decant.lab.bench;

import dev.decant.client.DecantClient;
import dev.decant.client.Move;
import dev.decant.client.MoveRequest;
import dev.decant.lab.bench.Workload.PlannedMove;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Orders single moves, and watches each until it is promoted. */
final class MoveOperator {
    private static final Duration PATIENCE = Duration.ofMinutes(15);

    /** Over all the moves that it watches, since the watching is charged to them. */
    private static final int POLLS_PER_SECOND = 50;

    private final DecantClient client;
    private final Set<String> underWay = ConcurrentHashMap.newKeySet();

    MoveOperator(DecantClient client) {
        this.client = client;
    }

    /** Orders the moves this far apart, and gives the seconds that each took from its request until promoted. */
    List<Double> move(List<PlannedMove> trips, Duration apart) {
        List<CompletableFuture<Double>> moves = trips.stream()
                .map(planned -> {
                    CompletableFuture<Double> move = move(planned);
                    Testbed.sleep(apart);
                    return move;
                })
                .toList();
        return moves.stream().map(CompletableFuture::join).toList();
    }

    private CompletableFuture<Double> move(PlannedMove planned) {
        long began = System.nanoTime();
        String table = planned.table().name();
        underWay.add(table);
        return client.moves()
                .start(table, MoveRequest.to(planned.placement(), planned.shards()))
                .async()
                .thenCompose(move -> promoted(move, began + PATIENCE.toNanos()))
                .thenApply(promoted -> {
                    underWay.remove(table);
                    return (System.nanoTime() - began) / 1e9;
                });
    }

    private CompletableFuture<Move> promoted(Move move, long deadline) {
        if (move.state().hasReached(Move.State.PROMOTED)) {
            return CompletableFuture.completedFuture(move);
        }
        if (System.nanoTime() - deadline > 0) {
            throw new IllegalStateException("not promoted after " + PATIENCE.toMinutes() + " minutes: " + move);
        }
        long wait = 1000L * underWay.size() / POLLS_PER_SECOND;
        return CompletableFuture.runAsync(() -> {}, CompletableFuture.delayedExecutor(wait, TimeUnit.MILLISECONDS))
                .thenCompose(
                        waited -> client.moves().get(move.table(), move.id()).async())
                .thenCompose(later -> promoted(later, deadline));
    }
}
