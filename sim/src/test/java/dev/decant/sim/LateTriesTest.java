package dev.decant.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.mover.config.Limits;
import dev.decant.operations.backup.BackupSchedule;
import dev.decant.operations.backup.ScheduleChange;
import dev.decant.operations.role.ServerRole;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.sim.nodes.SimulatedStore;
import dev.decant.store.catalog.LevelHold;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An operator's command goes to a server whose clock is an hour ahead, the next to another site, and then the first arrives again. */
class LateTriesTest {
    private static final int EAST = 0;
    private static final int WEST = 1;
    private static final String OVERTAKEN = "has been changed since";

    private final World world = new World(1, List.of("east", "west"), SimulatedStore.Shape.of(3, StoreLimits.STANDARD));
    private Deployment deployment;

    @BeforeEach
    void deploy() {
        world.found();
        deployment =
                new Deployment(world, new Deployment.Shape(1, 1, Duration.ofSeconds(3), Limits.STANDARD, true)).ready();
        deployment
                .serversOf(EAST)
                .get(0)
                .machine()
                .clocks()
                .stepWall(Duration.ofHours(1).toNanos());
    }

    private <T> T ask(int site, Function<ServerRole, CompletableFuture<T>> call) {
        return world.await(deployment.serversOf(site).get(0).ask(call));
    }

    private OptionalLong generationOfTheBackup(int site) {
        return OptionalLong.of(ask(site, role -> role.backups().generationOf("b")));
    }

    private BackupSchedule schedule(int site, Optional<Duration> keep, OptionalLong generation) {
        ScheduleChange change = new ScheduleChange("main", Optional.empty(), Optional.empty(), keep);
        return ask(site, role -> role.backups().put("b", change, generation)).schedule();
    }

    @Test
    void ofASchedule() {
        Optional<Duration> brief = Optional.of(Duration.ofSeconds(12));
        OptionalLong first = generationOfTheBackup(EAST);
        assertThat(schedule(EAST, brief, first)).isEqualTo(schedule(WEST, brief, first));
        schedule(WEST, Optional.of(Duration.ofDays(365)), generationOfTheBackup(WEST));

        assertThatThrownBy(() -> schedule(EAST, brief, first)).hasMessageContaining(OVERTAKEN);
        assertThatThrownBy(() -> ask(EAST, role -> role.backups().delete("b", first)))
                .hasMessageContaining(OVERTAKEN);
        assertThatThrownBy(() -> schedule(EAST, brief, OptionalLong.of(Long.MAX_VALUE)))
                .hasMessageContaining("no server has given");
        assertThat(ask(EAST, role -> role.backups().describe("b")).schedule().keep())
                .hasDays(365);
    }

    @Test
    void aScheduleKeepsWhatIsLeftOutAndItsKeepEvenOutlastsItsEnd() {
        BackupSchedule whole = ask(
                        EAST, role -> role.backups().put("b", "main", "t", Duration.ZERO, Duration.ofDays(365)))
                .schedule();

        assertThat(schedule(WEST, Optional.empty(), OptionalLong.empty())).isEqualTo(whole);
        ask(EAST, role -> role.backups().delete("b", OptionalLong.empty()));
        assertThat(schedule(WEST, Optional.empty(), OptionalLong.empty()).keep())
                .hasDays(365);
    }

    @Test
    void ofAPinEvenIfItChangedNothing() {
        TableRef table = TableRef.of("t", 1);
        OptionalLong first = OptionalLong.of(ask(EAST, role -> role.pins().generationOf("t")));
        Runnable unpin =
                () -> ask(EAST, role -> role.pins().set(table, false, first).thenApply(set -> true));
        unpin.run();
        OptionalLong second = OptionalLong.of(ask(WEST, role -> role.pins().generationOf("t")));
        ask(WEST, role -> role.pins().set(table, true, second).thenApply(set -> true));

        assertThatThrownBy(unpin::run).hasMessageContaining(OVERTAKEN);
        Set<TableRef> pinned = ask(EAST, role -> role.pins().between("t", "t"));
        assertThat(pinned).containsExactly(table);
    }

    @Test
    void ofTheLevelsHold() {
        LevelHold east = new LevelHold(world.nodes().clientIn(EAST));
        LevelHold west = new LevelHold(world.nodes().clientIn(WEST));
        OptionalLong first = OptionalLong.of(world.await(east.generation()));
        world.await(east.release(first));
        world.await(east.release(first));
        world.await(west.hold(OptionalLong.of(world.await(west.generation()))));

        assertThatThrownBy(() -> world.await(east.release(first))).hasMessageContaining(OVERTAKEN);
        assertThat(world.await(east.isHeld())).isTrue();
    }
}
