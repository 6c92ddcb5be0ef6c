package dev.decant.sim;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.operations.plan.MovePlan;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.support.Async;
import dev.decant.sim.nodes.SimulatedNetwork;
import dev.decant.sim.nodes.SimulatedStore;
import dev.decant.sim.nodes.StoreWorld;
import dev.decant.sim.store.Backend;
import dev.decant.store.port.StoreLimits;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Holds the fixed cost of a move, and of a mover's start, by counting calls. The limits are about a fifth above what was counted when they were
 * set. A change that needs more should say in the journal what it buys.
 */
class MoveCostTest {

    private static final Pattern READ_OF_FACTS = Pattern.compile("partition=facts#table");
    private static final int TABLES = 300;

    private final List<String> tables =
            IntStream.range(0, TABLES).mapToObj(n -> "table-" + n).toList();
    private final Map<String, Long> calls = new TreeMap<>();
    private World world;
    private Deployment deployment;
    private long readsOfFacts;
    private long catalogRows;

    @Test
    void aSmallTablesMoveInABatch() {
        deploy(3, 2, 1);

        moveAll();

        assertThat(allCalls() / TABLES).as("calls: %s", calls).isLessThanOrEqualTo(25);
        assertThat(readsOfFacts / TABLES).as("reads of facts, two for a load").isLessThanOrEqualTo(55);
        assertThat(catalogRows / TABLES).as("rows, three for a write").isLessThanOrEqualTo(150);
    }

    @Test
    void andBesideBusyClientsAtSevenMovesASecond() {
        deploy(3, 2, 1);
        for (String ring : List.of(Backend.CATALOG, "hot", "cold")) {
            world.nodes().nodesOf(ring, 0).forEach(it -> it.showLoad(30, 8));
        }
        world.runFor(ofSeconds(10));
        calls.clear();

        moveAll();

        assertThat(allCalls() / TABLES).as("calls: %s", calls).isLessThanOrEqualTo(47);
    }

    @Test
    void aMoveOfFourShardsInAWideSiteWithManyServers() {
        deploy(18, 40, 4);

        moveAll();

        assertThat(allCalls() / TABLES).as("calls: %s", calls).isLessThanOrEqualTo(125);
    }

    @Test
    void manyServersAnswerHandshakesWithoutWritingToTheCatalog() {
        deploy(3, 40, 1);
        world.runFor(ofSeconds(20));
        double heartbeatsASecond = calls.getOrDefault("server write", 0L) / 20.0;
        calls.clear();
        long began = world.timeline().now();

        moveAll();

        double seconds = (world.timeline().now() - began) / 1e9;
        assertThat(calls.get("server write").doubleValue()).isLessThan(1.3 * heartbeatsASecond * seconds);
    }

    @Test
    void aMoverThatStartsLoadsOnlyTheTablesOfItsSlowScan() {
        deploy(3, 2, 4);

        restartTheMover();

        assertThat(readsOfFacts).isLessThanOrEqualTo(readsOfTheSlowScan());
    }

    @Test
    void butItAuditsEveryTableIfTwoReplicasHaveRestartedSinceTheLastAudit() {
        deploy(3, 2, 4);
        for (String name : List.of("east-hot1", "east-hot2")) {
            // Each mover sees one of the restarts, and must not let the next forget it.
            deployment.movers().get(0).machine().crash();
            world.nodes().node(name).restartGently();
            world.runFor(ofSeconds(5));
            deployment.movers().get(0).restart();
            calls.clear();
            world.runFor(ofSeconds(25));
            long audited = calls.getOrDefault("mover records", 0L);

            assertThat(audited > TABLES / 10)
                    .as("an audit after %s: %s", name, calls)
                    .isEqualTo(name.endsWith("2"));
        }
    }

    private void restartTheMover() {
        deployment.movers().get(0).machine().crash();
        deployment.movers().get(0).restart();
        world.runFor(ofSeconds(3));
    }

    private static long readsOfTheSlowScan() {
        return 2L * 4 * Limits.STANDARD.scannedTablesPerSecond();
    }

    /** One site, whose tables have five documents each. Calls count from its end. */
    private void deploy(int nodes, int servers, int shards) {
        world = StoreWorld.founded(
                1,
                new SimulatedStore.Shape(
                        Map.of(Backend.CATALOG, 3, "hot", nodes, "cold", nodes), ofSeconds(10), StoreLimits.STANDARD),
                "east");
        deployment = new Deployment(world, new Deployment.Shape(servers, 1, ofSeconds(10), Limits.STANDARD)).ready();
        var server = deployment.servers().get(0);
        world.await(Async.map(
                tables,
                it -> server.ask(role -> role.tables().create(it, "hot", shards, Optional.empty(), "operator"))));
        world.runFor(ofSeconds(15));
        for (int n = 0; n < 5; n++) {
            Key key = Key.of("k" + n);
            world.await(Async.map(
                    tables, it -> server.ask(role -> role.documents().put(TableRef.named(it), key, new byte[100]))));
        }
        world.runFor(ofSeconds(25));
        world.nodes().network().intercept(this::count);
    }

    private void moveAll() {
        var server = deployment.servers().get(0);
        String plan = tables.stream()
                .map(it -> it + " placement=cold retain=0s\n")
                .collect(Collectors.joining("", "batch b\n", ""));
        world.await(server.ask(role -> role.batches().apply(MovePlan.parse(plan), "operator")));
        long deadline = world.timeline().now() + ofMinutes(1).toNanos();
        while (world.await(server.ask(role -> role.batches().status("b")))
                        .progress()
                        .moves()
                        .purged()
                < TABLES) {
            assertThat(world.timeline().now()).as("the batch's end").isLessThan(deadline);
            world.runFor(ofSeconds(1));
        }
    }

    private boolean count(SimulatedNetwork.Exchange exchange) {
        String name = exchange.caller().toString();
        String caller = name.startsWith("east-m") ? "mover" : name.startsWith("east-s") ? "server" : "node";
        String kind = exchange.call().kind().name();
        calls.merge(caller + " " + kind, 1L, Long::sum);
        if (kind.equals("read-lines")) {
            readsOfFacts +=
                    READ_OF_FACTS.matcher(exchange.call().toString()).results().count();
        } else if (kind.equals("write")) {
            catalogRows += exchange.call().names().count() - 1;
        }
        return false;
    }

    /** Without the roll call, which goes by the time and not by the moves. */
    private long allCalls() {
        return calls.values().stream().mapToLong(it -> it).sum() - calls.getOrDefault("node roll", 0L);
    }
}
