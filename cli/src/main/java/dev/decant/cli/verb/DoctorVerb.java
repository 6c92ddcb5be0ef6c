package dev.decant.cli.verb;

import static java.util.stream.Collectors.joining;

import dev.decant.cassandra.CassandraDoctor;
import dev.decant.cassandra.DoctorFinding;
import dev.decant.cli.terminal.ExitCode;
import dev.decant.server.OwnStoreConfig;
import dev.decant.server.StoreAdmin;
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
            "Name each setting of the storage nodes that would break a promise.",
            "It examines the schema and this site's nodes, so run it in each site. It fails only if something breaks."
        },
        footer = "%nExample:%n  decant doctor --config config.json")
public final class DoctorVerb implements Callable<Integer> {
    private record Result(boolean healthy, List<DoctorFinding> findings) {}

    @Mixin
    private StorageOptions storage;

    @Override
    public Integer call() {
        List<DoctorFinding> findings =
                storage.isOnCassandra() ? storage.ask(CassandraDoctor::examine) : storage.askStore(this::examine);
        boolean healthy = findings.stream().noneMatch(found -> found.severity() == DoctorFinding.Severity.BREAKS);
        storage.terminal().show(new Result(healthy, findings), DoctorVerb::text);
        return (healthy ? ExitCode.OK : ExitCode.FAILED).code();
    }

    /** No setting of Decant's own store breaks a promise. What can be wrong is how it is laid out, and who answers. */
    private List<DoctorFinding> examine(StoreAdmin admin) {
        List<DoctorFinding> findings = new ArrayList<>();
        OwnStoreConfig config = storage.store();
        if (config.cluster() == null) {
            findings.add(warning(
                    "this file",
                    "cluster",
                    "none",
                    "Set it to \"%s\", so that no process takes another cluster for its own"
                            .formatted(admin.cluster())));
        }
        if (config.credentials().tls() == null) {
            findings.add(warning(
                    "this file", "tls", "none", "Whoever can listen on the network can read and write every table"));
        }
        List<StoreAdmin.NodeState> nodes = admin.nodes();
        for (StoreAdmin.NodeState it : nodes) {
            if (!it.waitingFor().isEmpty()) {
                findings.add(warning(
                        it.node().name(),
                        "state",
                        it.answered() ? "catching-up" : "down",
                        "Waiting for " + it.waitingFor()));
            }
        }
        nodes.stream()
                .map(StoreAdmin.NodeState::node)
                .collect(Collectors.groupingBy(NodeRef::ring, TreeMap::new, Collectors.counting()))
                .forEach((ring, count) -> {
                    if (count < Group.FULL_SEATS) {
                        findings.add(warning(
                                "ring " + ring,
                                "nodes",
                                count.toString(),
                                "One failure stops it in this site. Give it three nodes"));
                    }
                });
        return findings;
    }

    private static DoctorFinding warning(String where, String setting, String value, String advice) {
        return new DoctorFinding(DoctorFinding.Severity.WARNS, where, setting, value, advice);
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
                + (result.healthy() ? "Nothing here breaks a promise." : "Do not trust this storage with data yet.");
    }
}
