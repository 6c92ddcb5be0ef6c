package dev.decant.mover.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.mover.pacing.RequestTimer.LatencySample;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RepairThrottleTest {
    private static final long MOST = Limits.STANDARD.urgentRepairBytesPerSecond();

    private final RepairThrottle throttle = new RepairThrottle(Limits.STANDARD);

    @BeforeEach
    void hearTheUsual() {
        throttle.idle(sampleOf(2));
    }

    @Test
    void itStartsSlowlyAndTakesAllThatClientsDoNotMiss() {
        assertThat(throttle.bytesPerSecond()).isLessThan(MOST / 16);
        for (int n = 0; n < 20; n++) {
            throttle.busy(sampleOf(3));
        }
        assertThat(throttle.bytesPerSecond()).isEqualTo(MOST);
    }

    @Test
    void itHoldsBelowTheRateThatSwampsTheNodesAndNeverStops() {
        long swamping = MOST / 8;
        for (int n = 0; n < 100; n++) {
            throttle.busy(sampleOf(throttle.bytesPerSecond() > swamping ? 200 : 2));
            assertThat(throttle.bytesPerSecond()).isLessThan(swamping * 3 / 2);
        }
        for (int n = 0; n < 100; n++) {
            throttle.busy(sampleOf(200));
        }
        assertThat(throttle.bytesPerSecond()).isEqualTo(Limits.STANDARD.routineRepairBytesPerSecond());
    }

    @Test
    void clientsWhoAreMostlyALittleSlowDoNotHoldItUnderTheRoutineRate() {
        for (int n = 0; n < 100; n++) {
            throttle.busy(sampleOf(n % 5 == 0 ? 3 : 5));
            assertThat(throttle.bytesPerSecond()).isGreaterThanOrEqualTo(Limits.STANDARD.routineRepairBytesPerSecond());
        }
    }

    @Test
    void itAlmostStopsWhileClientsAreAboutToBeRefused() {
        for (int n = 0; n < 10; n++) {
            throttle.busy(sampleOf(1_000));
        }
        assertThat(throttle.bytesPerSecond()).isBetween(1L, Limits.STANDARD.routineRepairBytesPerSecond() / 2);
    }

    @Test
    void withoutClientsItIsAtFullSpeedFromTheStart() {
        throttle.idle(LatencySample.empty());
        assertThat(throttle.bytesPerSecond()).isEqualTo(MOST);
    }

    private static LatencySample sampleOf(long millis) {
        LatencySample sample = LatencySample.empty();
        for (int n = 0; n < 100; n++) {
            sample.writes().record(millis * 1_000_000);
        }
        return sample;
    }
}
