package dev.decant.sim.batch;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.mover.config.Limits;
import dev.decant.mover.pacing.BackgroundLimits;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.protocol.catalog.Step;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A move of a higher priority does not wait for a batch, even one that has its table. */
class UrgentMoveTest {
    private static final List<String> TABLES = Fleet.names("t", 8);

    private final Fleet fleet = new Fleet(1, new Limits() {
        @Override
        public int batchWindow() {
            return 6;
        }

        @Override
        public int movesAtOnce() {
            return 1;
        }
    });

    /** One move for each mover is under way, four more are queued, and two are not yet ordered. */
    @BeforeEach
    void startSlowBatch() {
        fleet.create(TABLES, "hot", "", 1);
        fleet.ask(Fleet.EAST, server -> server.background().hold(ofMinutes(1)));
        fleet.world.runFor(ofSeconds(2));
        fleet.apply(TABLES, "placement=cold retain=0s");
        fleet.world.runFor(ofSeconds(5));
    }

    @ParameterizedTest
    @EnumSource(names = {"QUEUED", "CREATED"})
    void itTakesItsTableFromTheBatch(Step step) {
        String table = firstAt(step);
        assertThatThrownBy(() -> fleet.start(table, "hot", 4, false, 0)).hasMessageContaining("not promoted yet");

        fleet.start(table, "hot", 4, false, 1);
        fleet.await(
                ofMinutes(3),
                () -> fleet.batch().hasEnded() && fleet.table(table).storages().size() == 1);

        assertThat(fleet.shapeOf(table)).isEqualTo("hot/4");
        assertThat(fleet.batch().progress().moves().promoted()).isEqualTo(TABLES.size() - 1);
        assertThat(fleet.batch().progress().moves().cancelled()).isEqualTo(1);
    }

    @Test
    void itBeginsThoughLowerOnesFillTheLane() {
        MoveStatus urgent = fleet.start(firstAt(Step.QUEUED), "cold", 4, false, 9);
        fleet.await(ofSeconds(3), () -> fleet.now(urgent).step() == Step.CREATED);
    }

    @Test
    void aLineThatIsNotOrderedYetFollowsIt() {
        MoveStatus urgent = fleet.start("t7", "hot", 4, true, 9);
        fleet.await(ofMinutes(3), () -> fleet.batch().progress().moves().promoted() == TABLES.size() - 1);
        fleet.ask(Fleet.EAST, server -> server.moves().promote("t7", urgent.id()));
        fleet.await(ofMinutes(1), () -> fleet.batch().hasEnded());

        assertThat(fleet.shapeOf("t7")).isEqualTo("cold/4");
    }

    @Test
    void aLeastRateThatWasSetForABatchEndsWithIt() {
        BackgroundLimits limits = new BackgroundLimits(Optional.of(1000L), Optional.of(1_000_000L), Optional.empty());
        fleet.ask(
                Fleet.WEST,
                server -> server.background().set(limits, List.of("b")).thenApply(set -> true));
        fleet.world.runFor(ofSeconds(20));
        assertThat(limits()).isEqualTo(limits);

        fleet.await(ofMinutes(3), () -> fleet.batch().hasEnded());
        fleet.await(
                ofSeconds(5),
                () -> limits().equals(
                                new BackgroundLimits(Optional.empty(), limits.maxBytesPerSecond(), Optional.empty())));

        fleet.ask(Fleet.WEST, server -> server.background().set(limits).thenApply(set -> true));
        fleet.world.runFor(ofSeconds(20));
        assertThat(limits()).isEqualTo(limits);
    }

    private BackgroundLimits limits() {
        return fleet.ask(Fleet.EAST, server -> server.background().read());
    }

    private String firstAt(Step step) {
        return TABLES.stream()
                .filter(it -> fleet.table(it)
                        .move()
                        .filter(move -> move.step() == step)
                        .isPresent())
                .findFirst()
                .orElseThrow();
    }
}
