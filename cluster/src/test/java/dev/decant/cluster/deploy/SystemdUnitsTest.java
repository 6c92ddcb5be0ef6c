package dev.decant.cluster.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Asks systemd's own analyzer, which loads units without running them, how it would order a storage node's unit. */
class SystemdUnitsTest {
    private static final Path ANALYZER = Path.of("/usr/bin/systemd-analyze");
    private static final String UNIT = "decant-east-main-1.service";

    @Test
    void aNodeThatCannotVoteHoldsUpNoBootAndIsStillStoppedBeforeAShutdown(@TempDir Path dir) throws IOException {
        assumeTrue(Files.isExecutable(ANALYZER), "this machine lacks systemd-analyze");
        Path topology = Files.writeString(dir.resolve("topology.yaml"), """
                name: trial
                placements: {hot: main}
                catalogRing: main
                sites:
                  east: {rings: {main: [10.1.0.1]}, servers: {hosts: [10.1.0.1]}, movers: {hosts: [10.1.0.1]}}
                """);
        new DeploymentWriter(TopologyFile.read(topology), dir.resolve("out")).write();
        Path units = dir.resolve("out/hosts/10.1.0.1/systemd");
        Path enabled = Files.createDirectory(units.resolve("multi-user.target.wants"));
        Files.createSymbolicLink(enabled.resolve(UNIT), units.resolve(UNIT));

        ProcessBuilder verify = new ProcessBuilder(ANALYZER.toString(), "verify", UNIT, "multi-user.target")
                .redirectError(ProcessBuilder.Redirect.DISCARD);
        verify.environment().put("SYSTEMD_LOG_LEVEL", "debug");
        verify.environment().put("SYSTEMD_UNIT_PATH", units + ":");
        String dump = new String(verify.start().getInputStream().readAllBytes(), UTF_8);

        assertThat(dump.split("-> Unit "))
                .filteredOn(unit -> unit.startsWith(UNIT))
                .isNotEmpty()
                .allSatisfy(unit -> assertThat(unit)
                        .contains("WantedBy: multi-user.target", "After: basic.target", "Before: shutdown.target")
                        .doesNotContain("Before: multi-user.target"));
    }
}
