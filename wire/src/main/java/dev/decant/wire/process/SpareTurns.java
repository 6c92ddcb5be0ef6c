package dev.decant.wire.process;

import io.netty.channel.EventLoop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A loop's queue of the tasks that no client waits for. They run in order, in short slices, and between two slices the loop reads its
 * sockets and runs its other tasks. So a client's request waits for one slice, however long the queue is.
 */
final class SpareTurns {

    private static final long SLICE_NANOS = 60_000;

    /** Under overload each round of the sockets is long. The slices then grow with it, or moves and the catalog would starve. */
    private static final int SHARE_OF_A_ROUND = 4;

    private static final long LONGEST_SLICE_NANOS = 20_000_000;

    private final EventLoop thread;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isDue = new AtomicBoolean();
    private final Runnable slice = this::slice;
    private volatile long dueSince;

    SpareTurns(EventLoop thread) {
        this.thread = thread;
    }

    /** Any thread may add a task, which must not throw. */
    void add(Runnable task) {
        tasks.add(task);
        if (isDue.compareAndSet(false, true)) {
            dueSince = System.nanoTime();
            thread.execute(slice);
        }
    }

    private void slice() {
        long began = System.nanoTime();
        long nanos = Math.max(SLICE_NANOS, Math.min(LONGEST_SLICE_NANOS, (began - dueSince) / SHARE_OF_A_ROUND));
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            task.run();
            if (System.nanoTime() - began >= nanos) {
                break;
            }
        }
        isDue.set(false);
        if (!tasks.isEmpty() && !thread.isShuttingDown() && isDue.compareAndSet(false, true)) {
            dueSince = System.nanoTime();
            // Netty would run a plain task in this same round. It takes up a scheduled one only after it has read the
            // sockets.
            var unused = thread.schedule(slice, 0, TimeUnit.NANOSECONDS);
        }
    }
}
