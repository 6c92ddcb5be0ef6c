package dev.decant.sim.batch;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.port.Event;
import dev.decant.store.transfer.TransferCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No byte is copied after a batch's last fill has ended, so the steps that follow it must be quick in every site. */
class BatchEndsTest {
    private static final int SLOW_SITE = 3;

    private final Fleet fleet = new Fleet(1, 1, Limits.STANDARD, "east", "west", "north", "south");
    private final List<Runnable> held = new ArrayList<>();
    private boolean isSlow = true;
    private long promotedAt;

    @Test
    void alsoInThoseThatHaveLongWaitedForTheSlowest() {
        List<String> tables = Fleet.names("t", 150);
        fleet.create(tables, "hot", "", 1);
        fleet.world.nodes().network().intercept(request -> {
            if (isSlow && request.caller().site() == SLOW_SITE && request.call().body() instanceof TransferCalls.Send) {
                request.holdAnswer(held::add);
            }
            return false;
        });
        fleet.deployment.listen((machine, event, subject, detail) -> {
            if (event == Event.STEP_CONFIRMED && detail.equals(Step.PROMOTED.toString())) {
                promotedAt = fleet.world.timeline().now();
            }
        });
        fleet.apply(tables, "placement=cold retain=0s");
        fleet.world.runFor(ofMillis(7500));
        isSlow = false;
        long released = fleet.world.timeline().now();
        held.forEach(Runnable::run);
        fleet.await(ofMinutes(2), () -> fleet.batch().hasEnded());

        assertThat(Duration.ofNanos(promotedAt - released)).isBetween(Duration.ZERO, ofMillis(2500));
    }
}
