package dev.decant.lab.rig;

import dev.decant.lab.load.TargetServers;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "cpu",
        showDefaultValues = true,
        description = "Note this machine's CPU time once a second, until stopped. It includes the kernel's network.")
final class RigCpuCommand implements Callable<Integer> {
    /**
     * Counts this machine's CPU as storage's. Off, since other machines would spoil that figure. Turn it on where a
     * node runs. No gain to measure; journal 0410.
     */
    @Option(names = "--storage", description = "This machine runs a storage node.")
    private boolean storage;

    @Option(names = "--out", description = "The file to add to.")
    private Path out = Path.of("cpu.jsonl");

    @Option(names = "--until-file", description = "End once this file exists.")
    private @Nullable Path untilFile;

    @Option(names = "--use", description = "Also add to this file all that `decant lab rig time` needs.")
    private @Nullable Path use;

    @Option(names = "--pids", description = "For --use: a folder with a file NAME.pid for each process to watch.")
    private Path pids = Path.of(".");

    @Option(
            names = "--metrics",
            description = "For --use: the URL of the metrics of this machine's storage node or mover.")
    private @Nullable URI metrics;

    @Option(names = "--cluster", description = "For a mover's metrics: a cluster.json, whose token they need.")
    private @Nullable Path cluster;

    @Override
    public Integer call() throws IOException, InterruptedException {
        UseProbe probe = new UseProbe(
                pids,
                metrics,
                cluster == null
                        ? Optional.empty()
                        : Optional.of(TargetServers.read(cluster).token()));
        while (untilFile == null || !Files.exists(untilFile)) {
            Thread.sleep(1000 - System.currentTimeMillis() % 1000);
            long second = Math.round(System.currentTimeMillis() / 1e3);
            double busy = busySeconds(Files.readAllLines(Path.of("/proc/stat")).get(0));
            JsonLinesFile.append(out, new MachineCpu.Sample(second, storage, busy));
            if (use != null) {
                JsonLinesFile.append(use, new MachineUse.Sample(second, probe.read()));
            }
        }
        return 0;
    }

    /** User, nice, system and both kinds of interrupt: not idle, waiting for the disk, or stolen by the host. */
    static double busySeconds(String firstLineOfProcStat) {
        Map<String, Double> cores = UseProbe.cores(firstLineOfProcStat);
        return cores.getOrDefault(UseProbe.COMPUTING, 0.0) + cores.getOrDefault(UseProbe.PACKETS, 0.0);
    }
}
