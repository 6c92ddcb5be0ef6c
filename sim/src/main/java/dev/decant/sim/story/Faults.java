package dev.decant.sim.story;

import dev.decant.sim.SimulatedProcess;
import dev.decant.sim.machine.Machine;
import dev.decant.sim.store.Backend;
import java.time.Duration;
import java.util.function.Consumer;

/** The commands of a story that break things, and mend them. None of them answers. */
record Faults(StoryWorld stage, CallTraps traps, Consumer<StoryCommand> ofTheStore) {
    static final long UNTIL_RECOVERED = Duration.ofDays(365).toNanos();

    void run(StoryCommand words) {
        Backend store = stage.world().backend();
        switch (words.verb()) {
            case "pause" -> each(words, member -> member.machine().pause(UNTIL_RECOVERED));
            case "suspend" -> each(words, member -> member.machine().suspend(UNTIL_RECOVERED));
            case "freeze" -> each(words, member -> member.machine().freeze(UNTIL_RECOVERED));
            case "isolate" -> each(words, member -> member.machine().setLink(Machine.Link.MUTE));
            case "crash" -> each(words, member -> member.machine().crash());
            case "recover" -> each(words, SimulatedProcess::recover);
            case "skew" -> each(words, member -> member.machine().clocks().stepWall(nanos(words.word(2))));
            case "cut" -> store.cutOff(stage.site(words.word(1)), true, true);
            case "lag" -> store.setLag(words.word(1), stage.site(words.after("in")), nanos(words.after("by")));
            case "heal" -> store.heal();
            case "trap" -> traps.set(words);
            case "untrap" -> traps.clear();
            case "release" -> store.releaseParked();
            default -> ofTheStore.accept(words);
        }
    }

    private void each(StoryCommand words, Consumer<SimulatedProcess<?>> fault) {
        StoryWorld.matching(words.word(1), stage.deployment().members()).forEach(fault);
    }

    private static long nanos(String duration) {
        return StoryCommand.duration(duration).toNanos();
    }
}
