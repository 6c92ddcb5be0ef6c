package dev.decant.sim.nodes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.operations.role.ServerRole;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.row.Amendments;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Storage;
import dev.decant.sim.Deployment;
import dev.decant.sim.World;
import dev.decant.sim.store.Call;
import dev.decant.sim.store.CallOutcome;
import dev.decant.sim.store.FaultRates;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MoverChoresTest {
    private static final TableRef TABLE = TableRef.named("t");

    private final World world = World.small(1, List.of("east"));
    private final Deployment deployment =
            new Deployment(world, new Deployment.Shape(2, 1, ofSeconds(10), Limits.STANDARD)).ready();

    @BeforeEach
    void create() {
        ask(role -> role.tables().create("t", "hot", 1, Optional.empty(), "test"));
        world.runFor(ofSeconds(5));
    }

    @Test
    void onlyAFewLargeDocumentsExpireAtOnce() {
        byte[] document = ("\"" + "x".repeat(300_000) + "\"").getBytes(UTF_8);
        List<Call> loads = new ArrayList<>();
        deployment.movers().get(0).machine().crash();
        for (int i = 0; i < 20; i++) {
            Key key = Key.of("k" + i);
            ask(role -> role.documents()
                    .reserve(TABLE, key, 0)
                    .thenCompose(reserved ->
                            role.documents().put(reserved, document, new Amendments.Deadline(0, 1), () -> true)));
        }
        world.backend()
                .setFaultInjector(call -> call.target() instanceof Storage && loads.add(call)
                        ? Optional.of(CallOutcome.PARKED)
                        : Optional.empty());
        deployment.movers().get(0).restart();
        world.runUntil(() -> !loads.isEmpty(), ofSeconds(60));
        world.runFor(ofSeconds(1));
        assertThat(loads).hasSizeBetween(1, 2);

        world.backend().setFaultInjector(call -> Optional.empty());
        world.backend().releaseParked();
        world.runFor(ofSeconds(10));
        assertThat(ask(role -> role.documents().scan(TABLE, KeySpan.of(HashRange.ALL), 100))
                        .page()
                        .rows())
                .isEmpty();
    }

    @Test
    void withoutWakeupsEachStepTakesAtMostAQuarterOfALeaseLonger() {
        List<Duration> rung = stepsOfAMove(0);
        List<Duration> unrung = stepsOfAMove(1);

        // A quarter is 2.5 s, and a step is seen up to half a second and one read late.
        assertThat(unrung).zipSatisfy(rung, (slow, usual) -> assertThat(slow).isLessThan(usual.plusMillis(3100)));
    }

    private static List<Duration> stepsOfAMove(double lostRings) {
        StoreWorld quiet = new StoreWorld(1, "east");
        quiet.create("t", "hot", 1);
        FaultRates none = FaultRates.NONE;
        quiet.world()
                .backend()
                .setFaultRates(
                        new FaultRates(0, none.stall(), 0, none.lateness(), 0, none.longestPause(), 0, lostRings));
        MoveStatus move = quiet.move("t", "cold", 1);
        return Stream.of(
                        Step.CREATED,
                        Step.MIRRORING,
                        Step.COPIED,
                        Step.CONSISTENT,
                        Step.PROMOTED,
                        Step.EXPIRED,
                        Step.DROPPED,
                        Step.PURGED)
                .map(step -> {
                    long began = quiet.world().timeline().now();
                    quiet.await(move, step);
                    return Duration.ofNanos(quiet.world().timeline().now() - began);
                })
                .toList();
    }

    @Test
    void aServerThatDiedLongAgoIsNotOutwaited() {
        List<Event> events = new ArrayList<>();
        deployment.servers().get(1).machine().crash();
        world.runFor(ofSeconds(30));
        world.listen((machine, event, subject, detail) -> events.add(event));

        ask(role -> role.tables().create("other", "hot", 1, Optional.empty(), "test"));
        world.runFor(ofSeconds(5));

        assertThat(events).contains(Event.HANDSHAKE_DONE).doesNotContain(Event.HANDSHAKE_OUTWAITED);
    }

    private <T> T ask(Function<ServerRole, CompletableFuture<T>> call) {
        return world.await(deployment.servers().get(0).ask(call));
    }
}
