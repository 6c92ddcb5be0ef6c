package dev.decant.cluster;

import static java.util.Objects.requireNonNull;

import dev.decant.cluster.faults.WanProxy;
import dev.decant.cluster.layout.Ring;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Starts the processes of a cluster whose files are written, and tells when one is ready. */
final class ClusterStarter {
    /** Generous, as the default cluster is 41 JVMs and may have two cores. A process that dies is noticed at once. */
    private static final Duration PATIENCE = Duration.ofMinutes(10);

    private static final long POLL_MILLIS = 50;

    private final ClusterFolder folder;
    private volatile ReadinessProbe probe;
    private boolean abandoned;

    ClusterStarter(ClusterFolder folder) {
        this.folder = folder;
        readAuthorities();
    }

    /** Again after they have changed, or a process with a new certificate would never seem ready. */
    void readAuthorities() {
        probe = new ReadinessProbe(ClusterFile.read(folder.clusterFile()).tls());
    }

    /** The very first start. {@code init} runs once the storage nodes take calls. */
    void found(Runnable init, Consumer<String> progress) {
        Map<Boolean, List<ClusterProcess>> members = ClusterFile.read(folder.clusterFile()).processes().stream()
                .collect(Collectors.partitioningBy(member -> member.role() == ClusterProcess.Role.STORAGE));
        List<ClusterProcess> nodes = requireNonNull(members.get(true));
        List<ClusterProcess> services = requireNonNull(members.get(false));

        progress.accept("starting " + nodes.size() + " storage nodes");
        launchLink(nodes.get(nodes.size() - 1));

        nodes.forEach(node -> launch(node.name()));
        awaitAll(nodes, node -> ReadinessProbe.listens(node.address(), Ring.INTERNODE_PORT));
        progress.accept("making the catalog and the groups");
        init.run();
        awaitAll(nodes, this::isReady);
        progress.accept("starting " + services.size() + " API servers and movers");
        services.forEach(member -> launch(member.name()));
        awaitAll(services, this::isReady);
    }

    private void awaitAll(List<ClusterProcess> members, Predicate<ClusterProcess> done) {
        members.forEach(member -> await(member.name(), () -> done.test(member), this::checkNoneDied));
    }

    private void launchLink(ClusterProcess lastNode) {
        launchAndList(file -> file.withLinkPid(
                ChildProcess.launch(folder, LocalClusterFiles.LINK).pid()));
        ChildProcess link = new ChildProcess(
                folder,
                LocalClusterFiles.LINK,
                ClusterFile.read(folder.clusterFile()).linkPid());
        await(link.name(), () -> ReadinessProbe.listens(lastNode.address(), WanProxy.PORT), () -> checkAlive(link));
    }

    void launch(String name) {
        launchAndList(file -> {
            ChildProcess last =
                    new ChildProcess(folder, name, file.process(name).pid());
            if (last.isRunning()) {
                throw new ClusterException(name + " is still running, as pid " + last.pid());
            }
            awaitGone(last);
            return file.withPid(name, ChildProcess.launch(folder, name).pid());
        });
    }

    /** Launches under the file's lock, so that two commands cannot both start one process. */
    private synchronized void launchAndList(UnaryOperator<ClusterFile> launch) {
        if (abandoned) {
            throw new ClusterException("the cluster is going down");
        }
        ClusterFile.update(folder.clusterFile(), launch);
    }

    /** From now on this launches nothing, so the file lists all there is to end, even after a Ctrl-C during a start. */
    synchronized void abandon() {
        abandoned = true;
    }

    void awaitReady(ClusterProcess member) {
        await(
                member.name(),
                () -> isReady(member),
                () -> checkAlive(new ChildProcess(folder, member.name(), member.pid())));
    }

    /** Until every site can call a storage node. */
    void awaitCalls(ClusterProcess node) {
        await(
                node.name(),
                () -> ReadinessProbe.listens(node.address(), Ring.INTERNODE_PORT)
                        && ReadinessProbe.listens(node.address(), WanProxy.PORT),
                () -> checkAlive(new ChildProcess(folder, node.name(), node.pid())));
    }

    /** Like {@link #awaitReady}, but it is no failure if that takes longer. */
    void awaitReadyFor(Duration atMost, ClusterProcess member) {
        long deadline = System.nanoTime() + atMost.toNanos();
        ChildProcess child = new ChildProcess(folder, member.name(), member.pid());
        await(member.name(), () -> isReady(member) || System.nanoTime() - deadline > 0, () -> checkAlive(child));
    }

    /** Sends the signal until it works, as a process that is just starting cannot yet be recognized. */
    void kill(ChildProcess child) {
        await("the end of " + child.name(), child::isGone, child::kill);
    }

    void awaitGone(ChildProcess child) {
        await("the end of " + child.name(), child::isGone, () -> {});
    }

    private void checkNoneDied() {
        ClusterFile.read(folder.clusterFile()).processes().stream()
                .filter(member -> member.pid() != 0)
                .forEach(member -> checkAlive(new ChildProcess(folder, member.name(), member.pid())));
    }

    private static void checkAlive(ChildProcess child) {
        if (child.isGone()) {
            throw new ClusterException(child.name() + " died while starting; " + child.lastWords());
        }
    }

    boolean isReady(ClusterProcess member) {
        return probe.isReady(member);
    }

    private void await(String what, BooleanSupplier done, Runnable check) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        for (int polls = 0; !done.getAsBoolean(); polls++) {
            if (polls % 10 == 0) {
                check.run();
            }
            if (System.nanoTime() - deadline > 0) {
                throw new ClusterException("gave up waiting for %s after %d minutes; the logs are in %s"
                        .formatted(what, PATIENCE.toMinutes(), folder.root()));
            }
            try {
                Thread.sleep(POLL_MILLIS);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new ClusterException("interrupted while waiting for " + what);
            }
        }
    }
}
