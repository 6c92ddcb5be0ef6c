package dev.decant.bulk.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.core.port.Unavailable;
import dev.decant.core.row.Key;
import dev.decant.core.row.Span;
import dev.decant.core.row.Storage;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

public class WireTest {
    public interface Echo {
        List<List<Span>> twice(List<Span> spans, String how, Parcel into);
    }

    private static final Access ACCESS = new Access("the right secret", Optional.empty());
    private static final List<Span> SPANS = List.of(Span.ALL, new Span(1, 2));
    private static final byte[] LARGE = "é".repeat(1 << 20).getBytes(UTF_8);

    private final AtomicInteger calls = new AtomicInteger();
    private final Listener listener = listen();

    WireTest() throws IOException {}

    @AfterEach
    void stop() throws IOException {
        listener.close();
    }

    @Test
    void aCallOutlastsTheCallersPatienceWhileTheCalleeIsAlive() {
        Parcel into = new Parcel();

        assertThat(dial(ACCESS, listener.port()).twice(SPANS, "slowly", into)).containsExactly(SPANS, SPANS);
        assertThat(into.contents()).isEqualTo(ByteBuffer.wrap(LARGE));
    }

    @Test
    void aSilentCalleeFailsTheCall() throws IOException {
        try (ServerSocket paused = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            assertThatThrownBy(() -> dial(ACCESS, paused.getLocalPort()).twice(SPANS, "", new Parcel()))
                    .isInstanceOf(Unavailable.class)
                    .hasMessageContaining("did not answer");
        }
    }

    @Test
    void aListenerTakesItsSecondSecretToo() {
        Echo echo = dial(new Access("the following secret", Optional.empty()), listener.port());

        assertThat(echo.twice(SPANS, "", new Parcel())).hasSize(2);
    }

    @Test
    void theWrongSecretGetsNothingDone() {
        Echo echo = dial(new Access("another long secret", Optional.empty()), listener.port());

        assertThatThrownBy(() -> echo.twice(SPANS, "", new Parcel())).isInstanceOf(Unavailable.class);
        assertThat(calls).hasValue(0);
    }

    @Test
    void failuresKeepTheirMeaningAndTheConnection() {
        Echo echo = dial(ACCESS, listener.port());

        assertThatThrownBy(() -> echo.twice(SPANS, "refuse", new Parcel()))
                .isInstanceOf(Unavailable.class)
                .hasMessageEndingWith(": no room");
        assertThatThrownBy(() -> echo.twice(SPANS, "corrupt", new Parcel()))
                .isInstanceOfSatisfying(
                        BadChecksum.class, bad -> assertThat(bad.asCorruptRow()).hasMessageContaining("\"clé\""));
        assertThat(echo.twice(List.of(), "", new Parcel())).hasSize(2);
    }

    private Listener listen() throws IOException {
        InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        return new Listener(
                address,
                new Access(List.of("the right secret", "the following secret"), Optional.empty()),
                Echo.class,
                (spans, how, into) -> {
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
                    return List.of(spans, spans);
                });
    }

    private static Echo dial(Access access, int port) {
        return new Dialer(access, () -> {})
                .dial(Echo.class, new Address(InetAddress.getLoopbackAddress().getHostAddress(), port));
    }
}
