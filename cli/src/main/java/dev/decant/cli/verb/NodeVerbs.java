package dev.decant.cli.verb;

import dev.decant.cli.terminal.Columns;
import dev.decant.cli.terminal.Units;
import dev.decant.client.StorageNode;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "node", description = "Look at the storage nodes.", footer = """

        Examples:
          decant node list --site eu-west""")
public final class NodeVerbs {
    @Command(aliases = "ls", description = "List the storage nodes of every site, as one site hears of them.")
    void list(@Mixin CommandSession session) {
        session.show(session.client().nodes().execute(), NodeVerbs::summary);
    }

    private static Columns summary(List<StorageNode> nodes) {
        var columns = Columns.headed(
                "NODE",
                "SITE",
                "RING",
                "STATE",
                "DISK USED",
                "DISK FREE",
                "REQUESTS/S",
                "HINTS",
                "COMPACTIONS",
                "BAD FILES");
        for (StorageNode node : nodes) {
            columns.row(
                    node.name(),
                    node.site(),
                    node.ring(),
                    node.state() + (node.stale() ? " (old news)" : ""),
                    Units.bytes(node.usedBytes()),
                    Units.bytes(node.freeBytes()),
                    node.requestsPerSecond(),
                    Units.bytes(node.hintBytes()),
                    node.pendingCompactions(),
                    node.filesSetAside());
        }
        return columns;
    }
}
