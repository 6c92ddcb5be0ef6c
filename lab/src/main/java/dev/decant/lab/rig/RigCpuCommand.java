package dev.decant.lab.rig;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "cpu",
        showDefaultValues = true,
        description = "Note this machine's CPU time once a second, until stopped. It includes the kernel's network.")
final class RigCpuCommand implements Callable<Integer> {
    private static final double TICKS_PER_SECOND = 100;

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

    @Override
    public Integer call() throws IOException, InterruptedException {
        while (untilFile == null || !Files.exists(untilFile)) {
            Thread.sleep(1000 - System.currentTimeMillis() % 1000);
            long second = Math.round(System.currentTimeMillis() / 1e3);
            double busy = busySeconds(Files.readAllLines(Path.of("/proc/stat")).get(0));
            JsonLinesFile.append(out, new MachineCpu.Sample(second, storage, busy));
        }
        return 0;
    }

    /** User, nice, system and both kinds of interrupt: not idle, waiting for the disk, or stolen by the host. */
    static double busySeconds(String firstLineOfProcStat) {
        String[] ticks = firstLineOfProcStat.split(" +", -1);
        return IntStream.of(1, 2, 3, 6, 7)
                        .mapToLong(i -> Long.parseLong(ticks[i]))
                        .sum()
                / TICKS_PER_SECOND;
    }
}
