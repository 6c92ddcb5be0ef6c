package dev.decant.lab.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What an upgrade's scenario excuses, and that it excuses nothing else. */
@Timeout(120)
class OldServerStopTest {
    private final ServerSocket old = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final ServerSocket other = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final SiteConnections site = new SiteConnections(
            new TargetServers("token", Map.of("east", List.of(url(old), url(other))), Optional.empty()), "east");

    OldServerStopTest() throws IOException {}

    @AfterEach
    void close() throws IOException {
        site.close();
        old.close();
        other.close();
    }

    @Test
    void aResetOrACloseWithNoAnswerIsExcused() throws IOException {
        site.setOldServerStopping(url(old), true);
        assertThat(reset(old)).isEqualTo(OldServerStop.REASON);

        site.setOldServerStopping(url(old), true);
        assertThat(answerAndClose(old, "")).isEqualTo(OldServerStop.REASON);
    }

    @Test
    void butNotBeforeTheSignalOrAfterTheExit() throws IOException {
        assertThat(reset(old)).isNotEqualTo(OldServerStop.REASON);

        CompletableFuture<HttpAnswer> early = ask(old);
        try (Socket socket = hear(old)) {
            site.setOldServerStopping(url(old), true);
            socket.setSoLinger(true, 0);
        }
        assertThat(early.join().reason()).isNotEqualTo(OldServerStop.REASON);

        site.setOldServerStopping(url(old), false);
        assertThat(reset(old)).isNotEqualTo(OldServerStop.REASON);
    }

    @Test
    void norAtAnotherServer() throws IOException {
        site.setOldServerStopping(url(old), true);

        assertThat(reset(other)).isNotEqualTo(OldServerStop.REASON);
    }

    @Test
    void norAnErrorOrAnAnswerThatIsCutShortOrGarbled() throws IOException {
        site.setOldServerStopping(url(old), true);

        for (int status : List.of(400, 429, 500, 503)) {
            assertThat(answerAndClose(
                            old, "HTTP/1.1 " + status + " No\r\nConnection: close\r\nContent-Length: 0\r\n\r\n"))
                    .startsWith(Integer.toString(status));
        }
        assertThat(answerAndClose(old, "HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n{"))
                .isNotEqualTo(OldServerStop.REASON);
        assertThat(answerAndClose(old, "nonsense\r\n\r\n")).isNotEqualTo(OldServerStop.REASON);
    }

    @Test
    void norARequestThatFoundNoServer() throws IOException {
        site.setOldServerStopping(url(old), true);
        old.close();

        assertThat(ask(old).join().reason()).isNotEqualTo(OldServerStop.REASON);
    }

    @Test
    void norATimeout() {
        TimeoutException timeout = new TimeoutException();

        assertThat(new OldServerStop().watch(Future.failedFuture(timeout)).cause())
                .isSameAs(timeout);
    }

    @Test
    void norMoreThanWereInFlightAtOneInstant() {
        OldServerStop stop = new OldServerStop();
        List<Promise<Void>> together = List.of(Promise.promise(), Promise.promise());
        List<Future<Void>> watched =
                together.stream().map(head -> stop.watch(head.future())).toList();
        together.forEach(head -> head.fail(new SocketException()));
        Future<Void> later = stop.watch(Future.failedFuture(new SocketException()));

        assertThat(Stream.concat(watched.stream(), Stream.of(later)))
                .extracting(failed -> HttpAnswer.none(failed.cause()).reason())
                .containsExactly(OldServerStop.REASON, OldServerStop.REASON, "SocketException");
    }

    private String reset(ServerSocket server) throws IOException {
        CompletableFuture<HttpAnswer> answer = ask(server);
        try (Socket socket = hear(server)) {
            socket.setSoLinger(true, 0);
        }
        return answer.join().reason();
    }

    private String answerAndClose(ServerSocket server, String bytes) throws IOException {
        CompletableFuture<HttpAnswer> answer = ask(server);
        try (Socket socket = hear(server)) {
            socket.getOutputStream().write(bytes.getBytes(ISO_8859_1));
        }
        return answer.join().reason();
    }

    private CompletableFuture<HttpAnswer> ask(ServerSocket server) {
        return site.call(url(server), "GET", "/", "");
    }

    private static Socket hear(ServerSocket server) throws IOException {
        Socket socket = server.accept();
        BufferedReader request = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
        assertThat(request.lines().anyMatch(String::isEmpty)).isTrue();
        return socket;
    }

    private static URI url(ServerSocket server) {
        return URI.create("http://127.0.0.1:" + server.getLocalPort());
    }
}
