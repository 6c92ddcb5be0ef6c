package dev.decant.budget;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.decant.protocol.port.BudgetUse;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SteeringTest {
    /** A server with a request in each millisecond. Work delays a share of its writes that grows with the budget, and its host may stall. */
    private static final class Server {
        private final Random random;
        private long now = 1_000_000;
        private long stalledUntil;
        private BudgetUse use = BudgetUse.NONE;
        private double part = 1;
        private long leastNanos = 500_000;
        private long queuedAtFullPart;
        private final Steering steering = new Steering(() -> now, () -> use, percent -> part = percent / 100.0);

        Server(int seed) {
            random = new Random(seed);
        }

        double run(int rounds, double delayedAtFullPart, double stallsASecond, BudgetUse told) {
            use = told;
            long end = now + rounds * Rests.ROUND_MILLIS;
            for (long began = now; began < end; began++) {
                if (random.nextDouble() < stallsASecond / 1000) {
                    stalledUntil = began + random.nextInt(40);
                }
                boolean isRead = began % 2 == 0;
                boolean meetsWork =
                        !isRead && Rests.millisLeftAt(began) == 0 && random.nextDouble() < delayedAtFullPart * part;
                long nanos = leastNanos
                        + (long) (queuedAtFullPart * part)
                        + random.nextInt(500_000)
                        + 1_000_000 * (Math.max(0, stalledUntil - began) + (meetsWork ? 5 : 0));
                now = Math.max(now, began + nanos / 1_000_000);
                steering.count(isRead, nanos);
            }
            return part;
        }
    }

    @Test
    void theBudgetFallsUntilOneRequestInFiftyMeetsTheWork() {
        assertThat(new Server(1).run(90, 0.08, 0, BudgetUse.WANTING)).isBetween(0.2, 0.32);
    }

    @Test
    void itRisesAgainOnceClientsFeelNothing() {
        Server server = new Server(1);
        assertThat(server.run(60, 0.5, 0, BudgetUse.WANTING)).isBetween(SteeredPart.LEAST, 0.15);
        assertThat(server.run(90, 0, 0, BudgetUse.WANTING)).isEqualTo(SteeredPart.MOST);
    }

    @Test
    void aBudgetThatNobodyUsesUpDoesNotRiseAndWithoutWorkItStays() {
        assertThat(new Server(1).run(100, 0, 0, BudgetUse.WORKING)).isEqualTo(1);
        assertThat(new Server(1).run(100, 0.5, 0, BudgetUse.NONE)).isEqualTo(1);
    }

    @Test
    void hostsThatStallHoldNoWorkBack() {
        assertThat(IntStream.range(0, 20)
                        .mapToDouble(seed -> Math.log(new Server(seed).run(200, 0, 2, BudgetUse.WANTING)))
                        .average()
                        .orElseThrow())
                .isPositive();
    }

    @Test
    void queuesThatOutlastTheRestsLowerTheBudgetWithinSeconds() {
        Server server = new Server(1);
        server.run(10, 0, 0, BudgetUse.NONE);
        server.queuedAtFullPart = 4_000_000;
        server.run(8, 0, 0, BudgetUse.WANTING);
        assertThat(IntStream.range(0, 30).mapToDouble(round -> server.run(1, 0, 0, BudgetUse.WANTING)))
                .allMatch(part -> part < 0.3);
    }

    @Test
    void readsThatHaveBecomeSlowerForGoodHoldWorkBackForUnderAMinute() {
        Server server = new Server(1);
        server.run(10, 0, 0, BudgetUse.NONE);
        server.leastNanos = 2_000_000;
        assertThat(server.run(45, 0, 0, BudgetUse.WANTING)).isGreaterThanOrEqualTo(1);
    }

    @Test
    void requestsThatOutlastARestAreNoReasonToRaiseIt() {
        Server server = new Server(1);
        server.leastNanos = 130_000_000;
        assertThat(server.run(100, 0, 0, BudgetUse.WANTING)).isLessThan(1.2);
    }

    @Test
    void aNodeFollowsTheMeanAdviceWithinBoundsAndForgetsIt() {
        Advice advice = new Advice();
        advice.add(25);
        advice.add(100);
        advice.endSample();
        assertThat(advice.part()).isCloseTo(0.5, within(1e-9));

        advice.add(Integer.MAX_VALUE);
        advice.endSample();
        assertThat(advice.part()).isCloseTo(SteeredPart.MOST, within(1e-9));

        IntStream.range(0, 20).forEach(sample -> advice.endSample());
        assertThat(advice.part()).isEqualTo(1);
    }

    @Test
    void everyRoundHasOneRestAndNotAlwaysAtTheSameMoment() {
        assertThat(LongStream.range(0, 100 * Rests.ROUND_MILLIS).filter(it -> Rests.millisLeftAt(it) > 0))
                .hasSize(100 * (int) Rests.REST_MILLIS);
        assertThat(LongStream.range(0, 100).filter(round -> Rests.millisLeftAt(round * Rests.ROUND_MILLIS + 500) > 0))
                .hasSizeBetween(3, 30);
    }
}
