package dev.decant.budget;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * The syncs that clients are waiting for on a node's disk. Each is several requests to the disk in a row, and any of them could queue
 * behind a part of a large file. So background work begins a read or a write only between them. Journal 4220.
 */
public final class ClientSyncs {
    /** A disk that syncs without a break must still take copies. */
    private static final long LONGEST_WAIT_NANOS = Duration.ofMillis(2).toNanos();

    private static final long LOOK_EVERY_NANOS = 60_000;

    private final AtomicInteger underWay = new AtomicInteger();

    public void begin() {
        underWay.incrementAndGet();
    }

    public void end() {
        underWay.decrementAndGet();
    }

    /** It looks again and again, since waking it would be more work for the thread that clients wait for. */
    public void awaitGap() {
        long began = System.nanoTime();
        while (underWay.get() > 0 && System.nanoTime() - began < LONGEST_WAIT_NANOS) {
            LockSupport.parkNanos(LOOK_EVERY_NANOS);
        }
    }
}
