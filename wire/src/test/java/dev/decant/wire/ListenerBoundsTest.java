package dev.decant.wire;

import static dev.decant.wire.Rig.ECHO;
import static dev.decant.wire.Rig.LONG;
import static dev.decant.wire.Rig.awaitEnd;
import static dev.decant.wire.Rig.frame;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.store.port.Network.Lane;
import dev.decant.wire.FrameHead.Kind;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class ListenerBoundsTest {
    private static final byte[] ONE = {1};
    private static final int MIB = 1 << 20;

    @AutoClose
    private final Rig rig = new Rig();

    @Test
    void aWrongSecretIsNamedAndEachAcceptedOneWorks() {
        int port = rig.listen(new WireListener(rig.nodeLoop, new WireCredentials(List.of("old", "new"), null), ECHO));
        assertThatThrownBy(rig.call(port, ONE)::join).hasMessageContaining("does not accept this secret");
        WireNetwork rotated = new WireNetwork(rig.callerLoop, new WireCredentials(List.of("new"), null));
        assertThat(rig.call(rotated, port, Lane.CLIENT, ONE, LONG).join()).isEqualTo(ONE);
    }

    @Test
    void aClaimOfTwoGibibytesOrARequestWithoutAHelloEndsOnlyThatConnection() throws IOException {
        AtomicInteger served = new AtomicInteger();
        int port = rig.listen(request -> ECHO.serve(new byte[] {(byte) served.incrementAndGet()}));
        ByteBuffer claim = ByteBuffer.allocate(FrameHead.BYTES)
                .put((byte) 2)
                .putLong(1)
                .putInt(Integer.MAX_VALUE)
                .putInt(Integer.MAX_VALUE)
                .putInt(0);
        claim.putInt(FrameHead.checksum(claim.array(), claim.position()));
        for (Socket socket : List.of(rig.stranger(port), rig.member(port))) {
            socket.getOutputStream().write(claim.array());
            awaitEnd(socket);
        }
        Socket rude = rig.stranger(port);
        rude.getOutputStream().write(frame(Kind.REQUEST, 1, ONE));
        awaitEnd(rude);
        assertThat(rig.call(port, ONE).join()).containsExactly(1);
    }

    @Test
    void aFloodOfSilentStrangersPushesOutItsOwnOldest() throws IOException {
        int port = rig.listen(ECHO);
        Socket first = rig.stranger(port);
        for (int i = 0; i < 520; i++) {
            rig.stranger(port);
        }
        awaitEnd(first);
        assertThat(rig.call(port, ONE).join()).isEqualTo(ONE);
    }

    @Test
    void theAddressWithTheMostStrangersGivesWay() throws IOException {
        Lobby<String> lobby = new Lobby<>(2);
        InetAddress flooder = InetAddress.getByAddress(new byte[] {127, 0, 0, 2});
        lobby.enter(InetAddress.getLoopbackAddress(), "slow");
        assertThat(lobby.enter(flooder, "first")).isEmpty();
        assertThat(lobby.enter(flooder, "second")).contains("first");
    }

    @Test
    void aCallerThatReadsNoAnswersIsNoLongerServed() throws IOException {
        AtomicInteger served = new AtomicInteger();
        CompletableFuture<Void> begun = new CompletableFuture<>();
        int port = rig.listen(request -> {
            served.incrementAndGet();
            begun.complete(null);
            return ECHO.serve(new byte[MIB]);
        });
        ByteBuffer requests = ByteBuffer.allocate(1000 * (FrameHead.BYTES + 1));
        IntStream.rangeClosed(1, 1000).forEach(id -> requests.put(frame(Kind.REQUEST, id, ONE)));
        rig.member(port).getOutputStream().write(requests.array());
        begun.join();
        for (int i = 0; i < 20; i++) {
            assertThat(rig.call(port, ONE).join()).hasSize(MIB);
        }
        assertThat(served).hasValueLessThan(200);
    }

    @Test
    void aMessageThatNeverEndsGivesWayOnceItsRoomIsNeeded() throws Exception {
        int port = rig.listen(new WireListener(rig.nodeLoop, Rig.PLAIN, ECHO, 8 * MIB));
        Socket endless = rig.member(port);
        endless.getOutputStream().write(frame(Kind.REQUEST, 1, new byte[7 * MIB]), 0, 1000);
        byte[] large = new byte[2 * MIB];
        BooleanSupplier fits = () -> rig.call(port, large)
                .handle((answer, failure) -> failure == null)
                .join();
        while (fits.getAsBoolean()) {
            Thread.sleep(10);
        }
        assertThat(rig.call(rig.network, port, Lane.BULK, large, LONG).join()).hasSize(large.length);
        while (!fits.getAsBoolean()) {
            Thread.sleep(200);
        }
        awaitEnd(endless);
    }
}
