package dev.decant.wire.process;

import static dev.decant.wire.process.Ticks.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class TicksTest {
    private final Random random = new Random(1);

    @Test
    void noTaskRunsLateOrAtOnce() {
        for (int i = 0; i < 20_000; i++) {
            long delay = random.nextBoolean() ? random.nextInt(60) * SECOND / 4 : random.nextLong(15 * SECOND);

            assertThat(new Ticks(moment()).shorten(moment(), delay)).isBetween(delay / 3, delay);
        }
    }

    @Test
    void aTaskComesToRunAtTheMultiplesOfItsPeriodAndNoMoreOften() {
        for (int i = 0; i < 1000; i++) {
            long period = (1 + i % 10) * SECOND;
            Ticks ticks = new Ticks(moment());
            long now = moment();
            for (int round = 0; round < 12; round++) {
                now = nextRun(ticks, now, period);
            }

            assertThat((now - ticks.phase()) % period).isZero();
            assertThat(nextRun(ticks, now, period)).isEqualTo(now + period);
            assertThat(Ticks.CYCLE % period).isZero();
        }
    }

    private long nextRun(Ticks ticks, long began, long period) {
        long ended = began + random.nextLong(SECOND / 2);
        return ended + ticks.shorten(ended, period);
    }

    private long moment() {
        return random.nextLong(-Ticks.CYCLE, Ticks.CYCLE);
    }
}
