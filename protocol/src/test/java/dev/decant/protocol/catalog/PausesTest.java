package dev.decant.protocol.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Test;

class PausesTest {
    private static final OrderRank RANK = new OrderRank("1".repeat(OrderRank.KEY_LENGTH));

    @Test
    void theCountsOfAnEarlierVersionMeanWhatTheyMeant() {
        List<Fact> facts = new ArrayList<>();
        for (int count = 1; count < 8192; count++) {
            facts.add(new Fact.Toggled(RANK, count));
            assertThat(Pauses.of(facts).isPaused()).isEqualTo(count % 2 == 1);
        }
    }

    /** Operators steer in one site and the batch in another, which hear of each other now and then, or at once. */
    @Test
    void onlyAnOperatorEndsAPauseByHand() {
        for (int seed = 0; seed < 2_000; seed++) {
            Random random = new Random(seed);
            boolean lags = seed % 2 == 0;
            List<Fact> west = new ArrayList<>();
            List<Fact> east = lags ? new ArrayList<>() : west;
            boolean isPausedByHand = false;
            long wishes = 0;
            for (int step = 0; step < 12; step++) {
                switch (random.nextInt(5)) {
                    case 0 -> {
                        write(west, Pauses::toPauseByHand);
                        isPausedByHand = true;
                    }
                    case 1 -> {
                        write(west, Pauses::toResumeByHand);
                        isPausedByHand = false;
                        assertThat(Pauses.of(west).isPaused()).isFalse();
                    }
                    case 2 -> {
                        long wish = ++wishes;
                        write(east, it -> it.toFollowBatch(wish));
                    }
                    case 3 -> west.addAll(List.copyOf(east));
                    default -> east.addAll(List.copyOf(west));
                }
                List<Fact> all = new ArrayList<>(west);
                all.addAll(east);
                Pauses merged = Pauses.of(all);
                if (isPausedByHand || wishes % 2 == 0) {
                    assertThat(merged.isPaused()).as("seed %d", seed).isEqualTo(isPausedByHand);
                }
                if (!lags) {
                    assertThat(merged.latest() % 2 == 1)
                            .as("for an earlier version, in seed %d", seed)
                            .isEqualTo(merged.isPaused());
                }
            }
        }
    }

    @Test
    void aBatchLiftsOnlyItsOwnPause() {
        int lifted = after(4097).toLiftPauseOfBatch();

        assertThat(after(4097, lifted).isPaused()).isFalse();
        assertThat(after(4097, lifted, after().toPauseByHand()).isPaused()).isTrue();
        assertThat(after(4097, lifted, after(4097).toPauseByHand()).isPaused()).isTrue();
    }

    @Test
    void aResumeAtAServerOfAnEarlierVersionLiftsEveryPause() {
        int batchResumed = after(1, 4097).toFollowBatch(2);

        assertThat(after(1, 4097, 4098).isPaused()).isFalse();
        assertThat(after(1, 4097, batchResumed, batchResumed + 1).isPaused()).isFalse();
    }

    private static Pauses after(int... counts) {
        return Pauses.of(Arrays.stream(counts)
                .<Fact>mapToObj(count -> new Fact.Toggled(RANK, count))
                .toList());
    }

    private static void write(List<Fact> facts, ToIntFunction<Pauses> next) {
        Pauses seen = Pauses.of(facts);
        if (next.applyAsInt(seen) > seen.latest()) {
            facts.add(new Fact.Toggled(RANK, next.applyAsInt(seen)));
        }
    }
}
