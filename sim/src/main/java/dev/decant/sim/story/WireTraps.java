package dev.decant.sim.story;

import dev.decant.sim.nodes.SimulatedNetwork;
import dev.decant.sim.nodes.SimulatedStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;

/** Requests to nodes that a story stops: {@code wire FROM TO CALLS OUTCOME [once]}. The latest line that fits a request decides. */
final class WireTraps {
    private enum Outcome {
        OPEN,
        REFUSED,
        /** Until it is released. */
        PARKED,
        ANSWER_PARKED
    }

    private static final class Trap {
        final Pattern callers;
        final Pattern callees;
        final Pattern calls;
        final Outcome outcome;
        final boolean isOnce;
        boolean isSprung;

        Trap(StoryCommand words) {
            callers = StoryWorld.patternOf(words.word(1));
            callees = StoryWorld.patternOf(words.word(2));
            calls = StoryWorld.patternOf(words.word(3));
            outcome = StoryCommand.constant(Outcome.class, words.word(4));
            isOnce = words.has("once");
        }

        boolean fits(SimulatedNetwork.Exchange request) {
            return !(isOnce && isSprung)
                    && callers.matcher(request.caller().toString()).matches()
                    && callees.matcher(request.address()).matches()
                    && request.call().names().anyMatch(calls.asMatchPredicate());
        }
    }

    private final SimulatedStore store;
    private final Deque<Trap> traps = new ArrayDeque<>();

    WireTraps(SimulatedStore store) {
        this.store = store;
        store.network().intercept(this::takes);
    }

    /** Gives a test of whether it has caught anything. */
    BooleanSupplier set(StoryCommand words) {
        Trap trap = new Trap(words);
        traps.addFirst(trap);
        return () -> trap.isSprung;
    }

    void clear() {
        traps.clear();
    }

    private boolean takes(SimulatedNetwork.Exchange request) {
        switch (outcomeOf(request)) {
            case REFUSED -> request.fail("the story refuses it");
            case PARKED -> store.park(request::serve);
            case ANSWER_PARKED -> {
                request.holdAnswer(store::park);
                request.serve();
            }
            case OPEN -> {
                // A pull waits at its sender, and would bring one more batch through a line that is set meanwhile.
                request.holdAnswer(send -> {
                    if (!traps.isEmpty()
                            && request.call().kind().name().equals("pull")
                            && outcomeOf(request) == Outcome.REFUSED) {
                        request.fail("the story refuses it");
                    } else {
                        send.run();
                    }
                });
                request.serve();
            }
        }
        return true;
    }

    private Outcome outcomeOf(SimulatedNetwork.Exchange request) {
        for (Trap trap : traps) {
            if (trap.fits(request)) {
                trap.isSprung = true;
                return trap.outcome;
            }
        }
        return Outcome.OPEN;
    }
}
