package dev.decant.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.tools.attach.VirtualMachine;
import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.cluster.ClusterShape;
import dev.decant.cluster.LocalCluster;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import javax.management.MBeanServerConnection;
import javax.management.ObjectName;
import javax.management.remote.JMXConnector;
import javax.management.remote.JMXConnectorFactory;
import javax.management.remote.JMXServiceURL;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** What another site has not taken waits in the log on disk, and not in memory. */
class WriteFloodIT {
    private static final int HEAP_MIB = 256;
    private static final int WRITES = 4 * HEAP_MIB;
    private static final int AT_ONCE = 32;
    private static final String DOCUMENT = "{\"p\":\"" + "x".repeat((1 << 20) - 8) + "\"}";

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @Test
    void aNodeOutlivesLargeWritesThatAnotherSiteDoesNotAnswer(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
            throws Exception {
        ClusterShape shape = new ClusterShape()
                .sites(2)
                .nodes(1)
                .sharedRing(true)
                .servers(1)
                .movers(1)
                .nodeHeapMiB(HEAP_MIB);
        try (LocalCluster cluster = LocalCluster.up(dir, shape)) {
            send(put(cluster, "", "{\"placement\": \"hot\", \"shards\": 4}"));
            await().atMost(Duration.ofMinutes(1)).until(() -> send(put(cluster, "/docs/0", "{}")) == 200);
            cluster.cutOneWay("us-west", "us-east");

            Semaphore places = new Semaphore(AT_ONCE);
            AtomicInteger written = new AtomicInteger();
            for (int i = 0; i < WRITES; i++) {
                places.acquire();
                http.sendAsync(put(cluster, "/docs/" + i % 64, DOCUMENT), BodyHandlers.discarding())
                        .thenApply(HttpResponse::statusCode)
                        .thenAccept(status -> written.addAndGet(status == 200 ? 1 : 0))
                        .whenComplete((done, failure) -> places.release());
            }
            places.acquire(AT_ONCE);

            assertThat(cluster.processes(Role.STORAGE)).allMatch(node -> cluster.isRunning(node.name()));
            assertThat(written).hasValueGreaterThan(WRITES / 2);
            assertHalfOfItsDirectMemoryIsLeft(cluster.processes(Role.STORAGE).get(0));
        }
    }

    @SuppressWarnings("BanJNDI") // the address is of this test's own node
    private static void assertHalfOfItsDirectMemoryIsLeft(ClusterProcess node) throws Exception {
        System.setProperty("sun.tools.attach.attachTimeout", "120000");
        VirtualMachine jvm = VirtualMachine.attach(String.valueOf(node.pid()));
        try (JMXConnector connector = JMXConnectorFactory.connect(new JMXServiceURL(jvm.startLocalManagementAgent()))) {
            MBeanServerConnection beans = connector.getMBeanServerConnection();
            long used =
                    (long) beans.getAttribute(new ObjectName("java.nio:type=BufferPool,name=direct"), "TotalCapacity");
            long set = Long.parseLong(ManagementFactory.getPlatformMXBean(beans, HotSpotDiagnosticMXBean.class)
                    .getVMOption("MaxDirectMemorySize")
                    .getValue());
            long limit = set == 0 ? (long) HEAP_MIB << 20 : set;
            assertThat(used).as("direct memory in use").isLessThan(limit / 2);
        } finally {
            jvm.detach();
        }
    }

    private int send(HttpRequest request) throws Exception {
        return http.send(request, BodyHandlers.discarding()).statusCode();
    }

    private static HttpRequest put(LocalCluster cluster, String path, String body) {
        return HttpRequest.newBuilder(
                        URI.create(cluster.processes(Role.SERVER).get(0).url() + "/v1/tables/flood" + path))
                .header("Authorization", "Bearer " + cluster.token())
                .PUT(BodyPublishers.ofString(body))
                .build();
    }
}
