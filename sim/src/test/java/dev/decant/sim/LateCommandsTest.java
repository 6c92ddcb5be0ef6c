package dev.decant.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.mover.config.Limits;
import dev.decant.operations.role.ServerRole;
import dev.decant.operations.tables.MoveRequest;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.operations.tables.TableCommands;
import dev.decant.operations.tables.TableRequest;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.sim.store.CallOutcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands that come when a later one has changed the table. */
class LateCommandsTest {
    private static final TableRef TABLE = TableRef.of("t", 1);

    private final World world = World.small(1, List.of("east", "west"));
    private final Deployment deployment =
            new Deployment(world, new Deployment.Shape(1, 1, Duration.ofSeconds(10), new Limits() {}));

    @BeforeEach
    void createATable() {
        world.runFor(Duration.ofSeconds(2));
        ask(server -> server.tables().create("t", "hot", 1, 1, Optional.of("first"), "test"));
        world.runFor(Duration.ofMinutes(1));
    }

    @Test
    void aMoveIsNotShownAsPromotedEverywhereWhileASiteUsesTheOldCopy() {
        String id = move(2);
        world.runFor(Duration.ofMinutes(1));
        world.backend().cutOff(1, true, true);
        ask(server -> server.moves().promote("t", id));
        world.runFor(Duration.ofMinutes(1));
        assertThat(status(id).step()).isEqualTo(Step.PROMOTED);
        assertThat(status(id).promotedEverywhere()).isFalse();

        world.backend().heal();
        world.runFor(Duration.ofMinutes(1));
        assertThat(status(id).promotedEverywhere()).isTrue();
    }

    @Test
    void aMoveIsShownAsCancellableOnlyWhileItsCancelIsTaken() {
        String first = move(2);
        String back = cancel(first).id();
        assertThat(status(first).cancellable()).isTrue();
        assertThat(cancel(first).id()).isEqualTo(back);

        String second = move(4);
        assertThatThrownBy(() -> cancel(first)).hasMessageContaining("has been undone");
        assertThatThrownBy(() -> cancel(back)).hasMessageContaining("has been undone");
        assertThat(status(second).cancellable()).isTrue();
        assertThat(List.of(status(first), status(back))).noneMatch(MoveStatus::cancellable);
        assertThat(status(first).undoable()).as("its old copy is still there").isTrue();
    }

    @Test
    @Tag("slow")
    void everyMovesStatusForetellsTheAnswerToItsCancel() {
        Random random = new Random(1);
        List<String> ids = new ArrayList<>(List.of(move(2)));
        for (int step = 0; step < 40; step++) {
            String id = ids.get(Math.max(0, ids.size() - 1 - random.nextInt(4)));
            if (status(id).cancellable()) {
                ids.add(cancel(id).id());
            } else {
                assertThatThrownBy(() -> cancel(id)).hasMessageMatching(".*(has been undone|has expired).*");
            }
            if (step % 8 == 7) {
                String next = move(4 << (step / 8));
                ask(server -> server.moves().promote("t", next));
                world.runFor(Duration.ofMinutes(2));
                ids.add(next);
            }
        }
    }

    @Test
    void aCreationThatNamesATableCreatesNoOther() {
        assertThat(repeatCreation("first").isNew()).isFalse();
        assertThatThrownBy(() -> repeatCreation("other")).hasMessageContaining("is there already");

        ask(server -> server.tables().delete(TABLE, Duration.ZERO, Optional.empty(), "test"));

        assertThatThrownBy(() -> repeatCreation("other")).hasMessageContaining("no table");
        assertThatThrownBy(() -> ask(server -> server.tables().describe("t"))).hasMessageContaining("no table");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPauseInASiteThatIsCutOffOutlivesAResumeThatHadNotSeenIt(boolean looksPausedThere) {
        String id = move(2);
        world.runFor(Duration.ofMinutes(2));
        if (looksPausedThere) {
            ask(server -> server.moves().pause("t", id));
            world.runFor(Duration.ofSeconds(5));
        }
        world.backend().cutOff(1, true, true);
        ask(server -> server.moves().pause("t", id));
        ask(server -> server.moves().resume("t", id));
        world.runFor(Duration.ofMinutes(1));
        MoveStatus inWest = world.await(
                deployment.serversOf(1).get(0).ask(server -> server.moves().pause("t", id)));
        assertThat(inWest.paused()).isTrue();

        world.backend().heal();
        world.runFor(Duration.ofMinutes(2));
        ask(server -> server.moves().promote("t", id));
        world.runFor(Duration.ofMinutes(2));

        assertThat(status(id).state()).isEqualTo(inWest.state());
        assertThat(status(id).paused()).isTrue();

        ask(server -> server.moves().resume("t", id));
        world.runFor(Duration.ofMinutes(2));
        assertThat(status(id).state()).isEqualTo("promoted");
    }

    @Test
    void aResumeDoesNotWaitBehindSlowOrdersUntilItLiftsALaterPause() {
        String id = move(2);
        ask(server -> server.moves().pause("t", id));
        world.backend().cutOff(1, true, true);
        MoveRequest keyed = new MoveRequest(
                Optional.empty(), Optional.of(4), Order.Terms.retaining(Duration.ZERO), Optional.of("slow"));
        CompletableFuture<MoveStatus> slow =
                deployment.serversOf(0).get(0).ask(server -> server.moves().start(TABLE, keyed, "test"));

        assertThat(ask(server -> server.moves().resume("t", id)).paused()).isFalse();
        assertThat(ask(server -> server.moves().pause("t", id)).paused()).isTrue();

        assertThat(slow).isNotDone();
    }

    /** The deletion lands at one moment after another of its rival's way to the purge, and ranks above or below it. */
    @ParameterizedTest
    @MethodSource("delays")
    @Tag("slow")
    void aDeletionThatIsAcknowledgedIsRetainedWheneverItLands(int millis) {
        SimulatedProcess<ServerRole> slow = deployment.serversOf(0).get(0);
        SimulatedProcess<ServerRole> rival = deployment.serversOf(1).get(0);
        slow.machine().clocks().stepWall(Duration.ofSeconds(millis % 2 * 3L).toNanos());
        world.backend().setFaultInjector(call -> {
            if (call.caller() != slow.machine() || call.steps().isEmpty()) {
                return Optional.empty();
            }
            slow.machine().pause(Duration.ofHours(1).toNanos());
            return Optional.of(CallOutcome.HELD);
        });
        CompletableFuture<Void> answer =
                slow.ask(server -> server.tables().delete(TABLE, Duration.ofMinutes(3), Optional.empty(), "test"));
        world.runUntil(() -> !slow.machine().isRunning(), Duration.ofMinutes(1));
        rival.ask(server -> server.tables().delete(TABLE, Duration.ZERO, Optional.empty(), "test"));
        world.runFor(Duration.ofMillis(millis));
        slow.machine().wake();

        world.runFor(Duration.ofMinutes(2));
        assertThat(answer).isDone();
        List<?> retained = ask(server -> server.tables().listDeleted("t"));
        assertThat(answer.isCompletedExceptionally() || retained.size() == 1).isTrue();
        world.runFor(Duration.ofMinutes(4));
        assertThat(ask(server -> server.tables().listDeleted("t")).size()).isZero();
    }

    private static IntStream delays() {
        return IntStream.iterate(0, millis -> millis < 3_000, millis -> millis + 5 + millis / 8);
    }

    private TableCommands.Created repeatCreation(String key) {
        return ask(
                server -> server.tables().create(TABLE, new TableRequest("hot", 1, "", 1), Optional.of(key), "test"));
    }

    private String move(int shards) {
        Order.Terms held = new Order.Terms(Duration.ofDays(1), true, 0, "");
        MoveRequest request = new MoveRequest(Optional.empty(), Optional.of(shards), held, Optional.empty());
        return ask(server -> server.moves().start(TABLE, request, "test")).id();
    }

    private MoveStatus cancel(String id) {
        MoveStatus back = ask(server -> server.moves().cancel("t", id, true, "test"));
        world.runFor(Duration.ofMinutes(1));
        return back;
    }

    private MoveStatus status(String id) {
        return ask(server -> server.moves().status("t", id));
    }

    private <T> T ask(Function<ServerRole, CompletableFuture<T>> request) {
        return world.await(deployment.serversOf(0).get(0).ask(request));
    }
}
