package dev.decant.sim.batch;

import static dev.decant.sim.batch.Fleet.WEST;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.sim.machine.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Among hundreds of machines some are always slow or paused. Each of a batch's waits is then long, and must not set its rate. */
class LongWaitsTest {
    /** A round lasts as long as its slowest call, which a silent node makes a timeout or two. */
    @Test
    void aDriverWithLongRoundsKeepsTheMoversBusy() {
        Fleet fleet = new Fleet(1, new Limits() {
            @Override
            public Duration batchRound() {
                return ofSeconds(10);
            }
        });
        assertThat(timeOfBatch(fleet, 1000)).isLessThan(ofMinutes(1));
    }

    @Test
    void moreMovesBeginWhileHandshakesOutwaitAServer() {
        Fleet fleet = new Fleet(1, new Limits() {
            @Override
            public int movesAtOnce() {
                return 8;
            }
        });
        pauseAgainAndAgain(fleet, fleet.deployment.serversOf(WEST).get(0).machine());
        assertThat(timeOfBatch(fleet, 150)).isLessThan(ofMinutes(2));
    }

    private static void pauseAgainAndAgain(Fleet fleet, Machine server) {
        server.pause(ofSeconds(9).toNanos());
        fleet.world.timeline().after(Duration.ofMillis(9050).toNanos(), () -> pauseAgainAndAgain(fleet, server));
    }

    private static Duration timeOfBatch(Fleet fleet, int moves) {
        List<String> tables = Fleet.names("t", moves);
        fleet.create(tables, "hot", "", 0);
        fleet.world.runFor(ofSeconds(30));
        long began = fleet.world.timeline().now();
        fleet.apply(tables, "placement=cold retain=1h");
        fleet.await(ofMinutes(20), () -> fleet.batch().hasEnded());
        assertThat(fleet.batch().progress().moves().promoted()).isEqualTo(moves);
        return Duration.ofNanos(fleet.world.timeline().now() - began);
    }
}
