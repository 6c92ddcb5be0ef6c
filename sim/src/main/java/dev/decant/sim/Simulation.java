package dev.decant.sim;

import dev.decant.sim.campaign.Outcome;
import dev.decant.sim.campaign.Simulator;
import dev.decant.sim.check.RarePaths;
import dev.decant.sim.run.Run;
import dev.decant.sim.story.Story;
import dev.decant.sim.wide.WideRun;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The way into the simulator, for a campaign that may have loaded it with an altered protocol. */
public final class Simulation implements Simulator {
    private final @Nullable Width width;

    public Simulation() {
        this(null);
    }

    private Simulation(@Nullable Width width) {
        this.width = width;
    }

    @Override
    public Outcome run(long seed, @Nullable Reader reader) {
        return width == null ? Run.play(seed, reader) : WideRun.play(seed, width, reader);
    }

    @Override
    public Simulator widened(Width wanted) {
        return new Simulation(wanted);
    }

    @Override
    public String tell(String story, long seed, @Nullable Reader reader) {
        return new Story(seed, reader).tell(story);
    }

    @Override
    public List<String> rarePaths() {
        return width == null ? RarePaths.all() : List.of();
    }
}
