package dev.decant.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeletePaceTest {
    private static final long BACKLOG = 2500L << 20;

    private final DeletePace pace = new DeletePace();
    private long largestStep;

    @ParameterizedTest
    @ValueSource(longs = {0, 1_000_000, 10_000_000})
    void aBacklogGoesInTimeHoweverLateEachWaitEnds(long lateNanos) {
        assertThat(free(BACKLOG, lateNanos)).isLessThan(DeletePace.WITHIN.plusSeconds(1));
        assertThat(largestStep).isLessThan(4 << 20);
    }

    @Test
    void whileThereIsTimeStepsStaySmallAndLeaveTheDiskMostlyFree() {
        assertThat(free(100 << 20, 0)).isGreaterThan(Duration.ofMillis(390));
        assertThat(largestStep).isEqualTo(DeletePace.LEAST_STEP_BYTES);
    }

    @Test
    void aHoldIsNotMadeUpFor() {
        pace.begin(BACKLOG);
        pace.afterStep(Duration.ofMinutes(1).toNanos(), 250_000, true);
        assertThat(pace.stepBytes()).isLessThan(2 << 20);
    }

    /** On a disk that takes a millisecond for each MiB. */
    private Duration free(long backlog, long lateNanos) {
        pace.begin(backlog);
        long nanos = 0;
        long waited = 0;
        for (long left = backlog; left > 0; ) {
            long step = pace.stepBytes();
            long took = (step * 1_000_000) >> 20;
            largestStep = Math.max(largestStep, step);
            left -= step;
            waited = pace.afterStep(waited, took, true) + lateNanos;
            nanos += took + waited;
        }
        return Duration.ofNanos(nanos);
    }
}
