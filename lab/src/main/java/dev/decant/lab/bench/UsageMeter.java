package dev.decant.lab.bench;

import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.LocalCluster;
import dev.decant.lab.load.Stats;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Cuts time into windows with no gap between them, so that no failed request goes uncounted. */
final class UsageMeter {
    private final LocalCluster cluster;
    private final Supplier<Stats> samples;
    private long nanos;
    private Map<String, Double> cpuSeconds = Map.of();
    private long crossSiteBytes;
    private long failedRequests;

    UsageMeter(LocalCluster cluster, Supplier<Stats> samples) {
        this.cluster = cluster;
        this.samples = samples;
        sample();
    }

    /** The window since the last sample. */
    MeasuredPeriod sample() {
        Stats stats = samples.get();
        long now = System.nanoTime();
        Map<String, Double> cpu = cpuSoFar(cluster);
        long bytes = cluster.crossSiteBytes();

        Map<String, Double> spent = new TreeMap<>(cpu);
        cpuSeconds.forEach((kind, before) -> spent.merge(kind, -before, Double::sum));
        MeasuredPeriod window = new MeasuredPeriod((now - nanos) / 1e9, spent, bytes - crossSiteBytes, stats);
        nanos = now;
        cpuSeconds = cpu;
        crossSiteBytes = bytes;
        failedRequests += stats.failed();
        return window;
    }

    /** The window in which this work was done. */
    MeasuredPeriod during(Runnable work) {
        sample();
        work.run();
        return sample();
    }

    long failedRequests() {
        return failedRequests;
    }

    /** This process counts too: it holds the clients, and runs the reference copies. */
    static Map<String, Double> cpuSoFar(LocalCluster cluster) {
        Map<String, Double> cpu = new TreeMap<>();
        for (ClusterProcess member : cluster.processes()) {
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
