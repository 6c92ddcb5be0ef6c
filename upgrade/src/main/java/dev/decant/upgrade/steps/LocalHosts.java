package dev.decant.upgrade.steps;

import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.LocalUpgrade;
import dev.decant.server.Config;
import dev.decant.server.FoundingPlan;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** A local cluster, whose processes the upgrade starts and stops itself. */
public record LocalHosts(LocalUpgrade cluster, Config config) implements Installation {
    public static LocalHosts of(Path dir, Optional<String> site) {
        LocalUpgrade cluster = new LocalUpgrade(dir, site);
        cluster.startDeadNodes();
        return new LocalHosts(cluster, cluster.config());
    }

    @Override
    public FoundingPlan startNodes(List<String> sites) {
        return cluster.addNodes(sites);
    }

    @Override
    public void leaveAlone(List<String> retired) {
        cluster.leaveAlone(retired);
    }

    @Override
    public void stopOldMovers() {
        cluster.stop(ClusterProcess.Role.MOVER);
    }

    @Override
    public void startOldMovers() {
        cluster.restartInTurn(ClusterProcess.Role.MOVER, false);
    }

    @Override
    public void restartServers(boolean onThisRelease) {
        cluster.restartInTurn(ClusterProcess.Role.SERVER, onThisRelease);
    }

    @Override
    public void startNewMovers() {
        cluster.restartInTurn(ClusterProcess.Role.MOVER, true);
    }

    @Override
    public String finish(String id) {
        return "The nodes of Cassandra are stopped. Their data is in %s, which you may delete."
                .formatted(cluster.finish(id));
    }

    @Override
    public String abandon() {
        cluster.removeNodes();
        return "The earlier release serves again, and the new nodes are gone.";
    }
}
