package dev.decant.storage.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SyncRestraintTest {
    private final SyncRestraint restraint = new SyncRestraint();

    @Test
    void workThatSlowsSyncsIsHeldBackButNeverAltogether() {
        sample(100, 1, false);
        assertThat(sample(100, 1, true)).isEqualTo(1);
        assertThat(sample(100, 3, true)).isLessThan(1);
        IntStream.range(0, 100).forEach(i -> sample(100, 3, true));
        assertThat(sample(100, 3, true)).isEqualTo(0.2);
        IntStream.range(0, 10).forEach(i -> sample(100, 1, true));
        assertThat(sample(100, 1, true)).isEqualTo(1);
    }

    @Test
    void aDiskThatIsSlowAnywayOrHasHardlyAnyClientsHoldsNothingBack() {
        assertThat(sample(100, 20, true)).isEqualTo(1);
        sample(100, 20, false);
        assertThat(sample(100, 25, true)).isEqualTo(1);
        assertThat(sample(3, 500, true)).isEqualTo(1);
    }

    private double sample(int syncs, long millis, boolean hadBackgroundWork) {
        IntStream.range(0, syncs).forEach(i -> restraint.synced(millis * 1_000_000));
        return restraint.sample(hadBackgroundWork);
    }
}
