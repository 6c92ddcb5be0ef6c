package dev.decant.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.protocol.port.Unavailable;
import dev.decant.store.port.Image;
import dev.decant.store.port.Network.Lane;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FilesTest {
    private static final byte[] BYTES = Rig.noise(1, 3 * FileRequest.MOST_BYTES + 17);
    private static final long ID = 7;

    @AutoClose
    private final Rig rig = new Rig();

    private final AtomicLong charged = new AtomicLong();

    @AutoClose
    private final WireFiles builder = new WireFiles("builder:1", Rig.PLAIN, charged::addAndGet);

    @AutoClose
    private final WireFiles receiver = new WireFiles("receiver:1", Rig.PLAIN, nanos -> {}, Rig.LONG);

    private OnDisk file;
    private int port;

    private record OnDisk(FileChannel channel, long bytes, CompletableFuture<String> closer)
            implements WireFiles.InFile {
        @Override
        public void read(long at, ByteBuffer into) {
            Image.of(List.of(BYTES)).read(at, into);
        }

        @Override
        public void close() {
            try {
                channel.close();
                closer.complete(Thread.currentThread().getName());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    @BeforeEach
    void offer(@TempDir Path folder) throws IOException {
        file = new OnDisk(
                FileChannel.open(Files.write(folder.resolve("file"), BYTES)), BYTES.length, new CompletableFuture<>());
        builder.offer(ID, file);
        port = rig.listen(new WireListener(rig.nodeLoop, Rig.PLAIN, Rig.ECHO).serving(builder));
    }

    private static byte[] fetch(WireFiles by, int port) {
        return by.offeredAt("127.0.0.1:" + port, ID, BYTES.length)
                .parts(BYTES.length)
                .get(0);
    }

    @Test
    void aFileIsFetchedWhileTheBuildersLoopStandsStillAndItsSendingIsCharged() {
        assertThat(fetch(receiver, port)).isEqualTo(BYTES);
        CompletableFuture<Void> fetched = new CompletableFuture<>();
        rig.nodeLoop.execute(fetched::join);
        try {
            assertThat(fetch(receiver, port)).isEqualTo(BYTES);
        } finally {
            fetched.complete(null);
        }
        assertThat(charged.get()).isPositive();
    }

    @Test
    void aNodeReadsItsOwnOfferWithoutAConnection() {
        assertThat(builder.offeredAt("builder:1", ID, BYTES.length).parts(100).get(1))
                .isEqualTo(Arrays.copyOfRange(BYTES, 100, 200));
    }

    @Test
    void aWithdrawnFileIsClosedBesideTheLoopAndCannotBeFetched() {
        assertThat(fetch(receiver, port)).isEqualTo(BYTES);
        assertThat(builder.offeredBytes()).isEqualTo(BYTES.length);
        builder.withdraw(ID);

        assertThat(file.closer.join()).startsWith("files");
        assertThat(builder.offeredBytes()).isZero();
        assertThatThrownBy(() -> fetch(receiver, port))
                .isInstanceOf(Unavailable.class)
                .hasMessageContaining(WireFiles.GONE);
    }

    @Test
    void nothingBeyondAFileIsSent() {
        Image longer = receiver.offeredAt("127.0.0.1:" + port, ID, Long.MAX_VALUE);
        for (long at : List.of(BYTES.length - 9L, Long.MAX_VALUE, -1L)) {
            assertThatThrownBy(() -> longer.read(at, ByteBuffer.allocate(10))).isInstanceOf(Unavailable.class);
        }
        assertThat(fetch(receiver, port)).isEqualTo(BYTES);
    }

    @Test
    void aWrongSecretGetsNoFile() {
        try (WireFiles stranger = new WireFiles("", new WireCredentials(List.of("another"), null), nanos -> {})) {
            assertThatThrownBy(() -> fetch(stranger, port)).hasMessageContaining("does not accept this secret");
        }
    }

    @Test
    void aSilentBuilderFailsItsOtherFilesAtOnceUntilItOffersAnother() throws IOException {
        Relay relay = rig.relayTo(port);
        try (WireFiles hasty = new WireFiles("", Rig.PLAIN, nanos -> {}, Duration.ofSeconds(2))) {
            Image next = hasty.offeredAt("127.0.0.1:" + relay.port(), ID, BYTES.length);
            relay.cut();
            assertThatThrownBy(() -> fetch(hasty, relay.port())).hasMessageContaining("fallen silent");
            relay.heal();

            assertThatThrownBy(() -> next.parts(10)).hasMessageContaining("fallen silent");
            assertThat(fetch(hasty, relay.port())).isEqualTo(BYTES);
        }
    }

    @Test
    void aMemberThatAsksForAnythingElseLosesOnlyItsConnection() throws IOException {
        byte[] hello = new Hello(Lane.FILES, false, Rig.PLAIN.proofs().get(0)).encode();
        for (byte[] request : List.of(new byte[5], Rig.noise(2, FileRequest.BYTES), new byte[1000])) {
            Socket socket = rig.stranger(port);
            socket.getOutputStream().write(Rig.frame(FrameHead.Kind.HELLO, 0, hello));
            socket.getInputStream().readNBytes(FrameHead.BYTES);
            socket.getOutputStream().write(Rig.frame(FrameHead.Kind.REQUEST, 1, request));
            Rig.awaitEnd(socket);
        }
        assertThat(fetch(receiver, port)).isEqualTo(BYTES);
    }
}
