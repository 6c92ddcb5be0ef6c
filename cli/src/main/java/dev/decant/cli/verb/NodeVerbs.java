package dev.decant.cli.verb;

import dev.decant.cli.terminal.Columns;
import dev.decant.cli.terminal.ExitCode;
import dev.decant.cli.terminal.Units;
import dev.decant.client.StorageNode;
import dev.decant.server.StoreAdmin;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "node", description = "Look at the storage nodes, or let them go on.", footer = """

        Examples:
          decant node list --site eu-west""")
public final class NodeVerbs {
    @Command(aliases = "ls", description = "List the storage nodes of every site, as one site hears of them.")
    void list(@Mixin CommandSession session) {
        session.show(session.client().nodes().execute(), NodeVerbs::summary);
    }

    @Command(
            name = "go-on",
            description = {
                "Have the nodes that are catching up do without other sites' silent ones. Read the runbook first.",
                "It is your word that no disk of this site was restored, rolled back or emptied.",
                "A server's or mover's configuration tells its whole site, and a node's only that node."
            })
    int goOn(@Mixin StorageOptions storage) {
        List<StoreAdmin.NodeState> told = storage.askStore(
                admin -> storage.node().map(it -> admin.goOn(it.node())).orElseGet(admin::goOn));
        storage.terminal()
                .show(
                        told,
                        all -> all.stream()
                                .map(it ->
                                        it.answered() ? it.node().name() + " goes on" : "not told: " + it.waitingFor())
                                .collect(Collectors.joining("\n")));
        return (told.stream().allMatch(StoreAdmin.NodeState::answered) ? ExitCode.OK : ExitCode.UNREACHABLE).code();
    }

    private static Columns summary(List<StorageNode> nodes) {
        var columns = Columns.headed(
                "NODE", "SITE", "RING", "STATE", "DISK USED", "DISK FREE", "REQUESTS/S", "COMPACTIONS", "SET ASIDE");

        for (StorageNode node : nodes) {
            columns.row(
                    node.name(),
                    node.site(),
                    node.ring(),
                    node.state(),
                    Units.bytes(node.usedBytes()),
                    Units.bytes(node.freeBytes()),
                    node.requestsPerSecond(),
                    node.pendingCompactions(),
                    node.filesSetAside());
        }
        return columns;
    }
}
