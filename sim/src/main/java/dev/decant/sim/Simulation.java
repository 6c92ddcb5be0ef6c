package dev.decant.sim;

import dev.decant.sim.campaign.Outcome;
import dev.decant.sim.campaign.Simulator;
import dev.decant.sim.check.RarePaths;
import dev.decant.sim.run.Run;
import dev.decant.sim.story.Story;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The way into the simulator, for a campaign that may have loaded it with an altered protocol. */
public final class Simulation implements Simulator {
    @Override
    public Outcome run(long seed, @Nullable Reader reader) {
        return Run.play(seed, reader);
    }

    @Override
    public String tell(String story, long seed, @Nullable Reader reader) {
        return new Story(seed, reader).tell(story);
    }

    @Override
    public List<String> rarePaths() {
        return RarePaths.all();
    }
}
