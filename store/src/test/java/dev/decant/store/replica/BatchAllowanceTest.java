package dev.decant.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class BatchAllowanceTest {
    private static final long START = -5000;
    private static final long EACH = 100;

    private final BatchAllowance allowance = new BatchAllowance(Duration.ofNanos(EACH), START);

    @Test
    void aBurstIsFreeAndAFloodIsForgottenSoon() {
        for (int batch = 1; batch <= 1000; batch++) {
            allowance.count(START);
            assertThat(allowance.isSpent(START)).isEqualTo(batch > BatchAllowance.BURST);
        }

        assertThat(allowance.isSpent(START + 2 * EACH)).isFalse();
    }

    @Test
    void aSlowFlowNeverSpendsIt() {
        for (long now = START; now < 1000 * EACH; now += EACH) {
            allowance.count(now);
            assertThat(allowance.isSpent(now)).isFalse();
        }
    }
}
