package dev.decant.suite;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * One process at one moment.
 *
 * @param cpuSeconds with those of the children that it has waited for
 * @param memoryGiB without mapped files, which the system can take back
 */
record ProcessSample(long pid, long parent, long session, double cpuSeconds, double memoryGiB, int threads) {
    private static final double TICKS_IN_A_SECOND = 100;

    static List<ProcessSample> ofAll() {
        return ProcessHandle.allProcesses().flatMap(each -> of(each.pid())).toList();
    }

    private static Stream<ProcessSample> of(long pid) {
        String stat = read(pid, "stat");
        if (stat.isEmpty()) {
            return Stream.empty();
        }
        String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ");
        long ticks =
                Stream.of(fields).skip(11).limit(4).mapToLong(Long::parseLong).sum();
        return Stream.of(new ProcessSample(
                pid,
                Long.parseLong(fields[1]),
                Long.parseLong(fields[3]),
                ticks / TICKS_IN_A_SECOND,
                Long.parseLong(Machine.field(read(pid, "status"), "RssAnon")) / Resources.KIB_IN_A_GIB,
                Integer.parseInt(fields[17])));
    }

    boolean hasInItsEnvironment(String setting) {
        return List.of(read(pid, "environ").split("\0")).contains(setting);
    }

    private static String read(long pid, String entry) {
        try {
            return Files.readString(Path.of("/proc", Long.toString(pid), entry), ISO_8859_1);
        } catch (IOException gone) {
            return "";
        }
    }
}
