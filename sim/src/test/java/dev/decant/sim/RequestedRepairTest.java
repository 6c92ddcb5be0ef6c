package dev.decant.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.mover.catalog.CatalogIndexes;
import dev.decant.mover.config.Limits;
import dev.decant.mover.repair.RepairRequests.State;
import dev.decant.operations.role.ServerRole;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.row.Version;
import dev.decant.sim.store.CallOutcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What an operator who asks for a repair can count on. */
class RequestedRepairTest {
    private static final int EAST = 0;
    private static final int WEST = 1;

    /** Reading the table takes about ten minutes, and a repair has patience for two. */
    private static final int ROWS = 400;

    private static final Limits SLOW = new Limits() {
        @Override
        public long urgentRepairBytesPerSecond() {
            return 300;
        }

        @Override
        public int pageRows() {
            return 4;
        }

        @Override
        public long pageBytes() {
            return 2_000;
        }

        @Override
        public Duration repairPatience() {
            return Duration.ofMinutes(2);
        }
    };

    private final World world = new World(1, List.of("east", "west"), Map.of("hot", true));
    private final Deployment deployment =
            new Deployment(world, new Deployment.Shape(1, 1, Duration.ofSeconds(10), SLOW));
    private Storage storage;

    @BeforeEach
    void createATable() {
        world.runFor(Duration.ofSeconds(2));
        ask(server -> server.tables().create("t", "hot", 16, Optional.empty(), "test"));
        // The periodic repair then rests.
        world.runFor(Duration.ofMinutes(1));
        storage = ask(server -> server.tables().describe("t")).primary().orElseThrow();
    }

    @Test
    void itMendsATableThatIsDeletedAndRetained() {
        plant(1);
        ask(server -> server.tables().delete(TableRef.named("t"), Duration.ofDays(1), Optional.empty(), "test"));
        world.runFor(Duration.ofSeconds(10));
        world.store().ring("hot").wipe(EAST);

        assertThat(outcomeOf(start())).isEqualTo(State.DONE);
        assertThat(world.store().visible(EAST, storage)).hasSize(1);
    }

    @Test
    void itMayNameATableThatIsDeletedForAsLongAsThatIsRetained() {
        plant(1);
        ask(server -> server.tables().delete(TableRef.named("t"), Duration.ofMinutes(20), Optional.empty(), "test"));
        world.runFor(Duration.ofSeconds(10));
        world.store().ring("hot").wipe(EAST);
        Function<ServerRole, CompletableFuture<String>> named =
                server -> server.repairs().start(Optional.of(List.of("t")));

        assertThat(outcomeOf(ask(named))).isEqualTo(State.DONE);
        assertThat(world.store().visible(EAST, storage)).hasSize(1);

        world.runFor(Duration.ofMinutes(30));
        assertThatThrownBy(() -> ask(named)).hasMessageContaining("no table");
    }

    @Test
    void itMendsARetainedTableThoughALaterOneOfItsNameIsPurged() {
        plant(1);
        ask(server -> server.tables().delete(TableRef.named("t"), Duration.ofMinutes(20), Optional.empty(), "test"));
        ask(server -> server.tables().create("t", "hot", 1, Optional.empty(), "test"));
        world.runFor(Duration.ofSeconds(10));
        ask(server -> server.tables().delete(TableRef.named("t"), Duration.ZERO, Optional.empty(), "test"));
        world.runFor(Duration.ofMinutes(2));
        world.store().ring("hot").wipe(EAST);

        assertThat(outcomeOf(start())).isEqualTo(State.DONE);
        assertThat(world.store().visible(EAST, storage)).hasSize(1);

        world.runFor(Duration.ofMinutes(20));
        Ports ports = world.ports(world.boot("reader", "east"), (event, subject, detail) -> {});
        assertThat(world.await(ports.metadata().read(CatalogIndexes.DIRECTORY, "", 1)))
                .isEmpty();
    }

    @Test
    void aHundredShareTheirReading() {
        plant(40);
        List<String> readings = new ArrayList<>();
        deployment.listen((machine, event, subject, detail) -> {
            if (event == Event.TABLE_REPAIRED) {
                readings.add(detail);
            }
        });

        List<String> repairs = Stream.generate(this::start).limit(100).toList();

        assertThat(repairs).allMatch(id -> outcomeOf(id) == State.DONE);
        assertThat(readings).hasSizeLessThanOrEqualTo(3);
    }

    @Test
    void noneRestsOnWhatWasReadBeforeItWasAskedFor() {
        plant(ROWS);
        Stream.generate(this::start).limit(5).forEach(id -> world.runFor(Duration.ofMinutes(1)));
        world.store().ring("hot").wipe(EAST);
        String late = start();
        restartMovers();

        assertThat(outcomeOf(late)).isEqualTo(State.DONE);
        assertThat(world.store().visible(EAST, storage)).hasSize(ROWS);
    }

    @Test
    void aSharedReadingGoesOnWhereItsMoverLeftIt() {
        plant(ROWS);
        deployment.movers().forEach(mover -> mover.machine().crash());
        List<String> repairs = List.of(start(), start());
        restartMovers();
        world.runFor(Duration.ofMinutes(8));
        assertThat(stateOf(repairs.get(0))).isEqualTo(State.RUNNING);

        restartMovers();
        world.runFor(Duration.ofMinutes(6));

        assertThat(repairs).allMatch(id -> stateOf(id) == State.DONE);
    }

    @Test
    void itOutlastsShortCutsWhileItGetsOnInOneLargeTable() {
        plant(ROWS);
        String id = start();

        for (int cuts = 0; cuts < 3; cuts++) {
            world.runFor(Duration.ofMinutes(3));
            world.store().replication().cutOff(WEST, true, true);
            world.runFor(Duration.ofSeconds(30));
            world.store().heal();
        }

        assertThat(outcomeOf(id)).isEqualTo(State.DONE);
    }

    /** Each try reads the table's first page again, and that is no progress. */
    @Test
    void itFailsIfItNeverGetsPastTheFirstPage() {
        plant(ROWS);
        String id = start();
        world.runFor(Duration.ofMinutes(3));
        world.store()
                .setFaultInjector(call -> Optional.of(CallOutcome.REFUSED)
                        .filter(refused -> call.target().toString().startsWith("checkpoints/")));
        restartMovers();

        assertThat(outcomeOf(id)).isEqualTo(State.FAILED);
    }

    private void plant(int rows) {
        IntStream.range(0, rows)
                .mapToObj(number -> Row.document(Key.of("k" + number), new Version(1, 1), new byte[500]))
                .forEach(row -> world.store().plant(storage, row));
    }

    private void restartMovers() {
        deployment.movers().forEach(mover -> {
            mover.machine().crash();
            mover.restart();
        });
    }

    private String start() {
        return ask(server -> server.repairs().start(Optional.empty()));
    }

    private State outcomeOf(String repair) {
        for (int looks = 0; looks < 360 && stateOf(repair) == State.RUNNING; looks++) {
            world.runFor(Duration.ofSeconds(10));
        }
        return stateOf(repair);
    }

    private State stateOf(String repair) {
        return ask(server -> server.repairs().status(repair, ""));
    }

    private <T> T ask(Function<ServerRole, CompletableFuture<T>> call) {
        return world.await(deployment.serversOf(EAST).get(0).ask(call));
    }
}
