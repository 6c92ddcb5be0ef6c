package dev.decant.budget;

import dev.decant.protocol.port.WorkPriority;
import java.time.Duration;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Lets threads go on one at a time, by priority, so that their work takes no more than so many cores. A thread pays for
 * the piece that it has just done, and the next one waits that long: so pieces come evenly, and never all at once.
 */
final class WorkQueue {
    /** A sleep always lasts too long, and so much of that is made up for. A quiet spell earns no more. */
    private static final long MOST_CREDIT_NANOS = Duration.ofMillis(2).toNanos();

    /** However dear one piece was, or however many went out of turn, the next waits no longer. */
    private static final long MOST_DEBT_NANOS = Duration.ofMillis(250).toNanos();

    private record Waiter(WorkPriority priority, long arrival, Thread thread) {}

    private final NavigableSet<Waiter> waiting =
            new TreeSet<>(Comparator.comparing(Waiter::priority).thenComparingLong(Waiter::arrival));

    private double cores = Double.POSITIVE_INFINITY;
    private long arrivals;
    private long nextTurn = System.nanoTime();
    private long heldUntil = nextTurn;

    synchronized void setCores(double allowed) {
        cores = allowed;
    }

    /** Replaces the last hold. */
    synchronized void holdFor(Duration time) {
        heldUntil = System.nanoTime() + time.toNanos();
        wake(first(System.nanoTime()));
    }

    synchronized boolean isHeld() {
        return heldUntil - System.nanoTime() > 0;
    }

    synchronized int waiting() {
        return waiting.size();
    }

    /** Returns when it is this thread's turn, or at once if it is interrupted. */
    void admit(WorkPriority priority, long costNanos) {
        Waiter waiter = enter(priority);
        for (long wait = tryLeave(waiter, costNanos); wait > 0; wait = tryLeave(waiter, costNanos)) {
            LockSupport.parkNanos(wait);
        }
    }

    private synchronized Waiter enter(WorkPriority priority) {
        Waiter waiter = new Waiter(priority, arrivals++, Thread.currentThread());
        waiting.add(waiter);
        return waiter;
    }

    /** Says how long to wait before asking again, if the waiter may not go on yet. */
    private synchronized long tryLeave(Waiter waiter, long costNanos) {
        long now = System.nanoTime();
        long wait = waiter.thread().isInterrupted() ? 0 : waitOf(waiter, now);
        if (wait <= 0) {
            waiting.remove(waiter);
            long owed = Math.max(-MOST_CREDIT_NANOS, nextTurn - now) + (long) (costNanos / cores);
            nextTurn = now + Math.min(owed, MOST_DEBT_NANOS);
            wake(first(now));
        }
        return wait;
    }

    private long waitOf(Waiter waiter, long now) {
        if (!mayRun(waiter, now)) {
            return Math.min(heldUntil - now, MOST_DEBT_NANOS);
        }
        if (waiter.priority() == WorkPriority.OVERDUE) {
            return 0;
        }
        return waiter.equals(first(now)) ? nextTurn - now : MOST_DEBT_NANOS;
    }

    private boolean mayRun(Waiter waiter, long now) {
        return now - heldUntil >= 0 || waiter.priority() == WorkPriority.HANDOVER;
    }

    private @Nullable Waiter first(long now) {
        return waiting.stream().filter(it -> mayRun(it, now)).findFirst().orElse(null);
    }

    private static void wake(@Nullable Waiter waiter) {
        if (waiter != null) {
            LockSupport.unpark(waiter.thread());
        }
    }
}
