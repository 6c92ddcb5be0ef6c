package dev.decant.operations.feeds;

import dev.decant.protocol.port.Overloaded;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Bounds the memory of calls that read feeds, however many wait. A free turn goes to the reader that has the fewest. */
final class FeedTurns {
    private static final int MOST = 8;
    private static final int MOST_OF_A_READER = 6;
    private static final Duration LEAST_PATIENCE = Duration.ofSeconds(1);

    private record Waiter(String reader, CompletableFuture<Void> turn) {}

    private final ProtocolLoop loop;
    private final List<String> holders = new ArrayList<>();

    /** Bounded by the server's room for calls that wait. */
    private final Set<Waiter> line = new LinkedHashSet<>();

    FeedTurns(ProtocolLoop loop) {
        this.loop = loop;
    }

    /** Fails with {@link Overloaded} if no turn has come within the patience, or a second if that is less. */
    CompletableFuture<Void> pass(String reader, long patienceNanos, Supplier<CompletableFuture<Void>> call) {
        return take(reader, patienceNanos)
                .thenCompose(taken -> Async.call(call).whenComplete((done, failure) -> giveBack(reader)));
    }

    private CompletableFuture<Void> take(String reader, long patienceNanos) {
        if (holders.size() < MOST && heldBy(reader) < MOST_OF_A_READER) {
            holders.add(reader);
            return Async.done();
        }
        Waiter waiter = new Waiter(reader, new CompletableFuture<>());
        line.add(waiter);
        loop.after(Duration.ofNanos(Math.max(patienceNanos, LEAST_PATIENCE.toNanos())), () -> {
            if (line.remove(waiter)) {
                waiter.turn.completeExceptionally(new Overloaded("reads of feeds"));
            }
        });
        return waiter.turn;
    }

    private void giveBack(String reader) {
        holders.remove(reader);
        line.stream()
                .min(Comparator.comparingInt(it -> heldBy(it.reader)))
                .filter(it -> heldBy(it.reader) < MOST_OF_A_READER)
                .ifPresent(next -> {
                    line.remove(next);
                    holders.add(next.reader);
                    // Not on this stack: calls that end at once would nest.
                    loop.execute(() -> next.turn.complete(null));
                });
    }

    private int heldBy(String reader) {
        return Collections.frequency(holders, reader);
    }
}
