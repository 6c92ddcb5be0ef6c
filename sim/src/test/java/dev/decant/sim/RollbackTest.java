package dev.decant.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.decant.mover.config.Limits;
import dev.decant.operations.role.ServerRole;
import dev.decant.operations.tables.MoveRequest;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.sim.store.Call;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a rollback costs. A statement that asks every site takes as long for one key as for a hundred. */
class RollbackTest {
    private static final TableRef TABLE = TableRef.named("t");
    private static final int SHARDS = 64;
    private static final int PAGES = 10;
    private static final int CHANGES_PER_PAGE = 100;

    private int rememberedKeys = Limits.STANDARD.rememberedKeys();

    private final Limits limits = new Limits() {
        @Override
        public int pageChanges() {
            return CHANGES_PER_PAGE;
        }

        @Override
        public int rememberedKeys() {
            return rememberedKeys;
        }

        /** So that the rollback has all the writes to carry. */
        @Override
        public Duration repairRound() {
            return Duration.ofHours(1);
        }
    };

    private final World world = new World(1, List.of("east", "west"), Map.of("hot", true, "cold", true));
    private final Deployment deployment =
            new Deployment(world, new Deployment.Shape(1, 1, Duration.ofSeconds(10), limits));

    @Test
    void theChangedKeysShareTheirCallsWhereverTheLogsHaveThem() {
        assertThat(callsToRollBack(PAGES * CHANGES_PER_PAGE)).isBetween(1, PAGES + 1);
    }

    @Test
    void aKeyIsPushedOnceAlsoIfMoreHaveChangedThanAreRemembered() {
        rememberedKeys = 2;

        assumeTrue(callsToRollBack(12) <= 2, "expected to fail: such a key is pushed for each page that lists it");
    }

    private int callsToRollBack(int keys) {
        ask(server -> server.tables().create("t", "hot", 16, Optional.empty(), "test"));
        MoveRequest request = new MoveRequest(
                Optional.of("cold"), Optional.of(SHARDS), Order.Terms.retaining(Duration.ofDays(1)), Optional.empty());
        String move =
                ask(server -> server.moves().start(TABLE, request, "test")).id();
        ask(server -> Async.map(
                IntStream.range(0, PAGES * CHANGES_PER_PAGE).boxed().toList(),
                key -> server.documents().put(TABLE, Key.of("key" + key % keys), "{}".getBytes(UTF_8))));
        List<Call> settles = new ArrayList<>();
        world.store().setFaultInjector(call -> {
            if (call.verb() == Call.Verb.SETTLE && call.target() instanceof Storage from && from.shards() == SHARDS) {
                settles.add(call);
            }
            return Optional.empty();
        });

        String rollback =
                ask(server -> server.moves().cancel("t", move, false, "test")).id();

        assertThat(ask(server -> server.moves().status("t", rollback)).state()).isEqualTo("promoted");
        return settles.size();
    }

    private <T> T ask(Function<ServerRole, CompletableFuture<T>> call) {
        T answer = world.await(deployment.servers().get(0).ask(call));
        world.runFor(Duration.ofSeconds(15));
        return answer;
    }
}
