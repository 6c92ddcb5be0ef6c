package dev.decant.lab.bench;

import dev.decant.lab.load.Stats;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * What clients saw, and what the whole machine spent, in a period of time.
 *
 * @param cpuSeconds by kind of process
 */
record MeasuredPeriod(double seconds, Map<String, Double> cpuSeconds, long crossSiteBytes, Stats stats) {

    MeasuredPeriod plus(MeasuredPeriod next) {
        Map<String, Double> cpu = new TreeMap<>(cpuSeconds);
        next.cpuSeconds.forEach((kind, spent) -> cpu.merge(kind, spent, Double::sum));
        return new MeasuredPeriod(
                seconds + next.seconds, cpu, crossSiteBytes + next.crossSiteBytes, stats.plus(next.stats));
    }

    /** What was spent beyond what the traffic of a quiet window would have cost in the same time. */
    MeasuredPeriod beyond(MeasuredPeriod quiet) {
        double scale = seconds / quiet.seconds;
        Map<String, Double> cpu = new TreeMap<>(cpuSeconds);
        quiet.cpuSeconds.forEach((kind, spent) -> cpu.merge(kind, -spent * scale, Double::sum));
        return new MeasuredPeriod(seconds, cpu, crossSiteBytes - Math.round(quiet.crossSiteBytes * scale), stats);
    }

    double totalCpuSeconds() {
        return cpuSeconds.values().stream().mapToDouble(Double::doubleValue).sum();
    }

    /** Each kind's CPU seconds, multiplied by a factor. */
    String cpuByKind(double factor) {
        return cpuSeconds.entrySet().stream()
                .map(kind -> "%s %.1f".formatted(kind.getKey(), kind.getValue() * factor))
                .collect(Collectors.joining(", "));
    }

    @Override
    public String toString() {
        return "%.1f s, %.1f cores, p99 ms %.1f/%.1f%s"
                .formatted(
                        seconds,
                        totalCpuSeconds() / seconds,
                        stats.reads().millisAt(99),
                        stats.writes().millisAt(99),
                        stats.failed() == 0 ? "" : ", failed: " + stats.failures());
    }
}
