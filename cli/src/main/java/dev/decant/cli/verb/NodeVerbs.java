package dev.decant.cli.verb;

import dev.decant.cli.terminal.Columns;
import dev.decant.cli.terminal.ExitCode;
import dev.decant.cli.terminal.Units;
import dev.decant.client.Machines;
import dev.decant.client.StorageNode;
import dev.decant.server.StoreAdmin;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "node", description = "List, add, drain and remove storage nodes.", footer = """

        Examples:
          decant node list --site eu-west
          decant node add eu-west-hot-4 --in eu-west --ring hot --address 10.2.0.14:7000 --wait
          decant node drain eu-west-hot-1 --wait
          decant node remove eu-west-hot-1 --dry-run
          decant node give-up --config /etc/decant/eu-west-mover-1/config.json --dry-run""")
public final class NodeVerbs {
    @Command(aliases = "ls", description = "List the storage nodes of every site, as one site hears of them.")
    void list(@Mixin CommandSession session) {
        session.show(session.client().nodes().execute(), NodeVerbs::summary);
    }

    @Command(
            description = "Add an empty node, which then takes its share of the ring's replicas. It also ends a drain.")
    void add(
            @Parameters(paramLabel = "NODE") String name,
            @Option(names = "--in", required = true, paramLabel = "SITE", description = "The node's site.") String site,
            @Option(names = "--ring", required = true, paramLabel = "RING", description = "Its ring.") String ring,
            @Option(
                            names = "--address",
                            required = true,
                            paramLabel = "HOST:PORT",
                            description = "As in its configuration.")
                    String address,
            @Option(names = "--rack", paramLabel = "RACK", description = "Its rack (default: as in its configuration).")
                    String rack,
            @Mixin ProgressWatcher.IfAsked watch,
            @Mixin ChangeSession change) {
        new NodeChange(
                        "add",
                        List.of(name),
                        List.of("expected", "arriving"),
                        Optional.of("settled"),
                        (machines, node) -> machines.add(node, site, ring, address, rack))
                .run(change, watch);
    }

    @Command(description = "Move all replicas off these nodes, so that they can be switched off.")
    void drain(
            @Parameters(paramLabel = "NODE", arity = "1..*") List<String> names,
            @Mixin ProgressWatcher.IfAsked watch,
            @Mixin ChangeSession change) {
        new NodeChange("drain", names, List.of("draining"), Optional.of("drained"), Machines::drain)
                .run(
                        change,
                        watch,
                        (machines, name) -> machines.rehearseDrain(name, names.subList(0, names.indexOf(name))));
    }

    @Command(description = "Remove nodes that are drained or down, for good. Their replicas are rebuilt elsewhere.")
    void remove(
            @Parameters(paramLabel = "NODE", arity = "1..*") List<String> names,
            // Lets groups without a quorum vote again. Off, since it can lose writes. Turn it on once the machines are
            // gone for good.
            // Not measured; journal 1840.
            @Option(names = "--accept-loss", description = "Also if they may have the last copy of a write.")
                    boolean acceptLoss,
            @Mixin ProgressWatcher.IfAsked watch,
            @Mixin ChangeSession.Destructive change) {
        new NodeChange(
                        acceptLoss ? "remove for good, with any write that only they have," : "remove for good",
                        names,
                        List.of("removed"),
                        Optional.empty(),
                        (machines, node) -> machines.remove(node, acceptLoss))
                .run(change, watch);
    }

    @Command(
            name = "give-up",
            description = {
                "Remove all of a site's silent nodes that keep some group from voting. Read the runbook first.",
                "It is your word that they are off for good, and loses any write that only they have. It needs no server."
            })
    void giveUp(@Mixin StorageOptions storage, @Mixin GivingUp word) {
        word.run(storage);
    }

    @Command(
            name = "go-on",
            description = {
                "Have the nodes that are catching up do without other sites' silent ones. Read the runbook first.",
                "If disks of this site were restored, rolled back or emptied, it may then answer without some writes.",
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
                "NODE",
                "SITE",
                "RING",
                "RACK",
                "STATE",
                "REPLICAS",
                "DISK USED",
                "DISK FREE",
                "FULL IN",
                "REQUESTS/S",
                "COMPACTIONS",
                "SET ASIDE",
                "RELEASE");

        for (StorageNode node : nodes) {
            columns.row(
                    node.name(),
                    node.site(),
                    node.ring(),
                    node.rack(),
                    node.state(),
                    node.replicas(),
                    Units.bytes(node.usedBytes()),
                    Units.bytes(node.freeBytes()),
                    node.full()
                            ? "now"
                            : node.daysUntilFull() == null
                                    ? null
                                    : Units.seconds(node.daysUntilFull()
                                            * Duration.ofDays(1).toSeconds()),
                    node.requestsPerSecond(),
                    node.pendingCompactions(),
                    node.filesSetAside(),
                    node.release());
        }
        return columns;
    }
}
