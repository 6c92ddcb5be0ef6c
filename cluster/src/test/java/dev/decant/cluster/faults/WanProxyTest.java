package dev.decant.cluster.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.cluster.layout.Ring;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A caller in site 0 and a callee in site 1, over real sockets. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WanProxyTest {
    private FaultSwitches switches;
    private WanProxy link;
    private Socket caller;
    private Socket callee;

    @BeforeEach
    void connect(@TempDir Path dir) throws IOException {
        LoopbackAddresses addresses = LoopbackAddresses.draw(new Random());
        InetAddress near = InetAddress.getByName(addresses.of(0, 0));
        InetAddress far = InetAddress.getByName(addresses.of(1, 0));
        switches = new FaultSwitches(dir.resolve("switchboard"));
        link = new WanProxy(switches);
        link.listenBeside(far.getHostAddress());
        try (ServerSocket node = new ServerSocket(Ring.INTERNODE_PORT, 1, far)) {
            caller = new Socket(far, WanProxy.PORT, near, 0);
            callee = node.accept();
        }
    }

    @AfterEach
    void hangUp() throws IOException {
        caller.close();
        callee.close();
        link.close();
    }

    @Test
    void aRoundTripTakesAtLeastTheDelayAndIsCounted() throws IOException {
        switches.delay(Duration.ofMillis(200));
        long began = System.nanoTime();

        caller.getOutputStream().write(new byte[] {1, 2, 3});
        callee.getOutputStream().write(callee.getInputStream().readNBytes(3), 0, 2);

        assertThat(caller.getInputStream().readNBytes(2)).containsExactly(1, 2);
        assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThanOrEqualTo(Duration.ofMillis(200));
        assertThat(switches.bytes(0, 1)).isEqualTo(3);
        assertThat(switches.bytes(1, 0)).isEqualTo(2);
    }

    @Test
    void aCutHidesBothBytesAndTheEndUntilItHeals() throws IOException {
        switches.cut(0, 1);
        caller.getOutputStream().write(7);
        caller.close();
        assertSilent(callee);

        switches.heal();
        assertThat(callee.getInputStream().readAllBytes()).containsExactly(7);
    }

    @Test
    void whatIsLostInALagNeverArrives() throws IOException {
        switches.lag(LoopbackAddresses.process(callee.getLocalAddress().getHostAddress()), Duration.ofMinutes(10));
        caller.getOutputStream().write(7);
        callee.setSoTimeout(300);
        while (true) {
            switches.loseWhatIsHeld();
            try {
                assertThat(callee.getInputStream().read()).isEqualTo(-1);
                return;
            } catch (SocketTimeoutException notHeldYet) {
                // The link had not read the byte yet.
            }
        }
    }

    @Test
    void aOneWayCutLeavesTheOtherWayOpen() throws IOException {
        switches.cut(1, 0);
        callee.getOutputStream().write(1);
        caller.getOutputStream().write(2);

        assertThat(callee.getInputStream().read()).isEqualTo(2);
        assertSilent(caller);
    }

    @Test
    void aLongDelayHoldsUpTheSenderAndLosesNothing() throws IOException {
        byte[] sent = new byte[(int) (6 * DelayedStream.WINDOW_BYTES)];
        new Random(1).nextBytes(sent);
        switches.delay(Duration.ofMinutes(10));

        CompletableFuture<Void> sending = CompletableFuture.runAsync(() -> send(sent));
        assertThatThrownBy(() -> sending.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);

        switches.delay(Duration.ofMillis(10));
        assertThat(callee.getInputStream().readNBytes(sent.length)).isEqualTo(sent);
    }

    private void send(byte[] bytes) {
        try {
            caller.getOutputStream().write(bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void assertSilent(Socket socket) throws IOException {
        socket.setSoTimeout(300);
        assertThatThrownBy(() -> socket.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);
        socket.setSoTimeout(0);
    }
}
