package dev.decant.upgrade.steps;

import dev.decant.server.Config;
import dev.decant.server.FoundingPlan;
import java.util.List;

/** An installation whose processes only its operator starts and stops. */
public record RealHosts(Config config, FoundingPlan plan) implements Installation {
    @Override
    public FoundingPlan startNodes(List<String> sites) {
        return plan;
    }

    @Override
    public String finish(String cluster) {
        return """
                Switch off the rings of Cassandra: nothing uses them. Then take upgradeFrom out of the topology, add this line, \
                render again, and copy the files. No process has to restart.
                  cluster: "%s\"""".formatted(cluster);
    }

    @Override
    public String abandon() {
        return "Start the old movers. Stop the new nodes, and empty their data folders before you upgrade again.";
    }
}
