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
        IntStream.range(0, 8).forEach(batch -> throttle.admit(1_000));

        assertThat(waits).startsWith(Duration.ZERO, Duration.ofSeconds(1)).endsWith(Duration.ofSeconds(7));
        assertThatThrownBy(() -> throttle.admit(100))
                .isInstanceOfSatisfying(
                        Problem.class, it -> assertThat(it.status()).isEqualTo(429));
        assertThat(throttle.admit(99)).isDone();
    }

    @Test
    void anImportIsFreeAgainOnceTheBacklogHasGone() {
        assertThat(throttle.admit(1_000)).isNotDone();

        hasBacklog = false;
        now += Duration.ofSeconds(2).toNanos();

        assertThat(throttle.admit(1_000)).isDone();
    }
}
