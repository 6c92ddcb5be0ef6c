package dev.decant.lab.bench;

import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.LocalCluster;
import dev.decant.lab.load.Stats;
import dev.decant.lab.load.Traffic;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Takes processes away under traffic, and gives the seconds from their return until requests are served again. */
record Outages(LocalCluster cluster, Traffic traffic) {
    private static final Duration WINDOW = Duration.ofMillis(250);
    private static final Duration STEADY_FOR = Duration.ofSeconds(5);
    private static final Duration PATIENCE = Duration.ofMinutes(5);
    private static final double SLOWEST_P99_MILLIS = 1000;

    /** From when the first is started. */
    double restart(List<ClusterProcess> processes, Consumer<String> whileDead) {
        forEach(processes, cluster::kill);
        forEach(processes, whileDead);
        double seconds = untilServed(() -> forEach(processes, cluster::start));
        forEach(processes, cluster::awaitReady);
        return seconds;
    }

    double stall(List<ClusterProcess> processes, Duration length) {
        forEach(processes, cluster::pause);
        Testbed.sleep(length);
        return untilServed(() -> forEach(processes, cluster::resume));
    }

    /** Until the end of the last window in which a request failed, none was answered, or the p99 was over a second. */
    private double untilServed(Runnable comeBack) {
        long began = System.nanoTime();
        comeBack.run();
        long troubled = System.nanoTime();
        while (System.nanoTime() - troubled < STEADY_FOR.toNanos()) {
            Testbed.sleep(WINDOW);
            Stats window = traffic.sample();
            if (window.requests() == 0 || window.failed() > 0 || window.millisAt(99) > SLOWEST_P99_MILLIS) {
                troubled = System.nanoTime();
                if (troubled - began > PATIENCE.toNanos()) {
                    throw new IllegalStateException("requests are still not served: " + window);
                }
            }
        }
        return Report.round((troubled - began) / 1e9);
    }

    private static void forEach(List<ClusterProcess> processes, Consumer<String> action) {
        processes.stream().map(ClusterProcess::name).forEach(action);
    }
}
