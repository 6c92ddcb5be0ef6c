package dev.decant.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.operations.role.ServerRole;
import dev.decant.operations.tables.MoveRequest;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.sim.nodes.SimulatedNode;
import dev.decant.sim.store.FaultRates;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A table's old copies pile up while a fault stops purges.  They go in time, also after a loss of disks. */
class OldCopiesTest {
    private static final TableRef TABLE = TableRef.named("t");
    private static final int COPIES = 60;
    private static final int KEYS = 12;
    private static final Duration RETAIN = Duration.ofMinutes(10);
    private static final Duration PROMISED = Duration.ofMinutes(2);
    private static final Duration STALL = Duration.ofMillis(200);

    private final World world = World.small(1, List.of("east", "west"));
    private final Deployment deployment =
            new Deployment(world, new Deployment.Shape(1, 1, Duration.ofSeconds(10), Limits.STANDARD)).ready();

    @Test
    @Tag("slow")
    void veryManyGoInTimeThoughEachCallIsSlow() {
        assertThat(timeToPurge(new FaultRates(1, STALL, 0, STALL, 0, STALL, 0, 0)))
                .isLessThan(PROMISED);
    }

    private Duration timeToPurge(FaultRates store) {
        ask(server -> server.tables().create("t", "hot", 1, Optional.empty(), "test"));
        ask(server -> Async.map(
                IntStream.range(0, KEYS).boxed().toList(),
                key -> server.documents().put(TABLE, Key.of("k" + key), "{\"a\":\"0123456\"}".getBytes(UTF_8))));
        for (int move = 0; move < COPIES; move++) {
            MoveRequest request = new MoveRequest(
                    Optional.empty(), Optional.of(2 << move % 2), Order.Terms.retaining(RETAIN), Optional.empty());
            ask(server -> server.moves().start(TABLE, request, "test"));
        }
        assertThat(storages()).hasSize(COPIES + 1);
        deployment.movers().forEach(mover -> mover.machine().pause(RETAIN.toNanos()));
        SimulatedNode node = world.nodes().node("east-hot1");
        node.empty();
        node.restart();
        world.runFor(RETAIN);

        world.backend().setFaultRates(store);
        long began = world.timeline().now();
        for (int look = 0; look < 1000 && storages().size() > 1; look++) {
            world.runFor(Duration.ofSeconds(1));
        }
        Duration taken = Duration.ofNanos(world.timeline().now() - began);
        world.backend().setFaultRates(FaultRates.NONE);
        for (int key = 0; key < KEYS; key++) {
            Key written = Key.of("k" + key);
            Optional<?> read = world.await(
                    deployment.servers().get(0).ask(server -> server.documents().get(TABLE, written)));
            assertThat(read).isPresent();
        }
        return taken;
    }

    private List<Storage> storages() {
        return world.await(deployment
                        .servers()
                        .get(0)
                        .ask(server -> server.tables().describe("t")))
                .storages();
    }

    private void ask(Function<ServerRole, CompletableFuture<?>> call) {
        world.await(deployment.servers().get(0).ask(server -> call.apply(server).thenApply(done -> true)));
        world.runFor(Duration.ofSeconds(5));
    }
}
