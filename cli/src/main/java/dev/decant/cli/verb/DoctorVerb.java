package dev.decant.cli.verb;

import static java.util.stream.Collectors.joining;

import dev.decant.cli.terminal.ExitCode;
import dev.decant.protocol.port.Unavailable;
import dev.decant.server.StoreAdmin;
import dev.decant.server.StoreConfig;
import dev.decant.store.format.Group;
import dev.decant.store.format.NodeRef;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "doctor",
        description = {
            "Name what is unsafe in this configuration, and each storage node that is not ready.",
            "It examines this site's nodes, so run it in each site. It fails if a setting breaks a promise, or the catalog is down."
        },
        footer = "%nExample:%n  decant doctor --config config.json")
public final class DoctorVerb implements Callable<Integer> {
    private enum Severity {
        WARNS,
        BREAKS
    }

    private record Finding(Severity severity, String where, String setting, String value, String advice) {}

    private record Result(boolean healthy, List<Finding> findings) {}

    @Mixin
    private StorageOptions storage;

    @Override
    public Integer call() {
        List<Finding> findings = storage.askStore(this::examine);
        boolean healthy = findings.stream().noneMatch(found -> found.severity() == Severity.BREAKS);
        storage.terminal().show(new Result(healthy, findings), DoctorVerb::text);
        return (healthy ? ExitCode.OK : ExitCode.FAILED).code();
    }

    private List<Finding> examine(StoreAdmin admin) {
        List<Finding> findings = new ArrayList<>();
        StoreConfig config = storage.store();
        if (config.cluster() == null) {
            findings.add(new Finding(
                    Severity.WARNS,
                    "this file",
                    "cluster",
                    "none",
                    "Set it to \"%s\", so that no process takes another cluster for its own"
                            .formatted(admin.cluster())));
        }
        if (config.credentials().tls() == null) {
            findings.add(new Finding(
                    Severity.WARNS,
                    "this file",
                    "tls",
                    "none",
                    "Whoever can listen on the network can read and write every table"));
        }
        try {
            List<StoreAdmin.NodeState> nodes = admin.nodes();
            findUnready(nodes, findings);
            findSmallRings(nodes, findings);
        } catch (Unavailable noQuorum) {
            findings.add(new Finding(
                    Severity.BREAKS,
                    "the catalog",
                    "quorum",
                    "none",
                    "This site serves nothing, and only the catalog's own nodes are known"));
            findUnready(admin.nodesOfCatalog(), findings);
        }
        return findings;
    }

    private static void findUnready(List<StoreAdmin.NodeState> nodes, List<Finding> findings) {
        for (StoreAdmin.NodeState it : nodes) {
            if (!it.waitingFor().isEmpty()) {
                findings.add(new Finding(
                        Severity.WARNS,
                        it.node().name(),
                        "state",
                        it.answered() ? "catching-up" : "down",
                        "Waiting for " + it.waitingFor()));
            }
        }
    }

    private static void findSmallRings(List<StoreAdmin.NodeState> nodes, List<Finding> findings) {
        nodes.stream()
                .map(StoreAdmin.NodeState::node)
                .collect(Collectors.groupingBy(NodeRef::ring, TreeMap::new, Collectors.counting()))
                .forEach((ring, count) -> {
                    if (count < Group.FULL_SEATS) {
                        findings.add(
                                new Finding(
                                        Severity.BREAKS,
                                        "ring " + ring,
                                        "nodes",
                                        count.toString(),
                                        "One failure stops it in this site, and one lost disk can lose a write. Give it three nodes"));
                    }
                });
    }

    private static String text(Result result) {
        return result.findings().stream()
                        .map(found -> "%-6s  %s = %s  (%s)%n        %s.%n"
                                .formatted(
                                        found.severity(),
                                        found.setting(),
                                        found.value(),
                                        found.where(),
                                        found.advice()))
                        .collect(joining())
                + (result.healthy() ? "No setting here breaks a promise." : "Not every promise holds here.");
    }
}
