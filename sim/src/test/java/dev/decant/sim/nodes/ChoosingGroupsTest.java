package dev.decant.sim.nodes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.row.Storage;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ChoosingGroupsTest {
    private static final Limits ONE_AT_A_TIME = new Limits() {
        @Override
        public int movesAtOnce() {
            return 1;
        }
    };

    @Test
    void aFullNodeStopsOnlyTheMovesThatNeedIt() {
        StoreWorld store = new StoreWorld(
                1,
                new SimulatedStore.Shape(
                        Map.of("catalog", 1, "hot", 1, "cold", 6), Duration.ofSeconds(10), StoreLimits.STANDARD),
                ONE_AT_A_TIME,
                "east",
                "west");
        for (String table : List.of("early", "late")) {
            store.create(table, "hot", 1);
            IntStream.range(0, 40).forEach(it -> store.put("east", table, "k" + it, table + it));
        }
        MoveStatus early = store.move("early", "cold", 8);
        store.node("west-cold1").drive().setCrowded(true);
        store.world().runFor(Duration.ofSeconds(10));

        store.await(store.move("late", "cold", 8), Step.PURGED);

        assertThat(store.ask(role -> role.moves().status("early", early.id())).step())
                .isEqualTo(Step.CREATED);
        store.end();
    }

    @Test
    void aServerAsksNoNodeOfALargeRingAndStillAvoidsAFullOne() {
        StoreWorld store = new StoreWorld(
                1,
                new SimulatedStore.Shape(
                        Map.of("catalog", 1, "hot", 27, "cold", 1), Duration.ofSeconds(10), StoreLimits.STANDARD),
                Limits.STANDARD,
                "east",
                "west");
        // A fuller one would lose its replicas, and there would be nothing to avoid.
        store.node("west-hot1").drive().resize(100L << 30, 11L << 30);
        store.world().runFor(Duration.ofSeconds(25));
        List<String> asked = new ArrayList<>();
        store.world()
                .nodes()
                .network()
                .intercept(it -> it.caller().equals(store.server("east").machine())
                        && it.call().kind().equals(NodeCalls.REPORT)
                        && !asked.add(it.address()));

        store.create("t", "hot", 16);

        assertThat(asked).isEmpty();
        Storage made = store.ask(role -> role.tables().describe("t")).primary().orElseThrow();
        assertThat(made.runs().stream()
                        .map(run -> store.world()
                                .await(store.world()
                                        .nodes()
                                        .clientIn(0)
                                        .directory()
                                        .group(run.group())))
                        .flatMap(group -> group.holders().stream())
                        .map(holder -> holder.node().name()))
                .contains("west-hot27")
                .doesNotContain("west-hot1");
    }

    @Test
    void aRingThatGrowsGetsMoreGroupsThoughItsMoversKeepDying() {
        StoreWorld store = new StoreWorld(1, "east", "west");
        store.create("t", "hot", 1);
        store.put("west", "t", "k", "1");
        for (int added = 0; added < 3; added++) {
            SimulatedNode node = store.world().nodes().addNode("east", "hot");
            store.world().await(store.world().nodes().operator().order(node, changes -> changes.add(node.self())));
        }
        for (int deaths = 0; deaths < 40; deaths++) {
            store.world().runFor(Duration.ofMillis(100L * deaths));
            store.restartMovers();
        }
        store.world().runFor(Duration.ofMinutes(1));

        MoveStatus move = store.move("t", "hot", 16);
        store.await(move, Step.PURGED);

        assertThat(store.world().nodes().groupsOf("hot")).hasSize(4);
        assertThat(move.to().runs()).hasSize(4);
        assertThat(store.get("east", "t", "k")).contains("1");
        store.end();
    }
}
