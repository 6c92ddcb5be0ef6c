package dev.decant.store.transfer;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.Holder;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.quorum.PatientCalls;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * How many bytes of all pieces may be on their way to one node of another site. On a thin link the last of many would always time out.
 * It begins narrow, since a call that has timed out still crosses the link, ahead of its repeat.
 * The oldest piece goes first, since a {@link Dock} drops one whose parts stop coming.
 */
final class FarWindow {
    static final int PARTS_OF_A_PIECE = 16;

    private record Waiting(long piece, long arrival, long bytes, Runnable go, Consumer<Throwable> fail) {}

    private final ProtocolLoop loop;
    private final PatientCalls calls;
    private final Duration timeout;
    private final long narrowest;
    private final long widest;
    private final Queue<Waiting> waiting =
            new PriorityQueue<>(Comparator.comparingLong(Waiting::piece).thenComparingLong(Waiting::arrival));
    private long width;
    private long underWay;
    private long arrivals;
    private boolean isOpening;

    FarWindow(ProtocolLoop loop, PatientCalls calls, StoreLimits limits) {
        this.loop = loop;
        this.calls = calls;
        this.timeout = Errands.bulkTimeout(limits);
        this.narrowest = limits.partBytes();
        this.widest = narrowest * PARTS_OF_A_PIECE * limits.piecesAtOnce();
        this.width = narrowest;
    }

    /** A new piece's place in the queue. */
    long nextPiece() {
        return arrivals++;
    }

    <T> CompletableFuture<T> pass(long piece, Holder to, long bytes, Supplier<CompletableFuture<T>> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        long counted = Math.min(bytes, narrowest);
        Runnable go = () -> {
            long due = loop.nanos() + calls.slackFor(to).toNanos();
            Async.whenEnded(Async.call(call), (answer, failure) -> {
                underWay -= counted;
                long took = loop.nanos() - due;
                if (failure == null) {
                    answered(to, counted, took);
                    result.complete(answer);
                } else {
                    if (isSlow(took)) {
                        giveUp(failure);
                    }
                    result.completeExceptionally(failure);
                }
                // Only now, or a younger piece would get ahead of this one's next call.
                open();
            });
        };
        waiting.add(new Waiting(piece, arrivals++, counted, go, result::completeExceptionally));
        open();
        return result;
    }

    /** @param took nanoseconds beyond the link's lag */
    private void answered(Holder by, long bytes, long took) {
        if (took < timeout.toNanos() / 5) {
            width = Math.min(widest, width + bytes);
            return;
        }
        // A lag that nobody has measured would pass for a thin link.
        calls.measureLagTo(by);
        if (isSlow(took)) {
            width = Math.max(narrowest, width / 2);
        }
    }

    private boolean isSlow(long took) {
        return took > timeout.toNanos() / 2;
    }

    /** Pieces for a silent node would else time out one after another, and keep their room on the sender for as long. */
    private void giveUp(Throwable failure) {
        width = narrowest;
        List<Waiting> failed = List.copyOf(waiting);
        waiting.clear();
        failed.forEach(it -> it.fail.accept(failure));
    }

    private void open() {
        if (isOpening) {
            return;
        }
        isOpening = true;
        while (!waiting.isEmpty() && underWay + waiting.element().bytes <= width) {
            Waiting next = waiting.remove();
            underWay += next.bytes;
            next.go.run();
        }
        isOpening = false;
    }
}
