package dev.decant.sim.nodes;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.mover.config.Placement;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.row.PlacementName;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every message between the sites takes from once to twice the lag, a mover's too, and that never ends. */
@Tag("slow")
class LastingLagTest {
    private final StoreWorld store = StoreWorld.small(Limits.STANDARD, "east", "west");

    @ParameterizedTest
    @ValueSource(ints = {30, 600})
    void aMoveEnds(int seconds) {
        store.create("t", "hot", 1);
        store.put("east", "t", "k", "1");
        store.world().runFor(ofSeconds(5));
        moveAt(ofSeconds(seconds));
    }

    /** Its errands call the other site themselves, and so outlast their first calls. */
    @Test
    void aTableMovesFromTheOtherSiteToBoth() {
        Placement far = new Placement(new PlacementName("far", "hot").fullName(), false, false).onlyIn(List.of("west"));
        store.ask(role -> store.deployment().addPlacement(role, far));
        store.world().runFor(ofSeconds(15));
        store.create("t", "far", 1);
        store.put("east", "t", "k", "1");
        store.world().runFor(ofSeconds(5));
        moveAt(ofSeconds(30));
    }

    private void moveAt(Duration lag) {
        store.world().nodes().network().setDistance(lag);
        MoveStatus move = store.move("t", "cold", 1);
        MoveStatus now = move;
        for (int lags = 0; lags < 600 && now.step() != Step.PURGED; lags++) {
            store.world().runFor(lag);
            now = store.ask(role -> role.moves().status("t", move.id()));
        }
        assertThat(now.step()).as("waiting for %s", now.waitingFor()).isEqualTo(Step.PURGED);
        assertThat(store.get("west", "t", "k")).contains("1");
    }
}
