package dev.decant.mover.copy;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.pacing.Precedence;
import org.junit.jupiter.api.Test;

class FillAllowanceTest {
    private final FillAllowance allowance = new FillAllowance(Precedence.Rank.NONE);

    private boolean isOverdueAfter(long bytes, long sizeByThen) {
        allowance.spend(bytes, () -> completedFuture(sizeByThen)).join();
        return allowance.isOverdue();
    }

    @Test
    void aTableThatWasOnlyLargerThanItSeemedKeepsToTheLimits() {
        allowance.beginPass(1000, 10);

        for (int chunk = 0; chunk < 20; chunk++) {
            assertThat(isOverdueAfter(500, 1010)).isFalse();
        }
    }

    @Test
    void eachPassMayReadTwiceWhatTheTableHadBeforeTheFirst() {
        for (long measured : new long[] {1000, 50_000}) {
            allowance.beginPass(measured, 10);

            assertThat(isOverdueAfter(2000, 50_000)).isFalse();
            assertThat(isOverdueAfter(1, 50_000)).isTrue();
        }
    }
}
