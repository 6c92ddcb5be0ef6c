package dev.decant.lab.bench;

import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.cluster.LocalCluster;
import dev.decant.cluster.layout.ServiceProcess;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;

/** Reads the movers' metrics, on a cluster without TLS. */
final class MoverCounters {
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final LocalCluster cluster;

    MoverCounters(LocalCluster cluster) {
        this.cluster = cluster;
    }

    /** Over all movers and labels. */
    long sum(String metric) {
        return (long) cluster.processes(Role.MOVER).stream()
                .flatMap(mover -> scrape(mover).lines())
                .filter(line -> line.startsWith(metric))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                .reduce(Double::sum)
                .orElseThrow(() -> new IllegalStateException("no mover has " + metric));
    }

    private String scrape(ClusterProcess mover) {
        URI url = URI.create("http://" + mover.address() + ":" + ServiceProcess.Kind.MOVER.port(0) + "/metrics");
        HttpRequest request = HttpRequest.newBuilder(url)
                .header("Authorization", "Bearer " + cluster.token())
                .build();
        return http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .join()
                .body();
    }
}
