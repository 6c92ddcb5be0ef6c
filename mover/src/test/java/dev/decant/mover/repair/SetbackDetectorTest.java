package dev.decant.mover.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.port.ProtocolLoop;
import java.time.Duration;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class SetbackDetectorTest {
    private static final long SECOND = 1_000_000;

    private final Clock clock = new Clock();
    private final SetbackDetector detector = new SetbackDetector(clock, 4 * SECOND);
    private long stamp;

    @Test
    void aPauseAfterAReadHidesNoSetback() {
        read(100, 100, 100);
        read(102, 102, 202);

        clock.setBack = 60 * SECOND;

        assertThat(read(144, 204, 204)).isGreaterThanOrEqualTo(60 * SECOND);
    }

    @Test
    void aPauseBeforeAReadIsNoSetback() {
        read(100, 100, 100);
        read(202, 102, 202);

        assertThat(detector.lacking(204 * SECOND, 204 * SECOND * 1000)).isZero();
    }

    private long read(long rowSeconds, long beganSeconds, long endedSeconds) {
        clock.micros = endedSeconds * SECOND;
        return detector.toNote(++stamp, rowSeconds * SECOND, 0, beganSeconds * SECOND * 1000);
    }

    private static final class Clock implements ProtocolLoop {
        long micros;
        long setBack;

        @Override
        public long nanos() {
            return micros * 1000;
        }

        @Override
        public long wallMicros() {
            return micros - setBack;
        }

        @Override
        public void after(Duration delay, Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void execute(Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public RandomGenerator random() {
            throw new UnsupportedOperationException();
        }
    }
}
