package dev.decant.lab.api;

import static dev.decant.lab.api.Api.doc;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterShape;
import dev.decant.cluster.LocalCluster;
import dev.decant.server.Rehearsal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class RehearsalIT {
    @Test
    void aServerRehearsesOverTlsAndLeavesNoTraceInATableOfThatName(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
            throws IOException {
        ClusterShape shape = new ClusterShape()
                .frugal(true)
                .sites(1)
                .nodes(1)
                .sharedRing(true)
                .servers(1)
                .movers(1)
                .secure(true);
        try (LocalCluster cluster = LocalCluster.up(dir, shape)) {
            Sites sites = new Sites(cluster);
            String table = sites.create("rehearsal", 4);
            sites.first().put(doc(table, "key-0"), "{'real':true}").expect(200);
            Map<String, String> before = Sites.scan(sites.first(), table);

            String server = cluster.processes(ClusterProcess.Role.SERVER).get(0).name();
            Path arguments = cluster.dir().resolve("conf").resolve(server).resolve("java.args");
            Files.writeString(
                    arguments,
                    Files.readString(arguments).replace(Rehearsal.PROPERTY + "=false", Rehearsal.PROPERTY + "=true"));
            cluster.kill(server);
            cluster.start(server);
            cluster.awaitReady(server);

            assertThat(Files.readString(cluster.log(server)))
                    .contains("\"rehearsed\"")
                    .doesNotContain("invariant-broken", "request-failed");
            Api api = new Sites(cluster).first();
            assertThat(Sites.scan(api, table)).isEqualTo(before);
            api.get(doc(table, "key-4")).expect(404);
            assertThat(api.get("/metrics").response().body()).asString().doesNotContain("method=\"PUT\"");
        }
    }
}
