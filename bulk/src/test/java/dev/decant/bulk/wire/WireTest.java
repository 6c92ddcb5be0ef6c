package dev.decant.bulk.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Storage;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509KeyManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

public class WireTest {
    public interface Echo {
        List<List<HashRange>> twice(List<HashRange> ranges, String how, ReusableBuffer into);
    }

    private static final RpcCredentials ACCESS = new RpcCredentials("the right secret", Optional.empty());
    private static final List<HashRange> RANGES = List.of(HashRange.ALL, new HashRange(1, 2));
    private static final byte[] LARGE = "é".repeat(1 << 20).getBytes(UTF_8);

    private final AtomicInteger calls = new AtomicInteger();
    private final RpcServer listener = listen(Optional.empty());

    WireTest() throws IOException {}

    @AfterEach
    void stop() throws IOException {
        listener.close();
    }

    @Test
    void aCallOutlastsTheCallersPatienceWhileTheCalleeIsAlive() {
        ReusableBuffer into = new ReusableBuffer();

        assertThat(dial(ACCESS, listener.port()).twice(RANGES, "slowly", into)).containsExactly(RANGES, RANGES);
        assertThat(into.contents()).isEqualTo(ByteBuffer.wrap(LARGE));
    }

    @Test
    void aSilentCalleeFailsTheCall() throws IOException {
        try (ServerSocket paused = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            assertThatThrownBy(() -> dial(ACCESS, paused.getLocalPort()).twice(RANGES, "", new ReusableBuffer()))
                    .isInstanceOf(Unavailable.class)
                    .hasMessageContaining("did not answer");
        }
    }

    @Test
    @Timeout(value = 60, threadMode = SEPARATE_THREAD)
    void aCalleeThatStopsReadingFailsACallThatFillsItsSocket() throws Exception {
        try (ServerSocket port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            FutureTask<RpcConnection> paused = new FutureTask<>(
                    () -> new RpcConnection(port.accept(), RpcConnection.End.CALLEE, ACCESS.secrets()));
            new Thread(paused).start();
            List<HashRange> many = Collections.nCopies(1 << 20, HashRange.ALL);

            assertThatThrownBy(() -> dial(ACCESS, port.getLocalPort()).twice(many, "", new ReusableBuffer()))
                    .isInstanceOf(Unavailable.class)
                    .hasMessageContaining("Write timed out");
            paused.get().close();
        }
    }

    @Test
    void aStalledCalleeFailsTheCallInHandAndTakesNoneUntilItIsWellAgain() {
        Echo echo = dial(ACCESS, listener.port());
        listener.hangUpWhile(() -> calls.get() == 1);

        assertThatThrownBy(() -> echo.twice(RANGES, "slowly", new ReusableBuffer()))
                .isInstanceOf(Unavailable.class);
        assertThatThrownBy(() -> echo.twice(RANGES, "", new ReusableBuffer())).isInstanceOf(Unavailable.class);
        assertThat(calls).hasValue(1);

        calls.incrementAndGet();
        assertThat(echo.twice(RANGES, "", new ReusableBuffer())).hasSize(2);
    }

    @Test
    void aListenerTakesItsSecondSecretToo() {
        Echo echo = dial(new RpcCredentials("the following secret", Optional.empty()), listener.port());

        assertThat(echo.twice(RANGES, "", new ReusableBuffer())).hasSize(2);
    }

    @Test
    void theWrongSecretGetsNothingDone() {
        Echo echo = dial(new RpcCredentials("another long secret", Optional.empty()), listener.port());

        assertThatThrownBy(() -> echo.twice(RANGES, "", new ReusableBuffer())).isInstanceOf(Unavailable.class);
        assertThat(calls).hasValue(0);
    }

    @Test
    void strangersThatSayNothingShutNobodyOut() throws IOException {
        List<Socket> strangers = new ArrayList<>();
        try {
            while (strangers.size() < 2100) {
                strangers.add(new Socket(InetAddress.getLoopbackAddress(), listener.port()));
            }
            // Once the last has been greeted, none waits to be accepted.
            assertThat(strangers.get(strangers.size() - 1).getInputStream().read())
                    .isNotNegative();
            assertThat(dial(ACCESS, listener.port()).twice(RANGES, "", new ReusableBuffer()))
                    .hasSize(2);
        } finally {
            strangers.forEach(RpcConnection::close);
        }
    }

    @Test
    void onlyAFewStrangersHandshakesAreComputedAtOnce() throws Exception {
        withSlowHandshakes((strangers, allAtOnce, ended) -> {
            assertThat(allAtOnce.await(5, TimeUnit.SECONDS)).isFalse();
            assertThat(allAtOnce.getCount()).isLessThan(32);
        });
    }

    @Test
    void theHelloOfACallerThatHasGivenUpIsNotComputed() throws Exception {
        withSlowHandshakes((strangers, allAtOnce, ended) -> {
            allAtOnce.await(1, TimeUnit.SECONDS);
            for (Socket stranger : strangers) {
                stranger.shutdownOutput();
            }
            ended.complete(null);
            assertThat(allAtOnce.await(5, TimeUnit.SECONDS)).isFalse();
            assertThat(allAtOnce.getCount()).as("all but the 8 that had begun").isGreaterThanOrEqualTo(24);
        });
    }

    private interface CrowdCheck {
        void run(List<Socket> strangers, CountDownLatch begun, CompletableFuture<Void> ended) throws Exception;
    }

    /** 32 strangers say hello, and each handshake that begins waits for the end. */
    private void withSlowHandshakes(CrowdCheck check) throws Exception {
        CountDownLatch allAtOnce = new CountDownLatch(32);
        CompletableFuture<Void> ended = new CompletableFuture<>();
        Set<Object> sockets = ConcurrentHashMap.newKeySet();
        Object slowKeys = Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {X509KeyManager.class}, (proxy, method, arguments) -> {
                    if (sockets.add(arguments[arguments.length - 1])) {
                        allAtOnce.countDown();
                    }
                    return ended.join();
                });
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(new KeyManager[] {(KeyManager) slowKeys}, null, null);
        SSLEngine stranger = tls.createSSLEngine();
        stranger.setUseClientMode(true);
        ByteBuffer hello = ByteBuffer.allocate(stranger.getSession().getPacketBufferSize());
        stranger.wrap(ByteBuffer.allocate(0), hello);

        List<Socket> strangers = new ArrayList<>();
        try (RpcServer secure = listen(Optional.of(tls))) {
            while (strangers.size() < 32) {
                strangers.add(new Socket(InetAddress.getLoopbackAddress(), secure.port()));
                strangers.get(strangers.size() - 1).getOutputStream().write(hello.array(), 0, hello.position());
            }
            check.run(strangers, allAtOnce, ended);
        } finally {
            ended.complete(null);
            strangers.forEach(RpcConnection::close);
        }
    }

    @Test
    void failuresKeepTheirMeaningAndTheConnection() {
        Echo echo = dial(ACCESS, listener.port());

        assertThatThrownBy(() -> echo.twice(RANGES, "refuse", new ReusableBuffer()))
                .isInstanceOf(Unavailable.class)
                .hasMessageEndingWith(": no room");
        assertThatThrownBy(() -> echo.twice(RANGES, "corrupt", new ReusableBuffer()))
                .isInstanceOfSatisfying(
                        BadChecksum.class, bad -> assertThat(bad.asCorruptRow()).hasMessageContaining("\"clé\""));
        assertThat(echo.twice(List.of(), "", new ReusableBuffer())).hasSize(2);
    }

    private RpcServer listen(Optional<SSLContext> tls) throws IOException {
        InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        return new RpcServer(
                address,
                new RpcCredentials(List.of("the right secret", "the following secret"), tls),
                Echo.class,
                (ranges, how, into) -> {
                    calls.incrementAndGet();
                    switch (how) {
                        case "refuse" -> throw new Unavailable("no room");
                        case "corrupt" -> throw new BadChecksum(new Storage("0".repeat(32), "hot", 1), Key.of("clé"));
                        case "slowly" ->
                            new CompletableFuture<>()
                                    .completeOnTimeout(null, 2500, TimeUnit.MILLISECONDS)
                                    .join();
                        default -> {}
                    }
                    into.room(LARGE.length).put(LARGE);
                    return List.of(ranges, ranges);
                },
                () -> false);
    }

    private static Echo dial(RpcCredentials access, int port) {
        return new RpcClient(access, () -> {})
                .dial(
                        Echo.class,
                        new RpcAddress(InetAddress.getLoopbackAddress().getHostAddress(), port));
    }
}
