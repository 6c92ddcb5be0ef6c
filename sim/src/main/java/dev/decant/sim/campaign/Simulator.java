package dev.decant.sim.campaign;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One build of the protocol, in a simulated world. */
public interface Simulator {
    /** Who reads a run's trace, and whether it has the calls that went well too. */
    record Reader(Consumer<String> lines, boolean everyCall) {}

    /** @param nodes of each site, beside the catalog's */
    record Width(int sites, int nodes, int minutes) {}

    /** The reader may be null. */
    Outcome run(long seed, @Nullable Reader reader);

    /** The same build, whose seeds are runs of the wide shape. */
    Simulator widened(Width width);

    /** Plays a story's commands, and returns the story with the answers that they got. */
    String tell(String story, long seed, @Nullable Reader reader);

    /** What a long campaign must have reached at least once. */
    List<String> rarePaths();
}
