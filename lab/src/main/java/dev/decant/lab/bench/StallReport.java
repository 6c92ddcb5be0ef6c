package dev.decant.lab.bench;

import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.cluster.LocalCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Says what held up the loops and the disks' writers of nodes and servers. A request meets each cause about as often as its share of the time. */
final class StallReport {
    private static final int MOST_CAUSES = 6;
    private static final String SECONDS = "decant_stalls_seconds_sum";
    private static final String PAUSES = "decant_collector_pause_seconds_total";

    private final LocalCluster cluster;
    private final Map<Role, Map<String, Double>> before = new HashMap<>();
    private final long began = System.nanoTime();

    StallReport(LocalCluster cluster) {
        this.cluster = cluster;
        List.of(Role.STORAGE, Role.SERVER).forEach(role -> before.put(role, secondsByCause(role)));
    }

    /** In milliseconds of each second since this was made, for the mean process. */
    void print(String during, Report report) {
        double seconds = (System.nanoTime() - began) / 1e9;
        for (Role role : List.of(Role.STORAGE, Role.SERVER)) {
            Map<String, Double> grown = secondsByCause(role);
            before.getOrDefault(role, Map.of()).forEach((cause, then) -> grown.merge(cause, -then, Double::sum));
            double scale = 1000 / seconds / cluster.processes(role).size();
            report.result(
                    "stalls of a %s %s, ms a second: %s",
                    role == Role.STORAGE ? "node" : "server",
                    during,
                    grown.entrySet().stream()
                            .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
                            .limit(MOST_CAUSES)
                            .map(it -> "%s %.1f".formatted(it.getKey(), scale * it.getValue()))
                            .collect(Collectors.joining(", ")));
        }
    }

    private Map<String, Double> secondsByCause(Role role) {
        Map<String, Double> seconds = new HashMap<>();
        new ClusterMetrics(cluster, role).bySeries().forEach((series, value) -> {
            if (series.startsWith(SECONDS)) {
                seconds.merge(series.replaceFirst(".*cause=\"(.*?)\".*of=\"(.*?)\".*", "$2/$1"), value, Double::sum);
            } else if (series.startsWith(PAUSES)) {
                seconds.merge("collector", value, Double::sum);
            }
        });
        return seconds;
    }
}
