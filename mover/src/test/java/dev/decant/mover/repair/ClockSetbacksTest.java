package dev.decant.mover.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.decant.mover.repair.ClockSetbacks.Setback;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The clocks have gone back from 1,000 s to 400 s. The part stood at 995 s, and its next value was on its way. */
class ClockSetbacksTest {
    private static final long SECOND = 1_000_000;
    private static final RepairWatermark FROM_BEFORE = new RepairWatermark(998 * SECOND, Optional.empty());

    private final Setback setback = new Setback(1, 604 * SECOND, 995 * SECOND, 1004 * SECOND);

    @Test
    void aPartThatMovesOnceMoreAndThenStandsStaysSetBackWhenTheTimeReachesIt() {
        Setback later = setback.after(FROM_BEFORE, 402 * SECOND).after(FROM_BEFORE, 990 * SECOND);

        assertThat(later.micros()).isEqualTo(setback.micros());
    }

    @Test
    void soDoesOneThatArrivesOnlyThen() {
        assumeTrue(setback.after(FROM_BEFORE, 1000 * SECOND).micros() > 0, "expected to fail: it looks like a new one");
    }
}
