package dev.decant.lab.faults.scenario;

import dev.decant.client.DecantClient;
import dev.decant.client.StorageNode;
import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.layout.Ring;
import dev.decant.lab.faults.ProcessLogs;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.load.Stats;
import java.io.File;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** The storage nodes of one site of a scenario, as its operator handles them. */
final class SiteMachines {
    static final String RING = "hot";

    private final ScenarioRun run;
    private final String site;
    private final DecantClient client;
    private final List<ProcessLogs> logsOfNew = new ArrayList<>();

    SiteMachines(ScenarioRun run, String site) {
        this.run = run;
        this.site = site;
        this.client = run.cluster().client(site);
    }

    List<ClusterProcess> nodes() {
        return run.faultCluster().nodes(site, RING);
    }

    DecantClient client() {
        return client;
    }

    /** In that one's rack. It is not added yet. */
    ClusterProcess startBeside(ClusterProcess old) {
        ClusterProcess node =
                run.cluster().process(run.cluster().startNode(site, RING, Optional.ofNullable(old.rack())));
        logsOfNew.add(new ProcessLogs(run.cluster(), List.of(node)));
        return node;
    }

    void add(ClusterProcess node) {
        client.machines()
                .add(node.name(), site, RING, node.address() + ":" + Ring.INTERNODE_PORT, node.rack())
                .execute();
    }

    void drain(ClusterProcess node) {
        client.machines().drain(node.name()).execute();
    }

    void await(ClusterProcess node, String stage) {
        run.await(
                node.name() + " to be " + stage,
                () -> shown(node).filter(it -> it.stage().equals(stage)).isPresent());
    }

    void removeOnceDrained(ClusterProcess node) {
        run.await(
                node.name() + " to be drained",
                () -> shown(node).filter(it -> it.state().equals("drained")).isPresent());
        if (!isEmpty(node)) {
            throw new IllegalStateException(node.name() + " shows as drained, and still has a replica's folder");
        }
        client.machines().remove(node.name(), false).execute();
        run.faultCluster().switchOff(node);
    }

    Optional<StorageNode> shown(ClusterProcess node) {
        return client.nodes().execute().stream()
                .filter(it -> it.name().equals(node.name()))
                .findFirst();
    }

    /** Each as {@code GROUP on NODE}. */
    Set<String> replicas() {
        return client.machines().groups().stream()
                .flatMap(group -> group.replicas().stream()
                        .filter(it -> it.site().equals(site))
                        .map(it -> group.id() + " on " + it.node()))
                .collect(Collectors.toSet());
    }

    /** Until every group has three replicas that vote, on three racks. */
    void awaitWhole() {
        run.await(
                "every group to vote on three racks",
                () -> client.machines().groups().stream()
                        .map(group -> group.replicas().stream()
                                .filter(it -> it.site().equals(site))
                                .toList())
                        .filter(here -> !here.isEmpty())
                        .allMatch(here -> here.size() == 3
                                && here.stream()
                                                .filter(it -> it.state().equals("voting"))
                                                .map(it -> run.cluster()
                                                        .process(it.node())
                                                        .rack())
                                                .distinct()
                                                .count()
                                        == 3));
        logsOfNew.forEach(logs -> logs.events("invariant-broken").forEach(line -> run.expect(false, line)));
    }

    static boolean isEmpty(ClusterProcess node) {
        String[] folders = new File(node.dataDir(), "replicas").list();
        return folders == null || folders.length == 0;
    }

    /** Also in the short form. */
    static void expectNoFailure(ScenarioRun run, String when) {
        Stats stats = run.sample();
        run.note(when + ": " + stats);
        run.expect(stats.requests() > 0 && stats.failed() == 0, "requests failed " + when + ": " + stats);
    }
}
