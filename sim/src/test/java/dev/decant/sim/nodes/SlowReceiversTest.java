package dev.decant.sim.nodes;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.protocol.catalog.Step;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.transfer.TransferCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A fill of about a hundred small pieces, beside one node that is slower than the others. */
class SlowReceiversTest {
    private static final int ROWS = 400;
    private static final int PIECE_BYTES = 8000;
    private static final String TEXT = "7".repeat(4000);

    private record SmallPieces(int pieceBytes, int leastFileBytes, int piecesAtOnce) implements StoreLimits {}

    private record SmallChunks(long chunkBytes, long sliceBytes, int lanes) implements Limits {}

    private final StoreWorld store = new StoreWorld(
            1,
            SimulatedStore.Shape.of(3, new SmallPieces(PIECE_BYTES, 1, 16)),
            new SmallChunks(2 * PIECE_BYTES, 6 * PIECE_BYTES, 24),
            "east");
    private final List<SimulatedNetwork.Exchange> calls = new ArrayList<>();
    private Predicate<SimulatedNetwork.Exchange> trap = call -> false;

    @BeforeEach
    void fill() {
        store.create("t", "hot", 1);
        IntStream.range(0, ROWS).forEach(it -> store.put("east", "t", "k" + it, TEXT + it));
        store.world().runFor(ofSeconds(5));
        store.world().nodes().network().intercept(it -> calls.add(it) && trap.test(it));
    }

    private Stream<SimulatedNetwork.Exchange> loadsFrom(String ring) {
        return calls.stream()
                .filter(it -> it.call().body() instanceof TransferCalls.Load
                        && it.caller().toString().contains(ring));
    }

    private Duration timeToPromote() {
        long began = store.world().timeline().now();
        MoveStatus move = store.move("t", "cold", 1);
        store.await(move, Step.PROMOTED);
        Duration took = Duration.ofNanos(store.world().timeline().now() - began);
        store.await(move, Step.PURGED);
        store.world().runFor(ofSeconds(30));
        return took;
    }

    @Test
    void oneThatGetsOnBehindALongQueueMissesNothing() {
        store.node("east-cold1").workers().budgetTurns(ofMillis(700));
        timeToPromote();

        assertThat(loadsFrom("cold")).isEmpty();
    }

    @Test
    void oneThatHardlyGetsOnDoesNotHoldUpTheMove() {
        store.node("east-cold1").workers().budgetTurns(ofSeconds(20));

        assertThat(timeToPromote()).isLessThan(ofSeconds(60));
    }

    @Test
    void oneThatHasMissedAPieceCopiesOnlyThat() {
        int[] seen = {0};
        trap = it -> {
            boolean isLost = it.call().body() instanceof TransferCalls.Load
                    && it.address().equals("east-cold1")
                    && ++seen[0] == 10;
            if (isLost) {
                it.fail("the connection ended");
            }
            return isLost;
        };
        timeToPromote();

        assertThat(loadsFrom("hot").count()).isGreaterThan(200);
        assertThat(loadsFrom("cold").count()).isBetween(1L, 4L);
        store.node("east-cold2").kill();
        IntStream.range(0, ROWS)
                .forEach(it -> assertThat(store.get("east", "t", "k" + it)).contains(TEXT + it));
    }

    @Test
    void aSlowBuilderIsGivenFewerChunks() {
        List<String> builders = new ArrayList<>();
        trap = it -> {
            if (it.call().body() instanceof TransferCalls.Send send
                    && send.baseline().isPresent()) {
                if (builders.isEmpty()) {
                    store.node(it.address()).workers().budgetTurns(ofSeconds(1));
                }
                builders.add(it.address());
            }
            return false;
        };
        timeToPromote();

        Map<String, Integer> chunks = new TreeMap<>();
        builders.forEach(it -> chunks.merge(it, 1, Integer::sum));
        assertThat(chunks).hasSize(2);
        assertThat(3 * chunks.get(builders.get(0))).isLessThan(builders.size());
    }
}
