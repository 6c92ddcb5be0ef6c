package dev.decant.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.operations.plan.MovePlan;
import dev.decant.operations.role.ServerRole;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.support.Async;
import dev.decant.sim.nodes.SimulatedNode;
import dev.decant.sim.nodes.SimulatedStore;
import dev.decant.sim.nodes.StoreWorld;
import dev.decant.store.catalog.Lines;
import dev.decant.store.format.Group;
import dev.decant.store.format.Shard;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * A year of weekly batches must leave memory, the catalog's reads and a batch's cost as they were after its first half.
 *
 * <p>A week lasts a minute here, and so does a log. Half of the tables move each week, where 5,000 moves among 70,000 tables move a
 * fourteenth, so these tables have the past of seven real years. Each node reboots every four weeks. Each count follows a rest of
 * fifteen minutes, as much is kept for ten. The year has 56 weeks, so that both halves end with the tables in the same places. {@code -Dweeks=224} plays longer, and the output names what has grown.
 */
@Tag("slow")
class YearOfMovesTest {
    private static final Duration WEEK = ofSeconds(60);
    private static final int WEEKS = Integer.getInteger("weeks", 56);
    private static final List<String> TABLES =
            IntStream.range(0, 16).mapToObj(it -> "t" + it).toList();

    /** What grows in proportion to the time doubles between the two counts. */
    private static final double LEVEL = 1.15;

    /** No collection may gain as much as one element for each batch. */
    private static final int MOST_NEW_ELEMENTS = WEEKS / 2 - 1;

    /** Each has a fixed bound of its own, which so small a cluster does not reach in a year. The last four are a log's tail. */
    private static final List<String> BOUNDED = List.of(
            "BusyKeys.uses",
            "SentChunks.sent",
            "Witness.reached",
            "LogTail.havingRows",
            "LogTail.latest",
            "Kept.entries",
            "LogChunk.heads");

    /** Each is the mean of four weeks, or the state after them. */
    private record Count(
            HeapCensus nodes,
            HeapCensus movers,
            HeapCensus servers,
            long linesReadWhileIdle,
            long callsOfBatch,
            long millisOfBatch,
            Map<String, Long> catalogBytes) {}

    private static final class ShortLimits implements StoreLimits {
        @Override
        public Duration logLasts() {
            return WEEK;
        }

        @Override
        public Duration erasuresLast() {
            return WEEK;
        }

        @Override
        public Duration endedRowsStay() {
            return WEEK;
        }
    }

    private static World world;
    private static Deployment deployment;
    private static long calls;
    private static Count half;
    private static Count whole;

    @BeforeAll
    static void play() {
        world = StoreWorld.founded(1, SimulatedStore.Shape.of(3, new ShortLimits()), "east", "west");
        deployment = new Deployment(world, new Deployment.Shape(1, 1, ofSeconds(10), Limits.STANDARD)).ready();
        TABLES.forEach(table -> ask(role -> role.tables().create(table, "hot", 2, Optional.empty(), "test")));
        world.runFor(ofSeconds(10));
        world.nodes().network().intercept(exchange -> {
            calls++;
            return false;
        });
        half = play(0, WEEKS / 2);
        whole = play(WEEKS / 2, WEEKS);
    }

    private static Count play(int from, int to) {
        long[] sums = new long[3];
        for (int week = from; week < to; week++) {
            long began = world.timeline().now();
            long callsBefore = calls;
            batchOf(week);
            int weight = week >= to - 4 ? 1 : 0;
            sums[0] += weight * (calls - callsBefore);
            sums[1] += weight * (world.timeline().now() - began) / 1_000_000;
            reboot(week);
            world.runFor(WEEK.minusNanos(world.timeline().now() - began));
        }
        world.runFor(WEEK.multipliedBy(15));
        Count count = new Count(
                new HeapCensus(
                        world.nodes().nodes().stream().map(SimulatedNode::node).toList()),
                new HeapCensus(
                        deployment.movers().stream().map(SimulatedProcess::role).toList()),
                new HeapCensus(deployment.servers().stream()
                        .map(SimulatedProcess::role)
                        .toList()),
                linesReadInAMinute(),
                sums[0] / 4,
                sums[1] / 4,
                catalogBytes());
        System.out.printf(
                ">> week %d: elements in nodes %d, movers %d, servers %d; logs in nodes' vectors %d, in lineages %d; idle lines %d; a batch %d calls, %d ms%n>>   catalog %s%n",
                to,
                count.nodes.elements(),
                count.movers.elements(),
                count.servers.elements(),
                count.nodes.logsInVectors(),
                count.nodes.logsInLineages(),
                count.linesReadWhileIdle,
                count.callsOfBatch,
                count.millisOfBatch,
                count.catalogBytes);
        return count;
    }

    private static void batchOf(int week) {
        List<String> moved = TABLES.subList(week % 2 * 8, week % 2 * 8 + 8);
        ask(role -> Async.map(
                moved, table -> role.documents().put(TableRef.named(table), Key.of("k" + week % 8), new byte[100])));
        String words = week / 2 % 2 == 0 ? " placement=cold shards=4" : " placement=hot shards=2";
        String name = "week" + week;
        String plan = moved.stream().map(it -> it + words + " retain=0s\n").collect(Collectors.joining());
        ask(role -> role.batches().apply(MovePlan.parse("batch " + name + "\n" + plan), "test"));
        for (int looks = 0;
                ask(role -> role.batches().status(name)).progress().moves().purged() < moved.size();
                looks++) {
            assertThat(looks).as("looks at batch %s", name).isLessThan(400);
            world.runFor(Duration.ofMillis(100));
        }
    }

    /** One seat of each ring and site at a time. */
    private static void reboot(int week) {
        for (SimulatedNode node : world.nodes().nodes()) {
            if (node.self().name().endsWith(String.valueOf(week % 4 + 1))) {
                node.cutPower();
                node.recover();
            }
        }
    }

    private static long linesReadInAMinute() {
        long before = world.backend().linesRead();
        world.runFor(ofSeconds(60));
        return world.backend().linesRead() - before;
    }

    /** On one replica of the shared catalog, by the kind of partition. */
    private static Map<String, Long> catalogBytes() {
        Map<String, Long> bytes = new TreeMap<>();
        Shard shard = Shard.ofCatalog(Group.CATALOG);
        world.nodes().trios().all().stream()
                .filter(it -> it.group() == Group.CATALOG)
                .findFirst()
                .orElseThrow()
                .members()
                .get(0)
                .folder()
                .image()
                .rows(shard, shard.range())
                .forEach(row -> bytes.merge(
                        Lines.partitionOf(row.key()).replaceAll("[#/].*", ""), (long) row.bytes(), Long::sum));
        return bytes;
    }

    private static <T> T ask(Function<ServerRole, CompletableFuture<T>> call) {
        return world.await(deployment.serversOf(0).get(0).ask(call));
    }

    @Test
    void nodesMemoryIsLevel() {
        assertLevel(Count::nodes);
    }

    @Test
    void soAreTheVectorsInTheirLineages() {
        assertThat((double) whole.nodes.logsInLineages()).isPositive().isLessThan(LEVEL * half.nodes.logsInLineages());
    }

    @Test
    void moversMemoryIsLevel() {
        assertLevel(Count::movers);
    }

    @Test
    void serversMemoryIsLevel() {
        assertLevel(Count::servers);
    }

    @Test
    void whatIsReadOfTheCatalogIsLevel() {
        assertThat((double) whole.linesReadWhileIdle).isPositive().isLessThan(LEVEL * half.linesReadWhileIdle);
    }

    @Test
    void aBatchTakesTheSameCallsAndTime() {
        assertThat((double) whole.callsOfBatch).isLessThan(LEVEL * half.callsOfBatch);
        assertThat((double) whole.millisOfBatch).isLessThan(LEVEL * half.millisOfBatch);
    }

    private static void assertLevel(Function<Count, HeapCensus> of) {
        Map<String, Long> before = of.apply(half).elementsByField();
        List<String> grown = new ArrayList<>();
        of.apply(whole).elementsByField().forEach((field, now) -> {
            long then = before.getOrDefault(field, 0L);
            if (!BOUNDED.contains(field) && now > then + MOST_NEW_ELEMENTS && now > LEVEL * then) {
                grown.add(field + " from " + then + " to " + now);
            }
        });
        System.out.println(">> grown: " + grown);
        assertThat(before).isNotEmpty();
        assertThat(grown).isEmpty();
    }
}
