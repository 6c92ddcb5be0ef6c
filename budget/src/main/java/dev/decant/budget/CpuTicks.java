package dev.decant.budget;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * The machine's own count of the cores that this process may use, whoever used them: much of a request's cost is the
 * kernel's. What the host stole is part of {@code idle}. All zero where there is no such count.
 */
record CpuTicks(int cores, long busy, long idle) {
    static CpuTicks now() {
        try {
            BigInteger allowed = Files.readAllLines(Path.of("/proc/self/status")).stream()
                    .filter(line -> line.startsWith("Cpus_allowed:"))
                    .map(line -> new BigInteger(line.split("\\s+", -1)[1].replace(",", ""), 16))
                    .findFirst()
                    .orElse(BigInteger.ZERO);
            return Files.readAllLines(Path.of("/proc/stat")).stream()
                    .filter(line -> line.startsWith("cpu") && !line.startsWith("cpu "))
                    .map(line -> line.split(" ", 10))
                    .filter(fields -> allowed.testBit(Integer.parseInt(fields[0].substring("cpu".length()))))
                    .map(CpuTicks::ofCore)
                    .reduce(new CpuTicks(0, 0, 0), CpuTicks::plus);
        } catch (IOException notLinux) {
            return new CpuTicks(0, 0, 0);
        }
    }

    /** The fields are the core's name, user, nice, system, idle, iowait, irq, softirq and steal. */
    private static CpuTicks ofCore(String[] fields) {
        long[] ticks = Arrays.stream(fields, 1, 9).mapToLong(Long::parseLong).toArray();
        long idle = ticks[3] + ticks[4] + ticks[7];
        return new CpuTicks(1, Arrays.stream(ticks).sum() - idle, idle);
    }

    private CpuTicks plus(CpuTicks other) {
        return new CpuTicks(cores + other.cores, busy + other.busy, idle + other.idle);
    }

    /** Without a count, the machine is taken to be half busy. */
    double busyShareSince(CpuTicks before) {
        long all = busy + idle - before.busy - before.idle;
        return all <= 0 ? 0.5 : (double) (busy - before.busy) / all;
    }
}
