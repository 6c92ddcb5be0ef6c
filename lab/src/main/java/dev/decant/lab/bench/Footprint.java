package dev.decant.lab.bench;

import dev.decant.cluster.ClusterProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** What one process of a kind takes of its machine, on average, as Linux counts it. */
record Footprint(int processes, double cores, double megabytes, double threads, double sockets, double openFiles) {
    /** The cores are those of this time, and the rest is as of its end. */
    static Map<String, Footprint> over(Duration time, Map<String, List<ClusterProcess>> kinds) {
        Map<String, Double> before = new TreeMap<>();
        long began = System.nanoTime();
        kinds.forEach((kind, all) -> before.put(kind, mean(all, Footprint::cpuNanos)));
        Testbed.sleep(time);
        Map<String, Double> cores = new TreeMap<>();
        long nanos = System.nanoTime() - began;
        kinds.forEach((kind, all) ->
                cores.put(kind, (mean(all, Footprint::cpuNanos) - before.getOrDefault(kind, 0.0)) / nanos));
        Map<String, Footprint> byKind = new TreeMap<>();
        kinds.forEach((kind, all) -> byKind.put(
                kind,
                new Footprint(
                        all.size(),
                        Report.round(cores.getOrDefault(kind, 0.0)),
                        Report.round(mean(all, it -> status(it, "VmRSS") * 1024 / 1e6)),
                        Report.round(mean(all, it -> status(it, "Threads"))),
                        Report.round(mean(all, it -> descriptors(it, "socket:"))),
                        Report.round(mean(all, it -> descriptors(it, "/"))))));
        return byKind;
    }

    private static double mean(List<ClusterProcess> all, ToDoubleFunction<ClusterProcess> figure) {
        return all.stream().mapToDouble(figure).average().orElse(0);
    }

    private static double cpuNanos(ClusterProcess process) {
        return ProcessHandle.of(process.pid())
                .flatMap(it -> it.info().totalCpuDuration())
                .map(it -> (double) it.toNanos())
                .orElseThrow(() -> new IllegalStateException(process.name() + " has died"));
    }

    private static double status(ClusterProcess process, String field) {
        try (Stream<String> lines = Files.lines(proc(process, "status"))) {
            return lines.filter(line -> line.startsWith(field + ":"))
                    .mapToDouble(line -> Double.parseDouble(line.replaceAll("\\D", "")))
                    .sum();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static int descriptors(ClusterProcess process, String prefix) {
        try (Stream<Path> open = Files.list(proc(process, "fd"))) {
            return (int) open.filter(it -> target(it).startsWith(prefix)).count();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String target(Path descriptor) {
        try {
            return Files.readSymbolicLink(descriptor).toString();
        } catch (IOException closed) {
            return "";
        }
    }

    private static Path proc(ClusterProcess process, String entry) {
        return Path.of("/proc", Long.toString(process.pid()), entry);
    }

    @Override
    public String toString() {
        return "%d, each with %.3f cores, %.0f MB, %.0f threads, %.0f sockets and %.0f open files"
                .formatted(processes, cores, megabytes, threads, sockets, openFiles);
    }
}
