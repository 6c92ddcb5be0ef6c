package dev.decant.protocol.rounds;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The keys in whose ballots this process has left a row that the table may lack. It gives them a round, one at a time, so that the row
 * lands soon after the table answers again. Nothing rests on that: the key's next round, or the closing of the epoch, would do the same.
 */
final class OpenValues {
    private static final int MOST_KEYS = 4096;
    private static final Duration FIRST_REST = Duration.ofSeconds(1);
    private static final int MOST_DOUBLINGS = 3;

    private final ProtocolLoop loop;
    private final Function<Subject, CompletableFuture<?>> round;
    private final Set<Subject> waiting = new LinkedHashSet<>();
    private boolean isRunning;
    private int failuresInARow;

    OpenValues(ProtocolLoop loop, Function<Subject, CompletableFuture<?>> round) {
        this.loop = loop;
        this.round = round;
    }

    void add(Subject subject) {
        if (waiting.size() < MOST_KEYS) {
            waiting.add(subject);
        }
        if (!isRunning) {
            isRunning = true;
            Async.detach(rest().thenCompose(rested -> Async.repeatWhile(this::hasWork, this::finishOne)));
        }
    }

    private boolean hasWork() {
        isRunning = !waiting.isEmpty();
        return isRunning;
    }

    /** A key that fails goes to the end of the line, so that a dead group keeps no other's keys waiting for good. */
    private CompletableFuture<?> finishOne() {
        Subject next = waiting.iterator().next();
        waiting.remove(next);
        CompletableFuture<?> finished = Async.call(() -> round.apply(next));
        return Async.bestEffort(finished).thenCompose(ended -> {
            if (!finished.isCompletedExceptionally()) {
                failuresInARow = 0;
                return Async.done();
            }
            waiting.add(next);
            failuresInARow++;
            return rest();
        });
    }

    private CompletableFuture<Void> rest() {
        return Async.sleep(loop, FIRST_REST.multipliedBy(1L << Math.min(failuresInARow, MOST_DOUBLINGS)));
    }
}
