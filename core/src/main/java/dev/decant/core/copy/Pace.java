package dev.decant.core.copy;

import dev.decant.core.flow.Async;
import dev.decant.core.flow.Gate;
import dev.decant.core.port.Bulk.Stretch;
import dev.decant.core.port.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Bounds the stretches in flight and their bytes a second. A stretch pays before it begins, so that they start evenly
 * and never in a burst. Small stretches wait only for each other: a huge table holds up no small one.
 */
public final class Pace {
    public static final long UNLIMITED = Long.MAX_VALUE;

    /** A small stretch spends most of its time waiting for a disk, so it takes more of them to fill the same room. */
    private static final int SMALL_LANES_A_LANE = 4;

    /** The rate may rise, or a stretch turn out cheaper than it paid, while another waits. */
    private static final Duration LONGEST_REST = Duration.ofMillis(50);

    private static final int MOST_SECONDS_AT_ONCE = 4;

    /** What stretches that paid too much may pass on to later ones. */
    private static final double MOST_CREDIT = 8 << 20;

    private final Loop loop;
    private final int lanes;
    private final LongSupplier bytesPerSecond;
    private final Queue large;
    private final Queue small;
    private long usualSmallBytes = Long.MAX_VALUE;
    private int running;
    private int resting;
    private long started;
    private long rests;

    /** At a rate of zero no stretch begins. */
    public Pace(Loop loop, int lanes, LongSupplier bytesPerSecond) {
        this.loop = loop;
        this.lanes = lanes;
        this.bytesPerSecond = bytesPerSecond;
        this.large = new Queue(lanes);
        this.small = new Queue(lanes * SMALL_LANES_A_LANE);
    }

    /** What happened since the last look: whether any stretch ran, and whether the rate held one back. */
    record Use(boolean worked, boolean heldBack) {}

    Use look() {
        Use use = new Use(started > 0, rests > 0);
        started = running;
        rests = 0;
        return use;
    }

    int lanes() {
        return lanes;
    }

    /** A stretch larger than this would be a burst followed by a long wait. */
    long mostBytesAtOnce() {
        long rate = bytesPerSecond.getAsLong();
        return rate == 0 ? UNLIMITED : (long) ((double) rate * MOST_SECONDS_AT_ONCE);
    }

    boolean isThrottling() {
        return resting > 0;
    }

    public CompletableFuture<Stretch> run(
            boolean isSmall, long expectedBytes, Supplier<CompletableFuture<Stretch>> stretch) {
        Queue queue = isSmall ? small : large;
        return queue.lanes.pass(() -> queue.turnstile
                .pass(() -> Async.repeatWhile(queue::mustWait, queue::rest).thenApply(rested -> {
                    long price = isSmall ? Math.min(expectedBytes, usualSmallBytes) : expectedBytes;
                    charge(queue, price);
                    return price;
                }))
                .thenCompose(paid -> runPaid(queue, paid, stretch)));
    }

    private CompletableFuture<Stretch> runPaid(Queue queue, long paid, Supplier<CompletableFuture<Stretch>> stretch) {
        running++;
        started++;
        return Async.call(stretch).whenComplete((done, failure) -> {
            running--;
            long bytes = done == null ? 0 : done.bytes();
            charge(queue, bytes - paid);
            if (queue == small) {
                // Quick to rise and slower to fall, since paying too little lets a burst through.
                usualSmallBytes = Math.max(bytes, (3 * Math.min(paid, usualSmallBytes) + bytes) / 4);
            }
        });
    }

    /** The large stretches get what the small ones leave. */
    private void charge(Queue queue, long bytes) {
        large.owe(bytes);
        if (queue == small) {
            small.owe(bytes);
        }
    }

    private final class Queue {
        final Gate lanes;
        final Gate turnstile = new Gate(() -> 1);
        private double owedBytes;
        private long owedAt = loop.nanos();

        Queue(int lanes) {
            this.lanes = new Gate(() -> lanes);
        }

        void owe(long bytes) {
            long now = loop.nanos();
            // Time pays off a debt but earns no credit: a quiet spell must not be made up for in a rush.
            double paid = (now - owedAt) / 1e9 * bytesPerSecond.getAsLong();
            owedBytes = Math.max(-MOST_CREDIT, owedBytes - Math.min(paid, Math.max(0, owedBytes)) + bytes);
            owedAt = now;
        }

        boolean mustWait() {
            owe(0);
            return owedBytes > 0 || bytesPerSecond.getAsLong() == 0;
        }

        CompletableFuture<Void> rest() {
            long rate = bytesPerSecond.getAsLong();
            double nanos = rate == 0 ? Double.MAX_VALUE : 1e6 + owedBytes * 1e9 / rate;
            resting++;
            rests++;
            return Async.sleep(loop, Duration.ofNanos((long) Math.min(nanos, LONGEST_REST.toNanos())))
                    .thenRun(() -> resting--);
        }
    }
}
