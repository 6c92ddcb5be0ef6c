package dev.decant.lab.bench;

import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.cluster.LocalCluster;
import dev.decant.cluster.layout.ServiceProcess;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Reads the metrics of all movers, or of all storage nodes, on a cluster without TLS. */
final class ClusterMetrics {
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final LocalCluster cluster;
    private final Role role;

    ClusterMetrics(LocalCluster cluster, Role role) {
        this.role = role;
        this.cluster = cluster;
    }

    /** Over all processes and labels. */
    long sum(String metric) {
        return (long) bySeries().entrySet().stream()
                .filter(series -> series.getKey().startsWith(metric))
                .mapToDouble(Map.Entry::getValue)
                .reduce(Double::sum)
                .orElseThrow(() -> new IllegalStateException("no process has " + metric));
    }

    /** Over all processes, by name and labels. */
    Map<String, Double> bySeries() {
        return cluster.processes(role).stream()
                .flatMap(process -> scrape(process).lines())
                .filter(line -> line.matches("[a-z].* [-0-9.E]+"))
                .collect(Collectors.toMap(
                        line -> line.substring(0, line.lastIndexOf(' ')),
                        line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)),
                        Double::sum));
    }

    private String scrape(ClusterProcess process) {
        URI url = URI.create(Objects.requireNonNullElse(
                        process.url(), "http://" + process.address() + ":" + ServiceProcess.Kind.MOVER.port(0))
                + "/metrics");
        HttpRequest request = HttpRequest.newBuilder(url)
                .header("Authorization", "Bearer " + cluster.token())
                .build();
        return http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .join()
                .body();
    }
}
