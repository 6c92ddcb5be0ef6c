package dev.decant.sim.story;

import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.sim.SimulatedProcess;
import dev.decant.sim.store.Call;
import dev.decant.sim.store.CallOutcome;
import dev.decant.sim.store.FaultInjector;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Calls that a story lies in wait for: {@code trap WHO VERB WHAT OUTCOME [always]}. */
final class CallTraps implements FaultInjector {
    private static final class Trap {
        final StoryCommand words;
        final Call.Verb verb;
        final List<SimulatedProcess<?>> unsprung;
        final List<SimulatedProcess<?>> members;

        Trap(StoryCommand words, List<SimulatedProcess<?>> members) {
            this.words = words;
            verb = StoryCommand.constant(Call.Verb.class, words.word(2));
            this.members = members;
            unsprung = new ArrayList<>(members);
        }
    }

    private final StoryWorld stage;
    private final List<Trap> traps = new ArrayList<>();
    private BooleanSupplier last = () -> false;

    CallTraps(StoryWorld stage) {
        this.stage = stage;
    }

    void set(StoryCommand words) {
        Trap trap = new Trap(
                words, StoryWorld.matching(words.word(1), stage.deployment().members()));
        traps.add(trap);
        awaitNext(trap.unsprung::isEmpty);
    }

    void awaitNext(BooleanSupplier isSprung) {
        last = isSprung;
    }

    void clear() {
        traps.clear();
    }

    /** Whether the last trap has caught each process that it was set for. */
    boolean isLastSprung() {
        return last.getAsBoolean();
    }

    @Override
    public Optional<CallOutcome> outcomeOf(Call call) {
        for (Trap trap : traps) {
            List<SimulatedProcess<?>> prey = trap.words.has("always") ? trap.members : trap.unsprung;
            if (call.verb() == trap.verb
                    && matches(trap.words, call)
                    && prey.stream().anyMatch(member -> member.machine() == call.caller())) {
                trap.unsprung.removeIf(member -> member.machine() == call.caller());
                CallOutcome outcome = StoryCommand.constant(CallOutcome.class, trap.words.word(4));
                if (outcome == CallOutcome.HELD) {
                    call.caller().pause(Faults.UNTIL_RECOVERED);
                }
                return Optional.of(outcome);
            }
        }
        return Optional.empty();
    }

    /** What is a storage, the start of a partition's name, or the step that a fact records or confirms. */
    private static boolean matches(StoryCommand trap, Call call) {
        String what = trap.word(3);

        if (call.target() instanceof Storage storage) {
            // A story means the write itself, and not the claim before it.
            return StoryWorld.nameOf(storage).equals(what)
                    && call.payload().stream().noneMatch(it -> it instanceof Row row && row.micros() < 0);
        }
        // Notifications lie in the facts' group, and stories tell the two apart.
        return call.target().toString().replace("facts#!", "").startsWith(what)
                || call.steps().stream().anyMatch(fact -> fact.step().toString().equals(what))
                || call.facts(Fact.Confirmed.class).stream().anyMatch(fact -> what.equals("confirmed-" + fact.step()));
    }
}
