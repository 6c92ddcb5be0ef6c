package dev.decant.store.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class MissedTimeTest {
    private static final long SECOND = 1_000_000;
    private static final int NODES = 6;

    private final long[] ahead = new long[NODES];
    private long trueMicros = 1_800_000_000 * SECOND;
    private long ownMicros = -17 * SECOND;
    private final MissedTime time = new MissedTime(() -> ownMicros * 1000);

    @Test
    void aPauseCountsOnceWhateverTheClocksShow() {
        ahead[1] = -3600 * SECOND;
        ahead[2] = 7200 * SECOND;
        askAll();

        trueMicros += 30 * SECOND;
        ask(1, 2, 0, 0);
        assertThat(missedSeconds()).isEqualTo(30);
        askAll();
        assertThat(missedSeconds()).isEqualTo(30);
    }

    @Test
    void nodesThatWereNeverAskedTellOfAPauseToo() {
        ask(0, 1, 0, 0);
        trueMicros += 30 * SECOND;
        ask(2, 3, 0, 0);

        assertThat(missedSeconds()).isEqualTo(30);
    }

    @Test
    void aClockThatWasSetBackHidesNoLaterPause() {
        askAll();
        ahead[0] -= 3600 * SECOND;
        askAll();
        trueMicros += 30 * SECOND;
        ask(0, 1, 0, 0);

        assertThat(missedSeconds()).isEqualTo(30);
    }

    @Test
    void slowAnswersAndOneClockThatJumpsAreNoPause() {
        Random random = new Random(1);
        askAll();
        for (int i = 0; i < 10_000; i++) {
            ahead[0] = random.nextLong(-86_400 * SECOND, 86_400 * SECOND);
            int one = random.nextInt(NODES);
            int other = (one + random.nextInt(1, NODES)) % NODES;
            ask(one, other, random.nextLong(600 * SECOND), random.nextLong(600 * SECOND));
        }

        assertThat(time.missedNanos()).isZero();
    }

    private void askAll() {
        for (int node = 1; node < NODES; node++) {
            ask(node - 1, node, 0, 0);
        }
    }

    private void ask(int one, int other, long there, long back) {
        long askedAt = time.micros();
        long answeredAt = trueMicros + there;
        trueMicros += there + back;
        ownMicros += there + back;
        time.heard(askedAt, "n" + one, answeredAt + ahead[one], "n" + other, answeredAt + ahead[other]);
    }

    private long missedSeconds() {
        return time.missedNanos() / 1000 / SECOND;
    }
}
