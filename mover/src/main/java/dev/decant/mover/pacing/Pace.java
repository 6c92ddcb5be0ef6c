package dev.decant.mover.pacing;

import dev.decant.protocol.port.BulkTransfer.Chunk;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Bounds the chunks in flight and their bytes a second. A chunk pays before it begins, so that they start evenly
 * and never in a burst. Small chunks wait only for each other: a huge table holds up no small one.
 */
public final class Pace {
    public static final long UNLIMITED = Long.MAX_VALUE;

    /** A small chunk spends most of its time waiting for a disk, so it takes more of them to fill the same room. */
    private static final int SMALL_LANES_A_LANE = 4;

    /** The rate may rise, or a chunk turn out cheaper than it paid, while another waits. */
    private static final Duration LONGEST_REST = Duration.ofMillis(50);

    private static final int MOST_SECONDS_AT_ONCE = 4;

    /** What chunks that paid too much may pass on to later ones. */
    private static final double MOST_CREDIT = 8 << 20;

    /** What a chunk that paid too little may leave for all later ones to wait for. */
    private static final long MOST_DEBT = 4 << 20;

    /** So that no run of smaller tables holds up a larger one for ever. */
    private static final int OLDEST_ONE_IN = 4;

    /** The least rank goes first, and of equals the one that came first. */
    private record Waiter(long rank, long arrival, Runnable start) {}

    private final ProtocolLoop loop;
    private final int lanes;
    private final LongSupplier bytesPerSecond;
    private final Queue large;
    private final Queue small;
    private long usualSmallBytes = Long.MAX_VALUE;
    private long arrivals;
    private long started;
    private long rests;

    /** At a rate of zero no chunk begins. */
    public Pace(ProtocolLoop loop, int lanes, LongSupplier bytesPerSecond) {
        this.loop = loop;
        this.lanes = lanes;
        this.bytesPerSecond = bytesPerSecond;
        this.large = new Queue(lanes);
        this.small = new Queue(lanes * SMALL_LANES_A_LANE);
    }

    /** What happened since the last look: whether anything ran, and whether the rate held anything back. */
    record Use(boolean worked, boolean heldBack) {}

    Use look() {
        Use use = new Use(started > 0, rests > 0);
        started = (long) large.running + small.running;
        rests = 0;
        return use;
    }

    public int lanes() {
        return lanes;
    }

    /** A chunk larger than this would be a burst followed by a long wait. */
    public long mostBytesAtOnce() {
        long rate = bytesPerSecond.getAsLong();
        return rate == 0 ? UNLIMITED : (long) ((double) rate * MOST_SECONDS_AT_ONCE);
    }

    public boolean isThrottling() {
        return large.resting || small.resting;
    }

    /** The first chunk of a table, which is mostly the whole of it. It pays what such chunks have lately held. */
    public CompletableFuture<Chunk> runSmall(long mostBytes, Supplier<CompletableFuture<Chunk>> chunk) {
        return small.run(0, () -> Math.min(mostBytes, usualSmallBytes), chunk).thenApply(done -> {
            // Quick to rise and slower to fall, since paying too little lets a burst through.
            usualSmallBytes = Math.max(done.bytes(), (3 * Math.min(mostBytes, usualSmallBytes) + done.bytes()) / 4);
            return done;
        });
    }

    /**
     * A later chunk. The table with the least work before it goes first: taking turns would have every table wait
     * for the end of all, and clients pay for two storages meanwhile.
     */
    public CompletableFuture<Chunk> runLarge(
            long tableBytes, long expectedBytes, Supplier<CompletableFuture<Chunk>> chunk) {
        return large.run(tableBytes, () -> expectedBytes, chunk);
    }

    /**
     * A small chunk that learns its price as it begins, and pays it then to the consumer that it is given. It gives the
     * bytes that it still owes. Nothing is guessed or given back, so no credit builds up for a burst.
     */
    public CompletableFuture<Chunk> runPriced(Function<LongConsumer, CompletableFuture<Chunk>> chunk) {
        return small.run(0, () -> 0, () -> chunk.apply(price -> charge(small, price)));
    }

    /** Pays for work that is not a chunk, behind the small ones that are waiting. */
    public CompletableFuture<?> pay(LongSupplier bytes) {
        CompletableFuture<Void> paid = new CompletableFuture<>();
        small.enter(0, () -> {
            charge(small, bytes.getAsLong());
            paid.complete(null);
        });
        return paid;
    }

    /**
     * A chunk's size is a guess, and a table's last rows may be a thousand times its first. Such a chunk pays the rest
     * in parts before it ends, so that smaller tables go between them.
     */
    private CompletableFuture<Void> payOff(long rank, long bytes) {
        long[] left = {bytes};
        return Async.repeatWhile(() -> left[0] > 0, () -> {
            CompletableFuture<Void> paid = new CompletableFuture<>();
            large.enter(rank, () -> {
                long part = Math.min(left[0], Math.max(MOST_DEBT, bytesPerSecond.getAsLong()));
                left[0] -= part;
                large.owe(part);
                paid.complete(null);
            });
            return paid;
        });
    }

    /** The large chunks get what the small ones leave, and while they wait that is at least half. */
    private void charge(Queue queue, long bytes) {
        large.owe(bytes);
        if (queue == small) {
            small.owe(large.resting ? 2 * bytes : bytes);
        }
    }

    private final class Queue {
        private final int width;
        private final PriorityQueue<Waiter> waiting =
                new PriorityQueue<>(Comparator.comparingLong(Waiter::rank).thenComparingLong(Waiter::arrival));
        private long starts;
        private int running;
        private boolean starting;
        private boolean resting;
        private double owedBytes;
        private long owedAt = loop.nanos();

        Queue(int width) {
            this.width = width;
        }

        CompletableFuture<Chunk> run(long rank, LongSupplier price, Supplier<CompletableFuture<Chunk>> chunk) {
            CompletableFuture<Long> paying = new CompletableFuture<>();
            CompletableFuture<Chunk> result = paying.thenCompose(paid -> Async.call(chunk)
                    .whenComplete((done, failure) -> {
                        running--;
                        long unpaid = (done == null ? 0 : done.bytes()) - paid;
                        charge(this, Math.min(unpaid, MOST_DEBT));
                        startWhatMay();
                    })
                    .thenCompose(done -> payOff(Math.max(rank, done.bytes()), done.bytes() - paid - MOST_DEBT)
                            .thenApply(paidOff -> done)));
            enter(rank, () -> {
                long paid = price.getAsLong();
                running++;
                charge(this, paid);
                paying.complete(paid);
            });
            return result;
        }

        void enter(long rank, Runnable start) {
            waiting.add(new Waiter(rank, arrivals++, start));
            startWhatMay();
        }

        /** Not within itself: a chunk that ends at once comes back here. */
        private void startWhatMay() {
            if (starting) {
                return;
            }
            starting = true;
            while (!resting && running < width && !waiting.isEmpty()) {
                owe(0);
                if (owedBytes > 0 || bytesPerSecond.getAsLong() == 0) {
                    rest();
                } else {
                    started++;
                    next().start().run();
                }
            }
            starting = false;
        }

        private Waiter next() {
            Waiter next = ++starts % OLDEST_ONE_IN == 0
                    ? Collections.min(waiting, Comparator.comparingLong(Waiter::arrival))
                    : waiting.element();
            waiting.remove(next);
            return next;
        }

        void owe(long bytes) {
            long now = loop.nanos();
            // Time pays off a debt but earns no credit: a quiet spell must not be made up for in a rush.
            double paid = (now - owedAt) / 1e9 * bytesPerSecond.getAsLong();
            owedBytes = Math.max(-MOST_CREDIT, owedBytes - Math.min(paid, Math.max(0, owedBytes)) + bytes);
            owedAt = now;
        }

        private void rest() {
            long rate = bytesPerSecond.getAsLong();
            double nanos = rate == 0 ? Double.MAX_VALUE : 1e6 + owedBytes * 1e9 / rate;
            resting = true;
            rests++;
            loop.after(Duration.ofNanos((long) Math.min(nanos, (double) LONGEST_REST.toNanos())), () -> {
                resting = false;
                startWhatMay();
            });
        }
    }
}
