package dev.decant.lab.faults;

import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.cluster.ClusterShape;
import dev.decant.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A local cluster that scenarios take turns on, and that remembers what was done to it so that it can be undone. */
public final class FaultCluster implements AutoCloseable {

    private final ClusterShape shape;
    private final LocalCluster cluster;
    private final FaultBucket bucket;
    private final Set<String> mayBeDead = ConcurrentHashMap.newKeySet();
    private final Set<String> switchedOff = ConcurrentHashMap.newKeySet();
    private final Set<Path> mounts = new HashSet<>();
    private final Thread closeOnExit = new Thread(this::dismantle);

    FaultCluster(LocalCluster cluster, ClusterShape shape, FaultBucket bucket) {
        this.bucket = bucket;
        this.shape = shape;
        this.cluster = cluster;
        Runtime.getRuntime().addShutdownHook(closeOnExit);
        if (cluster.file().tls().isPresent()) {
            // Clients read their authorities once, so the next one must be on file before they start.
            cluster.rotateCredentials();
        }
    }

    public LocalCluster cluster() {
        return cluster;
    }

    public FaultBucket bucket() {
        return bucket;
    }

    public Duration lease() {
        return shape.lease();
    }

    public List<ClusterProcess> nodes(String site, String ring) {
        return cluster.processes(Role.STORAGE, site).stream()
                .filter(node -> ring.equals(node.ring()) && !switchedOff.contains(node.name()))
                .toList();
    }

    ClusterProcess nodeOf(String site, String placement) {
        return nodes(site, shape.ringOf(placement)).get(0);
    }

    public void kill(ClusterProcess member) {
        mayBeDead.add(member.name());
        cluster.kill(member.name());
    }

    /** For good: {@link #restore} leaves the site as it is. */
    public void switchOff(String site) {
        members().stream().filter(member -> member.site().equals(site)).forEach(this::kill);
        switchedOff.add(site);
    }

    /** For good. */
    public void switchOff(ClusterProcess member) {
        kill(member);
        switchedOff.add(member.name());
    }

    private List<ClusterProcess> members() {
        return cluster.processes().stream()
                .filter(member -> !switchedOff.contains(member.site()) && !switchedOff.contains(member.name()))
                .toList();
    }

    /** Since it was last ready. */
    public boolean wasKilled(ClusterProcess member) {
        return mayBeDead.contains(member.name());
    }

    /** Starts these together, and waits until all are ready. */
    public void revive(List<ClusterProcess> members) {
        members.forEach(member -> cluster.start(member.name()));
        members.forEach(member -> cluster.awaitReady(member.name()));
        members.forEach(member -> mayBeDead.remove(member.name()));
    }

    /** With SIGTERM, one process of each site at a time. */
    public void restartInTurn(Role role, Runnable afterEachTurn) {
        List<List<ClusterProcess>> bySite = cluster.sites().stream()
                .map(site -> cluster.processes(role, site))
                .toList();
        for (int turn = 0; turn < bySite.get(0).size(); turn++) {
            int index = turn;
            List<ClusterProcess> members =
                    bySite.stream().map(site -> site.get(index)).toList();
            members.parallelStream().forEach(member -> cluster.terminate(member.name()));
            revive(members);
            afterEachTurn.run();
        }
    }

    /** Restarts the node on a small file system of its own, which can be filled without harm to the machine. */
    public DataFolderFaults smallDisk(ClusterProcess node) {
        DataFolderFaults disk = new DataFolderFaults(node);
        if (mounts.add(disk.path())) {
            kill(node);
            disk.mount();
            revive(List.of(node));
        }
        return disk;
    }

    /** Processes that have died although no scenario killed them. */
    List<String> diedAlone() {
        return dead().stream()
                .map(ClusterProcess::name)
                .filter(name -> !mayBeDead.contains(name))
                .toList();
    }

    /** Ends every fault, and returns when all is ready. */
    void restore() {
        bucket.setAway(false);
        cluster.heal();
        cluster.delay(shape.delay());
        for (ClusterProcess member : cluster.processes()) {
            if (cluster.isRunning(member.name())) {
                cluster.resume(member.name());
            }
            if (member.role() != Role.STORAGE) {
                cluster.skew(member.name(), Duration.ZERO);
            }
        }
        revive(dead());
        members().forEach(member -> cluster.awaitReady(member.name()));
        mayBeDead.clear();
    }

    private List<ClusterProcess> dead() {
        return members().stream()
                .filter(member -> !cluster.isRunning(member.name()))
                .toList();
    }

    @Override
    public void close() {
        Runtime.getRuntime().removeShutdownHook(closeOnExit);
        cluster.close();
        dismantle();
    }

    private void dismantle() {
        cluster.down();
        bucket.close();
        mounts.forEach(DataFolderFaults::unmount);
        DataFolderFaults.delete(cluster.dir());
    }
}
