package dev.decant.mover.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.mover.pacing.RequestTimer.LatencySample;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ThrottleTest {
    private static final Limits LIMITS = Limits.STANDARD;

    private final Random random = new Random(1);
    private final Throttle throttle = new Throttle(LIMITS);

    /** The copy slows writes in proportion to its rate, and doubles their latency at the rate given. */
    @ParameterizedTest
    @ValueSource(doubles = {100e6, 1e9, 10e9})
    void itFindsTheRateAtWhichClientsAreJustWithinTheTolerance(double doublingRate) {
        LatencySample quiet = hearQuiet();
        LatencySample busy = LatencySample.empty();
        for (int n = 0; n < 2_000; n++) {
            LatencySample sample = sample(1, 1 + throttle.bytesPerSecond() / doublingRate);
            throttle.busy(sample, true);
            if (n >= 1_000) {
                busy.add(sample);
            }
        }

        assertThat(busy.writes().exceededBy(0.01) / quiet.writes().exceededBy(0.01))
                .isBetween(1.1, 1.2);
    }

    @Test
    void itTakesAllTheRoomWhenThereAreNoClients() {
        hearQuiet();
        for (int n = 0; n < 12; n++) {
            throttle.busy(LatencySample.empty(), true);
        }

        assertThat(throttle.bytesPerSecond()).isEqualTo(LIMITS.mostBytesPerSecond());
    }

    @Test
    void aCopyGoesOnHoweverSlowClientsAre() {
        hearQuiet();
        long least = Long.MAX_VALUE;
        for (int n = 0; n < 100; n++) {
            throttle.busy(sample(10, 1), true);
            least = Math.min(least, throttle.bytesPerSecond());
        }

        assertThat(least).isEqualTo(LIMITS.leastBytesPerSecond());
    }

    @Test
    void whileHoldingBackHelpsClientsTheRateStaysLow() {
        hearQuiet();
        long most = 0;
        for (int n = 0; n < 2_000; n++) {
            double slowdown = 1 + throttle.bytesPerSecond() / (double) LIMITS.firstBytesPerSecond();
            throttle.busy(sample(slowdown, slowdown), true);
            most = n < 100 ? 0 : Math.max(most, throttle.bytesPerSecond());
        }

        assertThat(most).isLessThan(LIMITS.firstBytesPerSecond() * 2 / 5);
    }

    @Test
    void theRateRisesNeitherUntestedNorBeforeItIsKnownWhatIsSlow() {
        throttle.busy(sample(0.1, 0.1), true);
        hearQuiet();
        throttle.busy(sample(0.1, 0.1), false);

        assertThat(throttle.bytesPerSecond()).isEqualTo(LIMITS.firstBytesPerSecond());
    }

    @Test
    void aDisturbanceJustBeforeACopyIsNotTakenForNormal() {
        hearQuiet();
        for (int n = 0; n < 15; n++) {
            throttle.quiet(sample(5, 5));
        }
        throttle.busy(sample(2, 2), true);

        assertThat(throttle.bytesPerSecond()).isLessThan(LIMITS.firstBytesPerSecond());
    }

    @Test
    void norIsOneThatLeftTheMedianAlone() {
        hearQuiet();
        for (int n = 0; n < 10; n++) {
            LatencySample mostlyFine = sample(1, 1);
            mostlyFine.add(new LatencySample(latencies(200, 20e6), latencies(40, 50e6)));
            throttle.quiet(mostlyFine);
        }
        throttle.busy(sample(2, 2), true);

        assertThat(throttle.bytesPerSecond()).isLessThan(LIMITS.firstBytesPerSecond());
    }

    private LatencySample hearQuiet() {
        LatencySample all = LatencySample.empty();
        for (int n = 0; n < 40; n++) {
            LatencySample sample = sample(1, 1);
            throttle.quiet(sample);
            all.add(sample);
        }
        return all;
    }

    private LatencySample sample(double readSlowdown, double writeSlowdown) {
        return new LatencySample(latencies(1_000, 2e6 * readSlowdown), latencies(200, 5e6 * writeSlowdown));
    }

    private LatencyHistogram latencies(int count, double medianNanos) {
        LatencyHistogram latencies = new LatencyHistogram();
        for (int n = 0; n < count; n++) {
            latencies.record((long) (medianNanos * Math.exp(0.3 * random.nextGaussian())));
        }
        return latencies;
    }
}
