package dev.decant.cli.verb;

import static java.util.stream.Collectors.joining;

import dev.decant.cassandra.Schema;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "init",
        description = {
            "Make Decant's keyspaces and tables on running Cassandra rings.",
            "Run it in one site, with every node of every site up. It adds only what is missing."
        },
        footer = "%nExamples:%n  decant init --config config.json --dry-run%n  decant init --config config.json")
public final class InitVerb implements Runnable {
    private record Result(boolean dryRun, Map<String, List<String>> statements) {}

    @Option(names = "--dry-run", description = "Print the CQL, and change nothing.")
    private boolean dryRun;

    @Mixin
    private StorageOptions storage;

    @Override
    public void run() {
        Result result = storage.ask(config -> {
            Map<String, List<String>> statements = Schema.statements(config);
            if (!dryRun) {
                Schema.create(config);
            }
            return new Result(dryRun, statements);
        });
        storage.terminal().show(result, InitVerb::text);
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
