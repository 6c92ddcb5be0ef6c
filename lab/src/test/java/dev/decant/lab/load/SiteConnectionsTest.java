package dev.decant.lab.load;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SiteConnectionsTest {
    /** Far less than the time for which the load keeps an idle connection anyway. */
    private static final int PATIENCE_MILLIS = 15_000;

    @Test
    void aRefusalClosesTheIdleConnectionsOfEveryLoop() throws IOException {
        ServerSocket port = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
        try (SiteConnections site = siteAt(4, port)) {
            CompletableFuture<HttpAnswer> first = site.call("GET", "/", "");
            try (Socket kept = port.accept()) {
                BufferedReader requests = readHead(kept);
                kept.getOutputStream().write("HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n".getBytes(US_ASCII));
                assertThat(first.join().status()).isEqualTo(200);
                port.close();

                // It is the next loop's turn, and that has to dial.
                assertThat(site.call("GET", "/", "").join().reason()).contains("ConnectException");

                assertThat(requests.readLine()).isNull();
            }
        }
    }

    @Test
    void aRequestThatWasSentIsNeverSentAgain() throws IOException {
        try (ServerSocket port = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
                SiteConnections site = siteAt(1, port, port)) {
            CompletableFuture<HttpAnswer> answer = site.call("GET", "/", "");
            try (Socket cut = port.accept()) {
                readHead(cut);
            }

            assertThat(answer.join().reason()).isEqualTo("ClosedChannelException");
        }
    }

    private static SiteConnections siteAt(int loops, ServerSocket... ports) {
        List<URI> urls = Stream.of(ports)
                .map(it -> URI.create("http://127.0.0.1:" + it.getLocalPort()))
                .toList();
        return new SiteConnections(new TargetServers("secret", Map.of("here", urls), Optional.empty()), "here", loops);
    }

    private static BufferedReader readHead(Socket socket) throws IOException {
        socket.setSoTimeout(PATIENCE_MILLIS);
        BufferedReader lines = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
        assertThat(lines.lines().takeWhile(line -> !line.isEmpty()).toList()).contains("GET / HTTP/1.1");
        return lines;
    }
}
