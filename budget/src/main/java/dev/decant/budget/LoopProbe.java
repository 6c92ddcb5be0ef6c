package dev.decant.budget;

import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/** Comes to a loop at random moments, as a client's call would. It so meets long turns, pauses of the collector, and a lack of cores. */
final class LoopProbe {
    private static final long MEAN_GAP_NANOS = 2_000_000;

    /** After a longer pause, the probes that were due in it are not made up for. */
    private static final long MOST_LATE_NANOS = 100_000_000;

    private final Executor loop;
    private final Steering steering;
    private final Thread thread = Pools.named("loop-probe").newThread(this::run);
    private volatile boolean isOn;

    LoopProbe(Executor loop, Steering steering) {
        this.loop = loop;
        this.steering = steering;
    }

    void start() {
        thread.start();
    }

    void setOn(boolean on) {
        boolean wakes = on && !isOn;
        isOn = on;
        if (wakes) {
            LockSupport.unpark(thread);
        }
    }

    private void run() {
        try {
            while (true) {
                LockSupport.park();
                for (long due = System.nanoTime(); isOn; ) {
                    due = Math.max(due, System.nanoTime() - MOST_LATE_NANOS)
                            + ThreadLocalRandom.current().nextLong(2 * MEAN_GAP_NANOS);
                    probe(due);
                }
            }
        } catch (RejectedExecutionException closed) {
            // The process is ending.
        }
    }

    private void probe(long due) {
        LockSupport.parkNanos(due - System.nanoTime());
        loop.execute(() -> steering.waitedForLoop(Math.max(0, System.nanoTime() - due)));
    }
}
