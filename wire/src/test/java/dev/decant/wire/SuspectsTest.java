package dev.decant.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class SuspectsTest {
    private static final InetAddress FROM = InetAddress.getLoopbackAddress();
    private static final long HANDSHAKE_NANOS = Duration.ofMillis(10).toNanos();

    private final Suspects suspects = new Suspects();
    private final Executor handshakes = suspects.handshakeOf(FROM, () -> true);

    @Test
    void handshakesOfAnAddressThatHasFailedGetAQuarterOfACore() {
        suspects.add(FROM);
        long began = System.nanoTime();

        for (int i = 0; i < 20; i++) {
            handshakes.execute(SuspectsTest::work);
        }
        CompletableFuture.runAsync(() -> {}, handshakes).join();

        assertThat((System.nanoTime() - began) / 4).isGreaterThanOrEqualTo(20 * HANDSHAKE_NANOS);
    }

    @Test
    void theyHoldUpNoAddressThatHasShownItsCredentials() {
        CompletableFuture<Void> over = new CompletableFuture<>();
        suspects.add(FROM);
        handshakes.execute(over::join);
        CompletableFuture<Void> behind = CompletableFuture.runAsync(() -> {}, handshakes);

        suspects.clear(FROM);
        CompletableFuture.runAsync(() -> {}, handshakes).join();

        assertThat(behind).isNotDone();
        over.complete(null);
    }

    private static void work() {
        for (long end = Suspects.cpuNanos() + HANDSHAKE_NANOS; Suspects.cpuNanos() < end; ) {
            Thread.onSpinWait();
        }
    }
}
