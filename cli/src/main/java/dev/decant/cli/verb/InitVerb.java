package dev.decant.cli.verb;

import static java.util.stream.Collectors.joining;

import dev.decant.server.FoundingPlan;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "init",
        description = {
            "Make the catalog and the placements on running storage nodes.",
            "Run it in one site, with every node of every site up. It adds only what is missing."
        },
        footer = "%nExamples:%n  decant init --config config.json --dry-run%n  decant init --config config.json")
public final class InitVerb implements Runnable {
    private record Founded(String cluster) {}

    /**
     * Lets the plan be reviewed. Off, since nothing is created. Turn it on before a first start. Not measured;
     * no journal entry.
     */
    @Option(names = "--dry-run", description = "Print what would be made, and change nothing.")
    private boolean dryRun;

    @Mixin
    private StorageOptions storage;

    @Override
    public void run() {
        if (dryRun) {
            storage.terminal().show(storage.plan(), InitVerb::describe);
        } else {
            FoundingPlan plan = storage.plan();
            storage.terminal()
                    .show(new Founded(storage.askStore(admin -> admin.found(storage.sites(), plan))), this::nextStep);
        }
    }

    private static String describe(FoundingPlan plan) {
        return "%,d nodes, with the catalog on ring %s".formatted(plan.nodes().size(), plan.catalogRing())
                + plan.placements().stream()
                        .map(it -> "%n  placement %s on ring %s, with the %s profile"
                                .formatted(it.name(), it.ring(), it.placement().profile()))
                        .collect(joining());
    }

    private String nextStep(Founded founded) {
        return "Cluster %s is ready.".formatted(founded.cluster())
                + (storage.store().cluster() != null
                        ? ""
                        : " Add this line to the topology, render again, and copy the files:%n  cluster: \"%s\""
                                .formatted(founded.cluster()));
    }
}
