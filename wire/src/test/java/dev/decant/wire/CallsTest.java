package dev.decant.wire;

import static dev.decant.wire.Rig.ECHO;
import static dev.decant.wire.Rig.LONG;
import static dev.decant.wire.Rig.noise;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.store.port.Network;
import dev.decant.store.port.Network.Lane;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class CallsTest {
    private static final byte[] ONE = {1};

    @AutoClose
    private final Rig rig = new Rig();

    @Test
    void answersThatOvertakeEachOtherFindTheirOwnCallsOnOneConnection() throws IOException {
        Relay relay =
                rig.relayTo(rig.listen(request -> Async.sleep(rig.nodeLoop, Duration.ofMillis(request.length % 17))
                        .thenApply(slept -> request)));
        List<CompletableFuture<byte[]>> answers = IntStream.range(0, 2000)
                .mapToObj(i -> rig.call(relay.port(), noise(i, i)))
                .toList();
        for (int i = 0; i < answers.size(); i++) {
            assertThat(answers.get(i).join()).isEqualTo(noise(i, i));
        }
        assertThat(relay.connections).hasValueLessThan(10);
    }

    @Test
    void theLargestMessagePassesAndALargerOneFailsAlone() {
        int port = rig.listen(request ->
                CompletableFuture.completedFuture(request.length == 0 ? new byte[Network.MOST_BYTES + 1] : request));
        byte[] largest = noise(1, Network.MOST_BYTES);
        assertThatThrownBy(rig.call(port, new byte[Network.MOST_BYTES + 1])::join)
                .hasMessageContaining("the most is");
        assertThatThrownBy(rig.call(port, new byte[0])::join).hasMessageContaining("its answer has");
        assertThat(Arrays.equals(rig.call(port, largest).join(), largest)).isTrue();
    }

    @Test
    void onlyStreamsAreCompressed() throws IOException {
        Relay relay = rig.relayTo(rig.listen(ECHO));
        byte[] text = "{\"name\": \"value\"}".repeat(10_000).getBytes(UTF_8);
        assertThat(rig.call(rig.network, relay.port(), Lane.STREAM, text, LONG).join())
                .isEqualTo(text);
        assertThat(relay.bytes).hasValueLessThan(text.length / 10);
        rig.call(rig.network, relay.port(), Lane.BULK, text, LONG).join();
        assertThat(relay.bytes).hasValueGreaterThan(2L * text.length);
    }

    @Test
    void callsFailOnceTheirNodeStopsAndNotAtTheirTimeout() {
        CompletableFuture<Void> asked = new CompletableFuture<>();
        WireListener listener = new WireListener(rig.nodeLoop, Rig.PLAIN, request -> {
            asked.complete(null);
            return new CompletableFuture<>();
        });
        CompletableFuture<byte[]> underWay = rig.call(rig.listen(listener), ONE);
        asked.join();
        listener.close();
        assertThatThrownBy(underWay::join).hasCauseInstanceOf(Unavailable.class).hasMessageNotContaining("within");
    }

    @Test
    void aLongLagFailsOnlyTheCallsThatAreTooShortForIt() throws IOException {
        Relay relay = rig.relayTo(rig.listen(ECHO));
        relay.oneWay = Duration.ofMillis(3500);
        CompletableFuture<byte[]> patient = rig.call(relay.port(), ONE);
        assertThatThrownBy(rig.call(rig.network, relay.port(), Lane.CLIENT, ONE, Duration.ofMillis(50))::join)
                .hasMessageContaining("no answer within 50 ms");
        assertThat(patient.join()).isEqualTo(ONE);
    }

    @Test
    void aConnectionThatACutHasSilencedIsReplacedAndItsCallsAreNotSentAgain() throws IOException {
        List<Byte> served = new CopyOnWriteArrayList<>();
        Relay relay = rig.relayTo(rig.listen(request -> {
            served.add(request[0]);
            return ECHO.serve(request);
        }));
        rig.call(relay.port(), ONE).join();
        relay.cut();
        CompletableFuture<byte[]> lost = rig.call(relay.port(), new byte[] {2});
        relay.heal();
        assertThatThrownBy(lost::join).hasMessageContaining("fell silent");
        rig.call(relay.port(), new byte[] {3}).join();
        assertThat(served).containsExactly((byte) 1, (byte) 3);
    }

    @Test
    void aSilencedConnectionIsReplacedDuringALagToo() throws IOException {
        Relay relay = rig.relayTo(rig.listen(ECHO));
        rig.call(relay.port(), ONE).join();
        relay.oneWay = Duration.ofMillis(1700);
        relay.heal();
        assertThatThrownBy(rig.call(rig.network, relay.port(), Lane.CLIENT, ONE, Duration.ofSeconds(50))::join)
                .hasMessageContaining("fell silent");
        assertThat(rig.call(relay.port(), ONE).join()).isEqualTo(ONE);
    }

    @Test
    void aNodeThatReadsNothingFillsOnlyItsOwnQueue() {
        int deaf = rig.listen(new WireListener(rig.nodeLoop, Rig.PLAIN, request -> new CompletableFuture<>(), 8 << 20));
        int sound = rig.listen(ECHO);
        WireNetwork small = new WireNetwork(rig.callerLoop, Rig.PLAIN, 4 << 20);
        byte[] large = new byte[1 << 20];
        CompletableFuture<?>[] calls = Stream.generate(() -> rig.call(small, deaf, Lane.CLIENT, large, LONG))
                .limit(200)
                .toArray(CompletableFuture<?>[]::new);
        assertThatThrownBy(CompletableFuture.anyOf(calls)::join).hasMessageContaining("too much is waiting");
        assertThat(rig.call(small, sound, Lane.CLIENT, large, LONG).join()).hasSize(large.length);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 5})
    void nodesThatReadNothingLeaveTheRoomToThoseThatAnswer(int deafNodes) {
        WireNetwork small = new WireNetwork(rig.callerLoop, Rig.PLAIN, 32 << 20);
        byte[] large = new byte[1_000_000];
        int sound = rig.listen(request -> CompletableFuture.completedFuture(ONE));
        for (int node = 0; node < deafNodes; node++) {
            int deaf = rig.listen(
                    new WireListener(rig.nodeLoop, Rig.PLAIN, request -> new CompletableFuture<>(), 8 << 20));
            assertThat(Stream.generate(() -> rig.call(small, deaf, Lane.CLIENT, large, LONG))
                            .limit(60)
                            .toList())
                    .anyMatch(CompletableFuture::isCompletedExceptionally);
        }

        List<byte[]> answers = rig.callerLoop.await(() -> Async.map(
                Collections.nCopies(32 / (deafNodes + 2), large),
                request -> small.call("127.0.0.1:" + sound, false, Lane.CLIENT, request, LONG)));

        assertThat(answers).containsOnly(ONE);
    }
}
