package dev.decant.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.operations.role.ServerRole;
import dev.decant.operations.tables.MoveRequest;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.support.Async;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table that is too small for checkpoints is still read only once for its load, and once for its verification. */
class ResumedFillTest {
    private static final TableRef TABLE = TableRef.named("t");
    private static final List<Key> KEYS =
            IntStream.range(0, 32).mapToObj(number -> Key.of("k" + number)).toList();

    private final World world = World.small(1, List.of("east"));
    private final Deployment deployment =
            new Deployment(world, new Deployment.Shape(1, 1, Duration.ofSeconds(10), Limits.STANDARD)).ready();
    private int scanned;

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aMoverThatTakesOverHasNoRowReadAgain(int readingsBeforeTheCrash) {
        expectTwoReadingsDespite(() -> {
            assertThat(world.runUntil(() -> scanned >= readingsBeforeTheCrash * KEYS.size(), Duration.ofMinutes(1)))
                    .isTrue();
            restartMover();
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"load", "verify"})
    void aChunkThatIsStillUnderWayIsNotReadForASecondMover(String call) {
        expectTwoReadingsDespite(() -> {
            List<String> calls = new ArrayList<>();
            world.nodes().network().intercept(request -> {
                calls.add(request.call().kind().name());
                if (request.call().kind().name().equals(call)) {
                    request.holdAnswer(world.backend()::park);
                }
                return false;
            });
            assertThat(world.runUntil(() -> calls.contains(call), Duration.ofMinutes(1)))
                    .isTrue();
            restartMover();
            calls.clear();
            assertThat(world.runUntil(() -> calls.contains("send"), Duration.ofMinutes(1)))
                    .isTrue();
            world.runFor(Duration.ofMillis(100));
            world.nodes().network().intercept(request -> false);
            world.backend().releaseParked();
        });
    }

    private void restartMover() {
        deployment.movers().get(0).machine().crash();
        deployment.movers().get(0).recover();
    }

    private void expectTwoReadingsDespite(Runnable fault) {
        ask(server -> server.tables().create("t", "hot", 2, Optional.empty(), "test"));
        world.runFor(Duration.ofSeconds(5));
        ask(server -> Async.map(KEYS, key -> server.documents().put(TABLE, key, "{}".getBytes(UTF_8))));
        MoveRequest request = new MoveRequest(
                Optional.of("cold"), Optional.of(4), Order.Terms.retaining(Duration.ZERO), Optional.empty());
        var move = ask(server -> server.moves().start(TABLE, request, "test"));
        world.nodes()
                .onScanned(
                        (storage, site) -> scanned += storage.equals(move.from().id()) ? 1 : 0);

        fault.run();
        world.runFor(Duration.ofMinutes(1));

        assertThat(ask(server -> server.moves().status("t", move.order().moveId()))
                        .step())
                .isEqualTo(Step.PURGED);
        assertThat(scanned).isEqualTo(2 * KEYS.size());
    }

    private <T> T ask(Function<ServerRole, CompletableFuture<T>> call) {
        return world.await(deployment.servers().get(0).ask(call));
    }
}
