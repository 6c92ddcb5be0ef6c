package dev.decant.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StrangerTurnsTest {
    private final ManualLoop loop = new ManualLoop();
    private final StrangerTurns turns = new StrangerTurns(loop, address -> true);
    private int served;

    @BeforeEach
    void queueACrowd() {
        turns.run(() -> loop.spend(Duration.ofMillis(3)));
        for (int i = 0; i < 1000; i++) {
            Duration cost = Duration.ofMillis(1).plusNanos(i);
            turns.runLater(InetAddress.getLoopbackAddress(), false, () -> {
                served++;
                loop.spend(cost);
            });
        }
    }

    @Test
    void newConnectionsGetAThirdOfASaturatedLoop() {
        assertThat(servedAfter(Duration.ofMillis(300))).isEqualTo(150);
        assertThat(servedAfter(Duration.ofMillis(300))).isEqualTo(150);
    }

    @Test
    void aPauseGivesThemOneBoundedTurnAndThenTurnsAreShortAgain() {
        assertThat(servedAfter(Duration.ofMinutes(1))).isEqualTo(250);
        assertThat(servedAfter(Duration.ofMillis(20))).isEqualTo(10);
        assertThat(servedAfter(Duration.ofMillis(3))).isEqualTo(2);
    }

    private int servedAfter(Duration rest) {
        served = 0;
        loop.pass(rest);
        return served;
    }
}
