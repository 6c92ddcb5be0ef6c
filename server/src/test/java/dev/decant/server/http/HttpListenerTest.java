package dev.decant.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.server.access.Role;
import dev.decant.server.access.Tokens;
import dev.decant.server.http.RawClient.Response;
import dev.decant.server.monitoring.RequestMetrics;
import dev.decant.wire.process.NettyLoop;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The HTTP layer on a real socket, with handlers that only echo or wait. */
@Timeout(120)
class HttpListenerTest {
    private static final String TOKEN = "Authorization: Bearer secret\r\n";
    private static final int HEAP_BYTES = 32 << 20;

    private final NettyLoop loop = new NettyLoop(Clock.systemUTC());
    private final CompletableFuture<Void> release = new CompletableFuture<>();
    private final CompletableFuture<Boolean> wasConnected = new CompletableFuture<>();
    private final Semaphore waiting = new Semaphore(0);
    private final SimpleMeterRegistry meters = new SimpleMeterRegistry();
    private final HttpListener listener = new HttpListener(
            new Routes(List.of(this::addRoutes)),
            new Authorizer(loop, "here", "one", new Tokens(loop, null, loop.random(), Tokens.digestOf("secret")), null),
            new RequestMetrics(meters),
            HEAP_BYTES);
    private final InetSocketAddress address = listener.listen(
                    loop.netty(), new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), Optional.empty())
            .join();

    private void addRoutes(Routes routes) {
        routes.put("/echo", Role.WRITER, call -> completedFuture(Reply.of(200, "text/plain", call.body())))
                .withBodyUpTo(100_000, "too-much");
        routes.get("/name/{key+}", Role.READER, call -> completedFuture(Reply.json(200, call.path("key"))))
                .withQuery("q");
        routes.get("/wait", Role.READER, call -> {
                    waiting.release();
                    return release.thenApplyAsync(released -> Reply.json(200, "done"), loop);
                })
                .in(Route.Lane.MANY_DOCUMENTS);
        routes.getWithoutToken("/page", call -> completedFuture(Reply.of(200, "text/plain", new byte[HEAP_BYTES / 2])));
        routes.post(
                        "/ahead",
                        Role.READER,
                        call -> completedFuture(Reply.of(200, "text/plain", new byte[HEAP_BYTES / 2])))
                .in(Route.Lane.WAITING);
        routes.get("/stall", Role.READER, call -> {
            waiting.release();
            release.join();
            return call.caller()
                    .hearOut()
                    .thenApply(heard ->
                            Reply.json(200, wasConnected.complete(call.caller().isConnected())));
        });
        routes.getWithoutToken(
                "/probe", call -> completedFuture(Reply.json(200, "up").with("Cache-Control", "no-cache")));
        routes.post(
                "/key",
                Role.WRITER,
                call -> completedFuture(Reply.json(200, call.idempotencyKey().orElseThrow())));
        routes.get("/bug", Role.READER, call -> {
            throw new IllegalStateException("private detail");
        });
    }

    @AfterEach
    void stop() {
        loop.close();
    }

    @Test
    void aKeyThatAProxyHasChangedIsRefused() throws IOException {
        String named = " HTTP/1.1\r\n" + TOKEN + "Decant-Key-Digest: " + Tokens.digestOf("p//é") + "\r\n\r\n";

        assertThat(ask("GET /name/p%2F%2F%C3%A9" + named).status()).isEqualTo(200);
        assertThat(ask("GET /name/p/%C3%A9" + named).status()).isEqualTo(400);
        assertThat(ask("GET /probe" + named).status()).isEqualTo(400);
    }

    @Test
    void anAbsoluteTargetIsNotRoutedByItsQueryOrFragment() throws IOException {
        assertThat(ask(get("http://host?x=/name/a")).status())
                .isEqualTo(ask(get("/?x=/name/a")).status())
                .isEqualTo(404);
        assertThat(ask(get("http://host#/name/a")).status()).isEqualTo(404);
    }

    @Test
    void anAbsoluteTargetIsRoutedOnlyBehindAPlainHostAndPort() throws IOException {
        for (String plain : List.of("h", "api-1.east_2.example:8443", "10.0.0.1:", "[::1]:80", "[fe80::1%25eth0]")) {
            assertThat(ask(get("https://" + plain + "/name/a")).status())
                    .as(plain)
                    .isEqualTo(200);
        }
        for (String odd :
                List.of("h\\", "h\\x", "\\h", "", ":80", "u@h", "h;x", "h%2f", "h:80\\", "h:x", "[::1", "[\\]")) {
            assertThat(ask(get("http://" + odd + "/name/a")).status()).as(odd).isEqualTo(404);
        }
    }

    @Test
    void pathsAreDecodedButNeverNormalized() throws IOException {
        assertThat(ask(get("/name/a%2Fb+c%20d")).body()).isEqualTo("\"a/b+c d\"");
        assertThat(ask(get("/name/../x//")).body()).isEqualTo("\"../x//\"");
        assertThat(ask(get("/name/" + "a//".repeat(20))).body()).isEqualTo("\"" + "a//".repeat(20) + "\"");
        assertThat(ask(get("http://host/name/%2525?q")).body()).isEqualTo("\"%25\"");
        for (String bad : List.of("%", "%2", "%zz", "%+1", "%ff", "%c0%af", "%ed%a0%80")) {
            assertThat(ask(get("/name/" + bad)).body()).contains("invalid-key");
        }
    }

    @Test
    void onlyATokenLearnsWhichPathsExist() throws IOException {
        assertThat(ask("GET /nowhere HTTP/1.1\r\n\r\n").status()).isEqualTo(401);
        assertThat(ask(get("/nowhere")).status()).isEqualTo(404);
        assertThat(ask(get("/echo")).headers()).containsEntry("Allow", "PUT");
    }

    @Test
    void aHeadIsAGetWithoutItsBody() throws IOException {
        try (RawClient client = new RawClient(address)) {
            assertThat(client.send("HEAD /probe HTTP/1.1\r\n\r\n").receiveHead().status())
                    .isEqualTo(200);
            assertThat(client.send("HEAD /name/abc HTTP/1.1\r\n\r\n")
                            .receiveHead()
                            .status())
                    .isEqualTo(401);
            assertThat(client.send("HEAD /name/abc HTTP/1.1\r\n" + TOKEN + "\r\n")
                            .receiveHead()
                            .headers())
                    .containsEntry("Content-Length", "5");
            assertThat(client.send(get("/name/next")).receive().body()).isEqualTo("\"next\"");
        }
        assertThat(ask("DELETE /probe HTTP/1.1\r\n" + TOKEN + "\r\n").headers()).containsEntry("Allow", "GET, HEAD");
    }

    @Test
    void everyAnswerIsDatedAndKeptFromCaches() throws IOException {
        for (String path : List.of("/name/a", "/nowhere", "/bug")) {
            Instant before = Instant.now().minusSeconds(1);
            var headers = ask(get(path)).headers();

            assertThat(headers).containsEntry("Cache-Control", "no-store");
            assertThat(DateTimeFormatter.RFC_1123_DATE_TIME.<Instant>parse(headers.get("Date"), Instant::from))
                    .isBetween(before, Instant.now());
        }
        assertThat(ask(get("/probe")).headers()).containsEntry("Cache-Control", "no-cache");
    }

    @Test
    void anIdempotencyKeyIsTheSameInQuotes() throws IOException {
        assertThat(keyOf("\"k 1\"")).isEqualTo(keyOf("k 1"));
        assertThat(keyOf("\"a\\\"b\\\\\"")).isEqualTo(keyOf("a\"b\\"));
        assertThat(keyOf("\"k")).isNotEqualTo(keyOf("k"));
        assertThat(keyOf("\"" + "\\\\".repeat(3500) + "\"")).isEqualTo(keyOf("\\".repeat(3500)));
    }

    private String keyOf(String header) throws IOException {
        var answer = ask("POST /key HTTP/1.1\r\n" + TOKEN + "Idempotency-Key: " + header + "\r\n\r\n");
        assertThat(answer.status()).isEqualTo(200);
        return answer.body();
    }

    @Test
    void aBugIsA500ThatTellsNothing() throws IOException {
        assertThat(ask(get("/bug")).body()).contains("internal-error").doesNotContain("private detail");
    }

    @Test
    void aHandlerLearnsOfAHangUpThatCameWhileTheLoopStoodStill() throws Exception {
        try (RawClient client = new RawClient(address)) {
            client.send(get("/stall"));
            waiting.acquire();
        }
        release.complete(null);

        assertThat(wasConnected.get()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"close", "half-close", "reset", "stay"})
    void aHandlerLearnsOfAHangUpBehindPipelinedRequests(String end) throws Exception {
        try (RawClient client = new RawClient(address)) {
            client.send(get("/stall") + put("x".repeat(20_000)));
            waiting.acquire();
            switch (end) {
                case "close" -> client.close();
                case "half-close" -> client.socket.shutdownOutput();
                case "reset" -> {
                    client.socket.setSoLinger(true, 0);
                    client.close();
                }
                default -> {}
            }
            release.complete(null);

            assertThat(wasConnected.get()).isEqualTo(end.equals("stay"));
        }
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "false, 0", "true, 1", "true, 100", "false, 100", "false, 600"})
    void aHandlerLearnsOfTheEndOfTlsThoughTheSocketStaysOpen(boolean ends, int pipelined, @TempDir Path folder)
            throws Exception {
        KeyStore.PrivateKeyEntry identity = newIdentity(folder.resolve("keys"));
        X509Certificate certificate = (X509Certificate) identity.getCertificate();
        SslContext server = SslContextBuilder.forServer(identity.getPrivateKey(), certificate)
                .build();
        InetSocketAddress secure = listener.listen(
                        loop.netty(), new InetSocketAddress(address.getAddress(), 0), Optional.of(server))
                .join();
        var client = (JdkSslContext)
                SslContextBuilder.forClient().trustManager(certificate).build();
        try (RawClient raw = new RawClient(secure)) {
            Socket tls =
                    client.context().getSocketFactory().createSocket(raw.socket, "localhost", secure.getPort(), false);
            String behind = put("x".repeat(50));
            tls.getOutputStream().write((get("/stall") + behind.repeat(Math.min(1, pipelined))).getBytes(ISO_8859_1));
            waiting.acquire();
            tls.getOutputStream().write(behind.repeat(pipelined).getBytes(ISO_8859_1));
            if (ends) {
                tls.shutdownOutput();
            }
            release.complete(null);

            assertThat(wasConnected.get()).isEqualTo(!ends);
            if (!ends && pipelined > 0) {
                RawClient answers = new RawClient(tls);
                answers.receive();
                for (int i = 0; i <= pipelined; i++) {
                    assertThat(answers.receive().body()).isEqualTo("x".repeat(50));
                }
            }
        }
    }

    /** As where no folder for temporary files lets a library be written and run. */
    @Test
    void aServerWithoutNativeCodeStartsAndStillLearnsOfAHangUp() throws Exception {
        Process server = new ProcessBuilder(
                        System.getProperty("java.home") + "/bin/java",
                        "-Xmx128m",
                        "-Djna.nounpack=true",
                        "-cp",
                        System.getProperty("java.class.path"),
                        WithoutNativeCode.class.getName())
                .redirectErrorStream(true)
                .start();

        String output = new String(server.getInputStream().readAllBytes(), UTF_8);

        assertThat(server.waitFor()).as(output).isZero();
    }

    static final class WithoutNativeCode {
        private WithoutNativeCode() {}

        public static void main(String[] arguments) throws Exception {
            Thread.currentThread().setUncaughtExceptionHandler((thread, failure) -> {
                System.err.println(failure);
                System.exit(1);
            });
            HttpListenerTest test = new HttpListenerTest();
            assertThat(test.listener.hangUp()).isEmpty();
            test.aHandlerLearnsOfAHangUpThatCameWhileTheLoopStoodStill();
            System.exit(0);
        }
    }

    @Test
    void pipelinedRequestsAreAnsweredInOrder() throws Exception {
        try (RawClient client = new RawClient(address)) {
            client.send(get("/wait") + put("one") + get("/name/x").repeat(500));
            waiting.acquire();
            release.complete(null);
            assertThat(client.receive().body()).isEqualTo("\"done\"");
            assertThat(client.receive().body()).isEqualTo("one");
            for (int i = 0; i < 500; i++) {
                assertThat(client.receive().body()).isEqualTo("\"x\"");
            }
        }
    }

    @Test
    void aBodyOverTheLimitIsRefusedAndTheConnectionGoesOn() throws IOException {
        try (RawClient client = new RawClient(address)) {
            assertThat(client.send(put("x".repeat(8 << 20))).receive().body()).contains("too-much");
            assertThat(client.send(chunked(100_001)).receive().status()).isEqualTo(413);
            assertThat(client.send(chunked(100_000)).receive().body()).hasSize(100_000);
        }
    }

    @Test
    void aClientThatAsksFirstIsToldBeforeItSends() throws IOException {
        String head = "PUT /echo HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n";
        assertThat(ask(head + "\r\n").status()).isEqualTo(401);
        try (RawClient client = new RawClient(address)) {
            assertThat(client.send(head + TOKEN + "\r\n").receive().status()).isEqualTo(100);
            assertThat(client.send("ok").receive().body()).isEqualTo("ok");
        }
    }

    @Test
    void whatIsNotHttpGetsAProblemToo() throws IOException {
        assertThat(ask("hello\r\n\r\n").body()).contains("malformed-request");
        assertThat(ask(get("/name/" + "k".repeat(9000))).status()).isEqualTo(414);
        assertThat(ask("GET / HTTP/1.1\r\nX: " + "y".repeat(9000) + "\r\n\r\n").status())
                .isEqualTo(431);
        assertThat(ask("GET / HTTP/1.1\r\n" + "a:\r\n".repeat(1000) + "\r\n").status())
                .isEqualTo(431);
    }

    @Test
    void aHeaderThatChangesWhatABodyMeansIsRefused() throws IOException {
        for (String header : List.of(
                "Content-Encoding: gzip",
                "Content-Encoding: identity\r\nContent-Encoding: br",
                "Content-Digest: sha-256=:AAAA:",
                "Content-MD5: AAAA",
                "Content-Type: application/merge-patch+json",
                "Content-Type: Application/JSON-Patch+json; charset=utf-8",
                "X-HTTP-Method-Override: DELETE")) {
            assertThat(ask(put("{}").replace(TOKEN, TOKEN + header + "\r\n")).body())
                    .as(header)
                    .contains("unsupported-header");
        }
        assertThat(ask(chunked(20).replace("0\r\n\r\n", "0\r\nContent-Digest: sha-256=:AAAA:\r\n\r\n"))
                        .body())
                .contains("unsupported-header");
        String harmless = "Content-Encoding: identity\r\nContent-Type: application/x-www-form-urlencoded\r\n";
        assertThat(ask(put("{}").replace(TOKEN, TOKEN + harmless)).body()).isEqualTo("{}");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Range: bytes=0-1",
                "Expect: 200-ok",
                "Expect: \r\nExpect: 200-ok",
                "Content-Type: application/json; charset=utf-16",
                "Content-Type: application/json;charset=nonesuch",
                "Content-Type: application/json; charset=utf-8; CHARSET=\"ibm037\"",
                "Content-Type: application/json\r\nContent-Type: application/json; charset=utf-16",
                "Authorization: Bearer another",
                "Host: one\r\nHost: another",
                "Idempotency-Key: one\r\nIdempotency-Key: another"
            })
    void aHeaderThatWouldBeIgnoredIsRefused(String header) throws IOException {
        assertThat(ask(with(header, put("{}"))).body()).contains("unsupported-header");
    }

    @Test
    void whatLibrariesSendUnaskedIsTaken() throws IOException {
        String latin = "Content-Type: text/plain; charset=ISO-8859-1";
        String utf8 = "Content-Type: application/json;charset=\"utf8\"";
        String beyondAscii = new String("\"é\"".getBytes(UTF_8), ISO_8859_1);

        for (String header : List.of(latin, utf8, "Expect:", TOKEN.strip(), "Upgrade: h2c", "Accept-Encoding: gzip")) {
            assertThat(ask(with(header, put("{}"))).body()).as(header).isEqualTo("{}");
        }
        assertThat(ask(with(utf8, put(beyondAscii))).body()).isEqualTo(beyondAscii);
        assertThat(ask(with(latin, put(beyondAscii))).body()).contains("unsupported-header");
        assertThat(ask(with("Range: bytes=0-", get("/name/x"))).body()).isEqualTo("\"x\"");
    }

    @Test
    void everySiteThatARequestNamesMustBeThisOne() throws IOException {
        assertThat(ask(with("Decant-Site: here\r\nDecant-Site: there", put("{}")))
                        .status())
                .isEqualTo(421);
        assertThat(ask(with("Decant-Site: here, there", get("/name/x"))).status())
                .isEqualTo(421);
        assertThat(ask(with("Decant-Site: here\r\nDecant-Site: here", put("{}")))
                        .status())
                .isEqualTo(200);
    }

    @Test
    void aBodyWhoseEndIsInDoubtIsNeverTakenForARequest() throws IOException {
        for (String framing : List.of(
                "Transfer-Encoding: gzip\r\n\r\n",
                "Transfer-Encoding: identity\r\nContent-Length: 0\r\n\r\n",
                "Transfer-Encoding: gzip, chunked\r\n\r\n0\r\n\r\n",
                "Transfer-Encoding: gzip\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
                "Transfer-Encoding: chunked\r\nContent-Length: 70\r\n\r\n0\r\n\r\n")) {
            try (RawClient client = new RawClient(address)) {
                client.send("PUT /echo HTTP/1.1\r\n" + TOKEN + framing + put("smuggled"));
                assertThat(client.receive().status()).as(framing).isEqualTo(400);
                assertThat(client.isClosedByServer()).as(framing).isTrue();
            }
        }
    }

    @Test
    void anAnswerToHeadHasNoBody() throws IOException {
        try (RawClient client = new RawClient(address)) {
            assertThat(client.send("HEAD /echo HTTP/1.1\r\n\r\n" + put("next"))
                            .receiveHead()
                            .status())
                    .isEqualTo(401);
            assertThat(client.receive().body()).isEqualTo("next");
        }
    }

    @Test
    void whenHeadsFillTheirRoomTheLargestGoesAndOrdinaryOnesStay() throws IOException {
        String large = "PUT /" + "a/".repeat(3000) + " HTTP/1.1\r\nX: " + "y".repeat(8000);
        List<RawClient> others = new ArrayList<>();
        try (RawClient ordinary = new RawClient(address);
                RawClient largest = new RawClient(address)) {
            assertThat(ordinary.send(put("before")).receive().body()).isEqualTo("before");
            assertThat(largest.send(large + "y".repeat(100) + "\r\n\r\n")
                            .receive()
                            .status())
                    .isEqualTo(401);
            while (others.size() < HEAP_BYTES / 16 / large.length()) {
                others.add(new RawClient(address).send(large + "\r\nContent-Length: 5\r\n\r\n"));
            }
            assertThat(largest.isClosedByServer()).isTrue();
            assertThat(ordinary.send(put("after")).receive().body()).isEqualTo("after");
        } finally {
            for (RawClient other : others) {
                other.close();
            }
        }
    }

    @Test
    void answersThatStrangersDoNotReadTakeOnlyTheirOwnRoom() throws IOException {
        String page = "GET /page HTTP/1.1\r\n\r\n";
        try (RawClient slow = new RawClient(address)) {
            assertThat(slow.send(page).receiveHead().status()).isEqualTo(200);
            assertThat(ask(page).status()).isEqualTo(429);
            assertThat(ask(get("/name/x")).status()).isEqualTo(200);
        }
    }

    @Test
    void anUnreadAnswerToAPostThatOnlyReadsTakesRoom() throws IOException {
        String page = "POST /ahead HTTP/1.1\r\n" + TOKEN + "\r\n";
        try (RawClient slow = new RawClient(address)) {
            assertThat(slow.send(page).receiveHead().status()).isEqualTo(200);
            assertThat(ask(page).status()).isEqualTo(429);
        }
    }

    @Test
    void damagedRequestsCauseNo5xx() throws IOException {
        Random random = new Random(1);
        List<String> samples = List.of(get("/name/a%20b?limit=1"), put("body"), chunked(20));
        for (int i = 0; i < 2000; i++) {
            byte[] bytes = samples.get(i % samples.size()).getBytes(ISO_8859_1);
            for (int damage = random.nextInt(4); damage >= 0; damage--) {
                bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
            }
            try (RawClient client = new RawClient(address)) {
                client.send(new String(bytes, ISO_8859_1));
                if (i % 100 == 0) {
                    assertThat(ask(put("alive")).body()).isEqualTo("alive");
                }
            }
        }
        assertThat(ask(put("alive")).body()).isEqualTo("alive");
        assertThat(meters.get("decant.http.requests").timers())
                .extracting(timer -> timer.getId().getTag("status"))
                .contains("400", "401")
                .noneMatch(status -> status.startsWith("5"));
    }

    @Test
    void anOverloadIsRefusedWhileOtherLanesServeAndThenRecovers() throws Exception {
        List<RawClient> held = new ArrayList<>();
        while (held.size() < RequestAdmission.scansAndBatches(HEAP_BYTES)) {
            held.add(new RawClient(address).send(get("/wait")));
            waiting.acquire();
        }
        Response refused = ask(get("/wait"));
        assertThat(refused.status()).isEqualTo(429);
        assertThat(refused.headers()).containsKey("Retry-After");
        assertThat(ask(put("other lane")).status()).isEqualTo(200);

        for (RawClient client : held) {
            client.close();
        }
        release.complete(null);
        assertThat(ask(get("/wait")).status()).isEqualTo(200);
    }

    @Test
    void aSaturatedLoopLetsACrowdInWithinAFewTurns() throws Exception {
        List<RawClient> crowd = new ArrayList<>();
        CompletableFuture<Double> letIn = new CompletableFuture<>();
        loop.execute(() -> {
            waiting.release();
            release.join();
            turnSlowly(4, letIn);
        });
        waiting.acquire();
        while (crowd.size() < 120) {
            crowd.add(new RawClient(address).send(get("/name/a")));
        }
        release.complete(null);

        assertThat(letIn.get()).isEqualTo(120);
        for (RawClient client : crowd) {
            assertThat(client.receive().status()).isEqualTo(200);
            client.close();
        }
    }

    private void turnSlowly(int turns, CompletableFuture<Double> connections) {
        if (turns == 0) {
            connections.complete(meters.get("decant.http.connections").gauge().value());
            return;
        }
        new CompletableFuture<>()
                .completeOnTimeout(null, 50, TimeUnit.MILLISECONDS)
                .join();
        loop.after(Duration.ZERO, () -> turnSlowly(turns - 1, connections));
    }

    @Test
    void drainingFinishesRequestsAndThenRefusesConnections() throws Exception {
        try (RawClient idle = new RawClient(address);
                RawClient busy = new RawClient(address).send(get("/wait"))) {
            waiting.acquire();
            CompletableFuture<Void> drained = CompletableFuture.supplyAsync(
                            () -> listener.drain(Duration.ZERO, Duration.ZERO), loop)
                    .thenCompose(draining -> draining);

            assertThat(idle.isClosedByServer()).isTrue();
            assertThatThrownBy(() -> new RawClient(address)).isInstanceOf(ConnectException.class);
            assertThat(drained).isNotDone();

            release.complete(null);
            Response last = busy.receive();
            assertThat(last.status()).isEqualTo(200);
            assertThat(last.headers()).containsEntry("Connection", "close");
            drained.join();
        }
    }

    private Response ask(String request) throws IOException {
        try (RawClient client = new RawClient(address)) {
            return client.send(request).receive();
        }
    }

    private static KeyStore.PrivateKeyEntry newIdentity(Path file) throws Exception {
        List<String> command = new ArrayList<>(
                List.of(System.getProperty("java.home") + "/bin/keytool", "-keystore", file.toString()));
        command.addAll(List.of("-genkeypair -alias one -keyalg EC -dname CN=localhost -storepass secret".split(" ")));
        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
        char[] password = "secret".toCharArray();
        return (KeyStore.PrivateKeyEntry) KeyStore.getInstance(file.toFile(), password)
                .getEntry("one", new KeyStore.PasswordProtection(password));
    }

    private static String with(String header, String request) {
        return request.replace(TOKEN, TOKEN + header + "\r\n");
    }

    private static String get(String path) {
        return "GET " + path + " HTTP/1.1\r\n" + TOKEN + "\r\n";
    }

    private static String put(String body) {
        return "PUT /echo HTTP/1.1\r\n" + TOKEN + "Content-Length: " + body.length() + "\r\n\r\n" + body;
    }

    private static String chunked(int bytes) {
        return "PUT /echo HTTP/1.1\r\n" + TOKEN + "Transfer-Encoding: chunked\r\n\r\n" + "1\r\nx\r\n"
                + Integer.toHexString(bytes - 1) + "\r\n" + "x".repeat(bytes - 1) + "\r\n0\r\n\r\n";
    }
}
