package dev.decant.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.port.Unavailable;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.KeyManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class StatusPortTest {
    private static final MetricsGate GATE = secret -> secret.equals("unchecked")
            ? CompletableFuture.failedFuture(new Unavailable("the catalog"))
            : CompletableFuture.completedFuture(secret.equals("good"));

    private volatile CompletableFuture<String> waitingFor = CompletableFuture.completedFuture("");
    private final StatusPort port = new StatusPort(
            () -> waitingFor, () -> "decant_storage_ready 1\n", GATE, Optional.empty(), StatusPort::isLocal);
    private final InetSocketAddress address = port.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .join();

    @AfterEach
    void stop() {
        port.close();
    }

    @Test
    void itIsReadyOnlyWhileItWaitsForNothing() throws IOException {
        assertThat(ask("GET /readyz?probe HTTP/1.1")).startsWith("HTTP/1.1 200");
        waitingFor = CompletableFuture.completedFuture("a neighbour");
        assertThat(ask("GET /readyz HTTP/1.1")).startsWith("HTTP/1.1 503").contains("it waits for a neighbour");
        assertThat(ask("GET /healthz HTTP/1.1")).startsWith("HTTP/1.1 200");
        waitingFor = CompletableFuture.failedFuture(new TimeoutException());
        assertThat(ask("GET /readyz HTTP/1.1")).startsWith("HTTP/1.1 503");
        assertThat(ask("GET /metrics HTTP/1.1")).endsWith("decant_storage_ready 1\n");
    }

    @Test
    void anythingElseIsRefused() throws IOException {
        assertThat(ask("GET / HTTP/1.1")).startsWith("HTTP/1.1 404");
        assertThat(ask("POST /readyz HTTP/1.1")).startsWith("HTTP/1.1 405");
        assertThat(ask("no such protocol")).startsWith("HTTP/1.1 400");
    }

    @Test
    void silentConnectionsGiveWayToNewOnes() throws IOException {
        List<Socket> silent = new ArrayList<>();
        for (int i = 0; i < 150; i++) {
            silent.add(new Socket(address.getAddress(), address.getPort()));
        }
        assertThat(ask("GET /readyz HTTP/1.1")).startsWith("HTTP/1.1 200");
        assertThat(silent.get(0).getInputStream().read()).isEqualTo(-1);
        for (Socket socket : silent) {
            socket.close();
        }
    }

    @Test
    void withTlsOnlyItsOwnMachineIsAnsweredInPlain() throws Exception {
        KeyManagerFactory noKeys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        noKeys.init(null, null);
        Optional<SslContext> tls =
                Optional.of(SslContextBuilder.forServer(noKeys).build());
        for (boolean isLocal : List.of(true, false)) {
            try (StatusPort secure = new StatusPort(() -> waitingFor, () -> "", GATE, tls, any -> isLocal)) {
                InetSocketAddress at = secure.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                        .join();
                assertThat(ask(at, "GET /readyz HTTP/1.1").contains("HTTP")).isEqualTo(isLocal);
            }
        }
    }

    @Test
    void anotherMachineReadsTheMetricsOnlyWithAToken() throws IOException {
        try (StatusPort far = new StatusPort(() -> waitingFor, () -> "figures", GATE, Optional.empty(), any -> false)) {
            InetSocketAddress at = far.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                    .join();
            String with = "GET /metrics HTTP/1.1\r\nAuthorization: Bearer ";

            assertThat(ask(at, "GET /metrics HTTP/1.1")).startsWith("HTTP/1.1 401");
            assertThat(ask(at, with + "bad")).startsWith("HTTP/1.1 401");
            for (int i = 0; i < 150; i++) {
                assertThat(ask(at, with + "unchecked")).startsWith("HTTP/1.1 503");
            }
            assertThat(ask(at, with + "good")).endsWith("figures");
            assertThat(ask(at, "GET /readyz HTTP/1.1")).startsWith("HTTP/1.1 200");
        }
    }

    private String ask(String line) throws IOException {
        return ask(address, line);
    }

    private static String ask(InetSocketAddress address, String line) throws IOException {
        try (Socket socket = new Socket(address.getAddress(), address.getPort())) {
            socket.getOutputStream().write((line + "\r\nHost: node\r\n\r\n").getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }
}
