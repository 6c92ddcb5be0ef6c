package dev.decant.cli.verb;

import static java.util.stream.Collectors.joining;

import dev.decant.cassandra.PlacementConfig;
import dev.decant.cassandra.PlacementConfig.Profile;
import dev.decant.cassandra.Schema;
import dev.decant.cassandra.StoreConfig;
import dev.decant.mover.config.Placement;
import dev.decant.mover.config.PlacementRegistry;
import dev.decant.mover.repair.RepairWatermark;
import dev.decant.server.FoundingPlan;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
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

    private record Result(boolean dryRun, Map<String, List<String>> statements) {}

    /**
     * Lets the schema be reviewed. Off, since nothing is created. Turn it on for a ring that others run. Not measured;
     * no journal entry.
     */
    @Option(names = "--dry-run", description = "Print what would be made, and change nothing.")
    private boolean dryRun;

    @Mixin
    private StorageOptions storage;

    @Override
    public void run() {
        if (storage.isOnCassandra()) {
            makeSchema();
        } else if (dryRun) {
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
                                .formatted(it.name(), it.ring(), it.cold() ? "cold" : "hot"))
                        .collect(joining());
    }

    private String nextStep(Founded founded) {
        return "Cluster %s is ready.".formatted(founded.cluster())
                + (storage.store().cluster() != null
                        ? ""
                        : " Add this line to the topology, render again, and copy the files:%n  cluster: \"%s\""
                                .formatted(founded.cluster()));
    }

    private void makeSchema() {
        Result result = storage.ask(config -> {
            List<Placement> recorded = recordedPlacements(config);
            Set<String> known = Schema.sitesOfCatalog(config);
            // Decant's own nodes know their whole ring from the start. A stock one knows only those that have joined.
            Function<String, Collection<String>> sites =
                    ring -> known.isEmpty() && config.ring(ring).bulk() == null ? storage.sites() : known;
            Map<String, List<String>> statements = new TreeMap<>();
            for (String ring : config.rings().keySet()) {
                statements.put(ring, Schema.statements(with(recorded, config, ring), ring, sites.apply(ring)));
            }
            if (!dryRun) {
                statements
                        .keySet()
                        .forEach(ring -> Schema.create(with(recorded, config, ring), ring, sites.apply(ring)));
            }
            return new Result(dryRun, statements);
        });
        storage.terminal().show(result, InitVerb::text);
    }

    /** Those that were added, and those that no file names any more. A closed one may still hold tables. */
    private static List<Placement> recordedPlacements(StoreConfig config) {
        return Stream.concat(
                        Schema.readCatalog(config, PlacementRegistry.PARTITION).stream()
                                .map(row -> Placement.of(row.key(), row.value())),
                        RepairWatermark.placementsIn(Schema.readCatalog(config, RepairWatermark.PARTITION))
                                .map(Placement::unrecorded))
                .toList();
    }

    /** For one ring, as placements on two rings may share a short name. */
    private static StoreConfig with(List<Placement> recorded, StoreConfig config, String ring) {
        Map<String, PlacementConfig> placements = new TreeMap<>(config.placements());
        placements.values().removeIf(it -> !it.ring().equals(ring));
        recorded.stream()
                .filter(it -> it.ring().equals(ring))
                .forEach(it -> placements.putIfAbsent(
                        it.shortName(), new PlacementConfig(ring, it.cold() ? Profile.COLD : Profile.HOT)));
        return config.withPlacements(placements);
    }

    private static String text(Result result) {
        if (!result.dryRun()) {
            return "The schema is on every node of: "
                    + String.join(", ", result.statements().keySet()) + ". Now run decant doctor in each site.";
        }
        return result.statements().entrySet().stream()
                .map(ring -> "-- ring " + ring.getKey() + "\n" + String.join(";\n", ring.getValue()) + ";")
                .collect(joining("\n\n"));
    }
}
