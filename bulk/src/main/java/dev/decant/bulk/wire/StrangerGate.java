package dev.decant.bulk.wire;

import dev.decant.bulk.wire.StrangerQueue.Stage;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.InetAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the number and the CPU of the connections to one of a node's ports that have yet to authenticate. They work in
 * turns, which are paid from a budget. One that authenticates gets back what it has paid, so only failures use it up.
 * Addresses that have authenticated before have a budget of their own, which a flood from elsewhere does not touch.
 */
public final class StrangerGate {
    /** A budget grows by a quarter of a core. */
    private static final int NANOS_TO_EARN_ONE = 4;

    private static final long MOST_SAVED_NANOS = Duration.ofSeconds(2).toNanos();

    /** To set a connection up and to close it, which is spread over several threads. */
    private static final long ADMISSION_NANOS = 500_000;

    private static final int TURNS_AT_ONCE = 8;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final int most;
    private final StrangerRoom<Visit> room = new StrangerRoom<>();
    private final Budget ofKnown = new Budget();
    private final Budget ofUnknown = new Budget();

    public StrangerGate(int most) {
        this.most = most;
    }

    /**
     * Both actions may run on any thread, and must not block.
     *
     * @param hangUp closes the connection to make room, whether it has been admitted or not
     */
    public Visit visit(InetAddress from, Runnable hangUp) {
        return new Visit(from, room.isKnown(from) ? ofKnown : ofUnknown, hangUp);
    }

    public int size() {
        return room.size();
    }

    /** One connection, until it has authenticated or closed. */
    public final class Visit {
        private final InetAddress from;
        private final Budget budget;
        private final Runnable hangUp;
        private Runnable next = () -> {};
        private Stage stage = Stage.NEW;
        private boolean hasTurn;
        private boolean hasLeft;
        private long paidNanos;

        private Visit(InetAddress from, Budget budget, Runnable hangUp) {
            this.from = from;
            this.budget = budget;
            this.hangUp = hangUp;
        }

        /** First of all, and before anything is spent on the connection. */
        public void awaitAdmission(Runnable admitted) {
            room.add(from, false, this);
            enqueue(admitted);
            room.takeBeyond(most).ifPresent(oldest -> {
                oldest.leave();
                oldest.hangUp.run();
            });
            budget.dispatch();
        }

        /** Before it works on what the peer has sent. The turn lasts until {@link #endTurn}. */
        public void awaitTurn(Runnable granted) {
            enqueue(granted);
            budget.dispatch();
        }

        private void enqueue(Runnable action) {
            synchronized (StrangerGate.this) {
                if (!hasLeft) {
                    next = action;
                    budget.waiting.add(from, stage, this);
                }
            }
        }

        /** @param beganAt what {@link #cpuNanos} said on this thread when the work began */
        public void endTurn(long beganAt) {
            long spent = cpuNanos() - beganAt;
            synchronized (StrangerGate.this) {
                if (hasTurn) {
                    hasTurn = false;
                    budget.turns--;
                    pay(spent);
                }
            }
            budget.dispatch();
        }

        private void pay(long nanos) {
            paidNanos += nanos;
            budget.savedNanos -= nanos;
        }

        /** After its last turn has ended. */
        public void authenticated() {
            room.authenticatedFrom(from);
            synchronized (StrangerGate.this) {
                pay(-paidNanos);
                leave();
            }
            budget.dispatch();
        }

        /** No turn is granted after it, but one that has been must still be ended. */
        public void leave() {
            synchronized (StrangerGate.this) {
                hasLeft = true;
                budget.waiting.remove(from, this);
                room.remove(from, this);
            }
        }
    }

    public static long cpuNanos() {
        return THREADS.getCurrentThreadCpuTime();
    }

    private final class Budget {
        /** The cluster's own processes give up after seconds, so at the end of a long line they would never be served. */
        final StrangerQueue<Visit> waiting = new StrangerQueue<>(Strangers::takeNewestInTurn);

        long savedNanos = MOST_SAVED_NANOS;
        long earnedUntil = System.nanoTime();
        int turns;
        boolean isAlarmSet;

        void dispatch() {
            for (Runnable action = grant(); action != null; action = grant()) {
                action.run();
            }
        }

        private @Nullable Runnable grant() {
            synchronized (StrangerGate.this) {
                long now = System.nanoTime();
                savedNanos = Math.min(MOST_SAVED_NANOS, savedNanos + (now - earnedUntil) / NANOS_TO_EARN_ONE);
                earnedUntil = now;
                if (savedNanos < 0) {
                    setAlarm();
                    return null;
                }
                return turns < TURNS_AT_ONCE ? waiting.take().map(this::begin).orElse(null) : null;
            }
        }

        private Runnable begin(Visit visit) {
            if (visit.stage == Stage.NEW) {
                visit.stage = Stage.ADMITTED;
                visit.pay(ADMISSION_NANOS);
            } else {
                room.add(visit.from, true, visit);
                visit.stage = Stage.BEGUN;
                visit.hasTurn = true;
                turns++;
            }
            return visit.next;
        }

        private void setAlarm() {
            if (!isAlarmSet) {
                isAlarmSet = true;
                CompletableFuture.delayedExecutor(-savedNanos * NANOS_TO_EARN_ONE, TimeUnit.NANOSECONDS, Runnable::run)
                        .execute(() -> {
                            synchronized (StrangerGate.this) {
                                isAlarmSet = false;
                            }
                            dispatch();
                        });
            }
        }
    }
}
