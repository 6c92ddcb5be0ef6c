package dev.decant.cli.verb;

import static java.util.stream.Collectors.joining;

import dev.decant.cassandra.CassandraDoctor;
import dev.decant.cassandra.DoctorFinding;
import dev.decant.cli.terminal.ExitCode;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "doctor",
        description = {
            "Name each setting of Cassandra that would break a promise.",
            "It examines the schema and this site's nodes, so run it in each site. It fails only if something breaks."
        },
        footer = "%nExample:%n  decant doctor --config config.json")
public final class DoctorVerb implements Callable<Integer> {
    private record Result(boolean healthy, List<DoctorFinding> findings) {}

    @Mixin
    private StorageOptions storage;

    @Override
    public Integer call() {
        List<DoctorFinding> findings = storage.ask(CassandraDoctor::examine);
        boolean healthy = findings.stream().noneMatch(found -> found.severity() == DoctorFinding.Severity.BREAKS);
        storage.terminal().show(new Result(healthy, findings), DoctorVerb::text);
        return (healthy ? ExitCode.OK : ExitCode.FAILED).code();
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
