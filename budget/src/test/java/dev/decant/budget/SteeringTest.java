package dev.decant.budget;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SteeringTest {
    /** A node with a write in each millisecond. Work delays a share of them that grows with the budget, and so may its host. */
    private static final class Node {
        private final Random random;
        private long now = 1_000_000;
        private long stalledUntil;
        final Steering steering = new Steering(() -> now);

        Node(int seed) {
            random = new Random(seed);
        }

        double run(int rounds, double delayedAtFullPart, double stallsASecond, boolean isBinding) {
            for (int round = 0; round < rounds; round++) {
                long end = now + Rests.ROUND_MILLIS;
                for (long began = now; began < end; began++) {
                    if (random.nextDouble() < stallsASecond / 1000) {
                        stalledUntil = began + random.nextInt(40);
                    }
                    boolean meetsWork =
                            Rests.millisLeftAt(began) == 0 && random.nextDouble() < delayedAtFullPart * steering.part();
                    long nanos = 500_000
                            + random.nextInt(500_000)
                            + 1_000_000 * (Math.max(0, stalledUntil - began) + (meetsWork ? 5 : 0));
                    now = began + nanos / 1_000_000;
                    steering.wrote(nanos);
                }
                now = end;
                steering.endRound(true, isBinding);
            }
            return steering.part();
        }
    }

    @Test
    void theBudgetFallsUntilOneWaitInAHundredMeetsTheWork() {
        assertThat(new Node(1).run(120, 0.04, 0, true)).isBetween(0.2, 0.3);
    }

    @Test
    void itRisesAgainOnceClientsFeelNothing() {
        Node node = new Node(1);
        assertThat(node.run(60, 0.5, 0, true)).isBetween(SteeredPart.LEAST, 0.15);
        assertThat(node.run(300, 0, 0, true)).isEqualTo(SteeredPart.MOST);
    }

    @Test
    void aBudgetThatNobodyUsesUpDoesNotRise() {
        assertThat(new Node(1).run(200, 0, 0, false)).isEqualTo(1);
    }

    @Test
    void hostsThatStallHoldBackNoneOfManyNodes() {
        assertThat(IntStream.range(0, 36).mapToDouble(seed -> new Node(seed).run(240, 0, 2, true)))
                .allMatch(part -> part > 0.5);
    }

    @Test
    void everyRoundHasOneRestAndNotAlwaysAtTheSameMoment() {
        assertThat(LongStream.range(0, 100 * Rests.ROUND_MILLIS).filter(it -> Rests.millisLeftAt(it) > 0))
                .hasSize(100 * (int) Rests.REST_MILLIS);
        assertThat(LongStream.range(0, 100).filter(round -> Rests.millisLeftAt(round * Rests.ROUND_MILLIS + 250) > 0))
                .hasSizeBetween(3, 30);
    }
}
