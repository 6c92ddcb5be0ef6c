package dev.decant.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class BacklogPaceTest {
    private final TestLoop loop = new TestLoop(1);
    private long keysASecond = 100;
    private final BacklogPace pace = new BacklogPace(loop.of(() -> true), 128, () -> keysASecond);

    private void receiveBacklog(Duration busyAfterEach) {
        for (int i = 0; i < 20; i++) {
            pace.arrived(true);
            loop.stall(busyAfterEach);
            loop.pass(Duration.ofMillis(5));
        }
    }

    private Duration timeForThreeCredits() {
        Duration before = loop.now();
        pace.credit();
        pace.credit();
        loop.await(pace.credit());
        return loop.now().minus(before);
    }

    private void assertUnpaced() {
        assertThat(pace.mostEntries()).isZero();
        assertThat(timeForThreeCredits()).isZero();
    }

    @Test
    void aLateLoopTakesSmallBatchesWithRestsUntilItHasTimeAgain() {
        receiveBacklog(Duration.ofMillis(50));
        assertThat(pace.mostEntries()).isEqualTo(128);
        assertThat(timeForThreeCredits()).isEqualTo(BacklogPace.LONGEST_REST.multipliedBy(3));
        receiveBacklog(Duration.ofMillis(3));
        assertUnpaced();
    }

    @Test
    void aBacklogStillOutrunsHeavyTraffic() {
        keysASecond = 3_200;
        receiveBacklog(Duration.ofMillis(50));
        assertThat(timeForThreeCredits()).isEqualTo(Duration.ofMillis(30));
    }

    @Test
    void aStreamThatHasCaughtUpNeverRests() {
        receiveBacklog(Duration.ofMillis(50));
        pace.arrived(false);
        assertUnpaced();
    }

    @Test
    void norDoesOneWithHardlyAnyClients() {
        keysASecond = 5;
        receiveBacklog(Duration.ofMillis(50));
        assertUnpaced();
    }
}
