package dev.decant.sim.store;

import dev.decant.protocol.port.Unavailable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A call in flight. Its future completes on the caller's loop, so never while the caller is paused. */
final class CallInFlight<T> {
    private static final long TIMEOUT_NANOS = 2_000_000_000L;
    private static final long ROUND_TRIP_NANOS = 100_000_000;

    private final Store store;
    private final Call call;
    private final Ring ring;
    private final CallOutcome outcome;
    private final CompletableFuture<T> future = new CompletableFuture<>();

    CallInFlight(Store store, Call call, Ring ring, CallOutcome outcome) {
        this.store = store;
        this.call = call;
        this.ring = ring;
        this.outcome = outcome;
    }

    CallOutcome outcome() {
        return outcome;
    }

    CompletableFuture<T> future() {
        return future;
    }

    /** The time between two steps of the call. Most calls take all their steps in one event, which is cheap. */
    long gap() {
        long crossing = (call.verb() == Call.Verb.SETTLE || call.verb() == Call.Verb.MEND) && store.sites > 1
                ? ROUND_TRIP_NANOS / 2
                : 0;
        return crossing
                + (outcome == CallOutcome.RAGGED
                        ? 1 + store.random.nextLong(store.faultRates().stall().toNanos())
                        : 0);
    }

    void next(Runnable step) {
        long gap = gap();
        if (gap == 0) {
            step.run();
        } else {
            store.timeline.after(gap, step);
        }
    }

    void answer(@Nullable T result) {
        if (outcome == CallOutcome.UNANSWERED) {
            fail("timed out");
            return;
        }
        if (store.trace.wantsEveryCall()) {
            store.trace.note(call.caller(), () -> "  " + call + (result == null ? "" : " -> " + result));
        }
        Runnable arrive = () -> call.caller().accept(() -> future.complete(result));
        if (outcome == CallOutcome.ANSWER_PARKED) {
            store.park(arrive);
        } else {
            next(arrive);
        }
    }

    void fail(String how) {
        fail(new Unavailable("ring " + ring + " " + how));
    }

    void fail(RuntimeException failure) {
        if (store.trace.wantsEveryCall() || outcome == CallOutcome.GHOST || outcome == CallOutcome.SCATTERED) {
            store.trace.note(call.caller(), () -> "  " + call + " FAILS (" + outcome + "): " + failure.getMessage());
        }
        long wait = store.random.chance(0.3) ? TIMEOUT_NANOS : store.random.nextLong(TIMEOUT_NANOS / 100);
        store.timeline.after(wait, () -> call.caller().accept(() -> future.completeExceptionally(failure)));
    }
}
