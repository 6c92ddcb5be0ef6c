package dev.decant.suite;

import dev.decant.cluster.MachineResources;
import java.io.File;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** What Linux says that this machine has, and has free, within this process's affinity and its container's limits. */
final class Machine {
    private static final double WEIGHT_OF_A_LOOK = 0.25;
    private static final double BYTES_IN_A_GIB = 1 << 30;

    private final File disk = new File(System.getProperty("java.io.tmpdir"));
    private final BigInteger allowedCores;
    private final Resources whole;
    private long busyTicks;
    private long allTicks;
    private double busyShare;

    Machine(double mostMemoryGiB) throws IOException {
        MachineResources own = MachineResources.ofThisProcess();
        allowedCores = new BigInteger(field(proc("self/status"), "Cpus_allowed").replace(",", ""), 16);
        whole = new Resources(
                own.cores(),
                Math.min(mostMemoryGiB, own.memoryMiB() / 1024.0),
                disk.getUsableSpace() / BYTES_IN_A_GIB,
                Math.min(
                        Integer.parseInt(proc("sys/kernel/pid_max")),
                        Integer.parseInt(proc("sys/kernel/threads-max"))));
        busyShareSinceLastLook();
    }

    Resources whole() {
        return whole;
    }

    /** The cores are an average over the last few calls. */
    Resources free() throws IOException {
        busyShare += WEIGHT_OF_A_LOOK * (busyShareSinceLastLook() - busyShare);
        return new Resources(
                whole.cores() * (1 - busyShare),
                Long.parseLong(field(proc("meminfo"), "MemAvailable")) / Resources.KIB_IN_A_GIB,
                disk.getUsableSpace() / BYTES_IN_A_GIB,
                whole.threads() - Integer.parseInt(proc("loadavg").split("[ /]")[4]));
    }

    /** Work of a low priority, such as a campaign of seeds, counts as idle, since it gives way. */
    private double busyShareSinceLastLook() throws IOException {
        long busy = 0;
        long all = 0;
        for (String line : proc("stat").split("\n")) {
            String[] words = line.split(" ");
            if (words[0].matches("cpu\\d+") && allowedCores.testBit(Integer.parseInt(words[0].substring(3)))) {
                // These are user, nice, system, idle, iowait, irq, softirq and steal.
                long[] ticks =
                        Arrays.stream(words, 1, 9).mapToLong(Long::parseLong).toArray();
                long sum = Arrays.stream(ticks).sum();
                all += sum;
                busy += sum - ticks[1] - ticks[3] - ticks[4];
            }
        }
        double share = (double) (busy - busyTicks) / Math.max(1, all - allTicks);
        busyTicks = busy;
        allTicks = all;
        return share;
    }

    /** The first word after the name in a file such as /proc/meminfo, or "0". */
    static String field(String text, String name) {
        return text.lines()
                .filter(line -> line.startsWith(name + ":"))
                .map(line -> line.split("\\s+")[1])
                .findFirst()
                .orElse("0");
    }

    /** Through a buffer, since the files of /proc/sys answer only the first read. */
    private static String proc(String file) throws IOException {
        return String.join("\n", Files.readAllLines(Path.of("/proc", file)));
    }
}
