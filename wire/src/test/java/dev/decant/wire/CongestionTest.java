package dev.decant.wire;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CongestionTest {
    private final Congestion congestion = new Congestion(0);
    private long now;

    private void hear(long afterMillis, boolean endsWithinFrame) {
        now += MILLISECONDS.toNanos(afterMillis);
        congestion.heard(now, endsWithinFrame);
    }

    @Test
    void itLastsAcrossTheEndsOfFramesAndUntilSoonAfterTheLastByte() {
        for (int packet = 1; packet < 1000; packet++) {
            hear(100, packet % 20 != 0);
            assertThat(congestion.holdsAt(now)).isEqualTo(packet > 6);
        }

        assertThat(congestion.holdsAt(now + MILLISECONDS.toNanos(2000))).isTrue();
        assertThat(congestion.holdsAt(now + MILLISECONDS.toNanos(4000))).isFalse();
    }

    @Test
    void aBusyConnectionThatRestsBetweenFramesHasNone() {
        for (int frame = 0; frame < 1000; frame++) {
            hear(60, true);
            hear(40, false);
            assertThat(congestion.holdsAt(now)).isFalse();
        }
    }
}
