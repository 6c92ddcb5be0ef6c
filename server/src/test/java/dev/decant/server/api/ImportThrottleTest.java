package dev.decant.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.server.http.Problem;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ImportThrottleTest {
    private final List<Duration> waits = new ArrayList<>();
    private long now;
    private boolean hasBacklog = true;

    private final ProtocolLoop loop = (ProtocolLoop) Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {ProtocolLoop.class}, (proxy, method, arguments) -> {
                if (method.getName().equals("after")) {
                    waits.add((Duration) arguments[0]);
                }
                return now;
            });
    private final ImportThrottle throttle = new ImportThrottle(loop, () -> completedFuture(hasBacklog));

    @Test
    void behindABacklogAnImportIsSpacedOutAndThenRefusedButOtherWritesAreNot() {
        IntStream.range(0, 8).forEach(batch -> throttle.admit("import", 1_000, 0));

        assertThat(waits).startsWith(Duration.ZERO, Duration.ofSeconds(1)).endsWith(Duration.ofSeconds(7));
        assertThatThrownBy(() -> throttle.admit("import", 100, 0))
                .isInstanceOfSatisfying(
                        Problem.class, it -> assertThat(it.status()).isEqualTo(429));
        assertThat(throttle.admit("import", 99, 0)).isDone();
    }

    @Test
    void smallBatchesAreSlowedOnlyForTheTokenThatWritesMuch() {
        IntStream.range(0, 11)
                .forEach(batch -> assertThat(throttle.admit("import", 99, 0)).isDone());

        assertThat(throttle.admit("import", 99, 0)).isNotDone();
        assertThat(throttle.admit("shop", 99, 0)).isDone();
        assertThat(throttle.admit("import", 0, 1 << 20)).isDone();
    }

    @Test
    void aFewLargeDocumentsCountByTheirBytes() {
        assertThat(throttle.admit("import", 8, 8 << 20)).isDone();

        assertThat(throttle.admit("import", 8, 8 << 20)).isNotDone();
        assertThat(waits).containsExactly(Duration.ofMillis(1048));
    }

    @Test
    void anImportIsFreeAgainOnceTheBacklogHasGone() {
        assertThat(throttle.admit("import", 1_000, 0)).isNotDone();

        hasBacklog = false;
        now += Duration.ofSeconds(2).toNanos();

        assertThat(throttle.admit("import", 1_000, 0)).isDone();
    }
}
