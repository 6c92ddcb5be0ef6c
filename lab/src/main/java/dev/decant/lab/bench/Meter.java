package dev.decant.lab.bench;

import dev.decant.cluster.LocalCluster;
import dev.decant.cluster.Member;
import dev.decant.lab.load.Stats;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Cuts time into windows with no gap between them, so that no failed request goes uncounted. */
final class Meter {
    private final LocalCluster cluster;
    private final Supplier<Stats> laps;
    private long nanos;
    private Map<String, Double> cpuSeconds = Map.of();
    private long crossSiteBytes;
    private long failedRequests;

    Meter(LocalCluster cluster, Supplier<Stats> laps) {
        this.cluster = cluster;
        this.laps = laps;
        lap();
    }

    /** The window since the last lap. */
    Window lap() {
        Stats stats = laps.get();
        long now = System.nanoTime();
        Map<String, Double> cpu = cpuSoFar();
        long bytes = cluster.crossSiteBytes();

        Map<String, Double> spent = new TreeMap<>(cpu);
        cpuSeconds.forEach((kind, before) -> spent.merge(kind, -before, Double::sum));
        Window window = new Window((now - nanos) / 1e9, spent, bytes - crossSiteBytes, stats);
        nanos = now;
        cpuSeconds = cpu;
        crossSiteBytes = bytes;
        failedRequests += stats.failed();
        return window;
    }

    /** The window in which this work was done. */
    Window during(Runnable work) {
        lap();
        work.run();
        return lap();
    }

    long failedRequests() {
        return failedRequests;
    }

    /** This process counts too: it holds the clients, and runs the reference copies. */
    private Map<String, Double> cpuSoFar() {
        Map<String, Double> cpu = new TreeMap<>();
        for (Member member : cluster.processes()) {
            cpu.merge(
                    member.role().name().toLowerCase(Locale.ROOT),
                    seconds(cluster.cpuTime(member.name())),
                    Double::sum);
        }
        cpu.put("link", seconds(cluster.linkCpuTime()));
        cpu.put(
                "clients",
                seconds(ProcessHandle.current().info().totalCpuDuration().orElseThrow()));
        return cpu;
    }

    private static double seconds(Duration duration) {
        return duration.toNanos() / 1e9;
    }
}
