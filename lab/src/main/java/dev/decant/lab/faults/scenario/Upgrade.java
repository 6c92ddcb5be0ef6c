package dev.decant.lab.faults.scenario;

import dev.decant.cluster.LocalCluster;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.load.Stats;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;

/** {@code decant upgrade} takes a cluster of the last release on Cassandra to this one. Its tables have moved before, and move again after. */
public final class Upgrade {
    private Upgrade() {}

    public static void run(ScenarioRun run) {
        LocalCluster cluster = run.cluster();
        run.expect(cluster.processes().stream().noneMatch(cluster::isUpgraded), "it began on this release");
        run.rest();
        new PatchesThroughAnUpgrade().around(run, () -> {
            run.sample();
            upgrade(run);
        });
        run.expect(
                cluster.processes().stream().allMatch(cluster::isUpgraded), "a process of the earlier release is left");
        int promoted = run.operators().promoted();
        run.resume();
        run.await("a move after the upgrade", () -> run.operators().promoted() > promoted);
        Stats stats = run.sample();
        run.note("during the upgrade: " + stats);
        run.expect(stats.requests() > 0 && stats.failed() == 0, "requests failed: " + stats);
    }

    /** As a process of its own, since the lab lies below the command. */
    private static void upgrade(ScenarioRun run) {
        try {
            Process command = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-cp",
                            System.getProperty("java.class.path"),
                            "dev.decant.cli.Decant",
                            "upgrade",
                            "--dir=" + run.cluster().dir(),
                            "--timeout=" + run.limit(Duration.ofMinutes(4)).toSeconds() + "s")
                    .redirectErrorStream(true)
                    .start();
            command.inputReader().lines().forEach(run::note);
            if (command.onExit().join().exitValue() != 0) {
                throw new IllegalStateException("decant upgrade ended with " + command.exitValue());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
