package dev.decant.cli.verb;

import dev.decant.cli.terminal.Terminal;
import dev.decant.mover.nodes.DeadMachines;
import dev.decant.store.format.NodeRef;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options and the work of {@code decant node give-up}. */
final class GivingUp {
    @Option(
            names = "--spare",
            paramLabel = "HOST:PORT",
            description = "A running node of the catalog's ring that may take its replicas. The seeds may anyway.")
    private List<String> spares = new ArrayList<>();

    /** Shows what would be given up. Off, since nothing is done. Turn it on first. Not measured; journal 1840. */
    @Option(names = "--dry-run", description = "Say what would happen, and change nothing.")
    private boolean dryRun;

    /** Spares the question. Off, since that names the nodes. Turn it on in scripts. Not measured; journal 1840. */
    @Option(
            names = {"-y", "--yes"},
            description = "Do not ask for confirmation.")
    private boolean confirmed;

    private record Result(boolean dryRun, List<String> nodes) {}

    void run(StorageOptions storage) {
        Terminal terminal = storage.terminal();
        List<NodeRef> found = new ArrayList<>();
        List<NodeRef> givenUp = storage.askStore(
                spares,
                admin -> admin.giveUp(finding -> {
                    found.addAll(finding.nodes());
                    if (dryRun) {
                        terminal.note("Would " + actionOf(finding) + ".");
                    } else if (!confirmed) {
                        terminal.confirm(actionOf(finding));
                    }
                    return !dryRun;
                }));
        terminal.show(new Result(dryRun, namesOf(dryRun ? found : givenUp)), GivingUp::summary);
    }

    private static String summary(Result result) {
        if (result.nodes.isEmpty()) {
            return "No group waits for a silent node.";
        }
        return String.join("\n", result.nodes)
                + (result.dryRun
                        ? ""
                        : "\nThese are given up. Their groups vote again once their rings have nodes to spare.");
    }

    private static String actionOf(DeadMachines.Finding finding) {
        return ("give up %s for good, since %d groups%s wait for them. A write that only they have is missing until one of them is"
                        + " started again on its disk")
                .formatted(
                        String.join(", ", namesOf(finding.nodes())),
                        finding.groups(),
                        finding.isOfCatalog() ? " of the catalog" : "");
    }

    private static List<String> namesOf(List<NodeRef> nodes) {
        return nodes.stream().map(NodeRef::name).toList();
    }
}
