package dev.decant.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import dev.decant.mover.config.Limits;
import dev.decant.operations.plan.MovePlan;
import dev.decant.operations.role.ServerRole;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.support.Async;
import dev.decant.sim.nodes.SimulatedStore;
import dev.decant.sim.nodes.StoreWorld;
import dev.decant.sim.nodes.WireCall;
import dev.decant.store.format.Group;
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

/** Counts the calls of a simulated cluster of two sites, whose servers, moves and traffic are in proportion to its nodes. */
final class CallCensus {
    private static final String AT_CATALOG = "@catalog";
    private static final int NODES_PER_SERVER = 12;
    private static final int REQUESTS_PER_NODE_AND_SECOND = 3;

    /** What a server publishes of its tables' uses grows with their number up to a bound, which every size should reach. */
    private static final int FEWEST_TABLES = 72;

    private static final int MOVES_PER_SERVER = 8;

    /** Most chores come every ten seconds. A shorter count would have all of them or none. */
    private static final Duration WINDOW = ofSeconds(10);

    private static final Duration LAST_WRITES = ofMillis(500);

    /** By the name of the call. */
    record Count(Map<String, Double> calls) {
        double all() {
            return calls.values().stream().mapToDouble(it -> it).sum();
        }

        double atCatalog() {
            return calls.entrySet().stream()
                    .filter(it -> it.getKey().endsWith(AT_CATALOG))
                    .mapToDouble(Map.Entry::getValue)
                    .sum();
        }

        @Override
        public String toString() {
            return "%.2f calls, %.2f of them at the catalog (%s)"
                    .formatted(
                            all(),
                            atCatalog(),
                            calls.entrySet().stream()
                                    .sorted(Map.Entry.<String, Double>comparingByValue()
                                            .reversed())
                                    .limit(8)
                                    .map(it -> "%s %.2f".formatted(it.getKey(), it.getValue()))
                                    .collect(Collectors.joining(", ")));
        }
    }

    private final int nodes;
    private final World world;
    private final Deployment deployment;
    private final List<String> tables;
    private final Map<String, Double> made = new TreeMap<>();
    private final Map<String, Double> idlePerSecond = new TreeMap<>();

    /** @param nodesInASite all in one ring, beside the catalog's three */
    CallCensus(int nodesInASite) {
        nodes = 2 * nodesInASite;
        world = StoreWorld.founded(
                1,
                new SimulatedStore.Shape(
                        Map.of("catalog", 3, "hot", nodesInASite), ofSeconds(10), StoreLimits.STANDARD),
                "east",
                "west");
        deployment = new Deployment(
                        world, new Deployment.Shape(nodesInASite / NODES_PER_SERVER, 2, ofSeconds(10), Limits.STANDARD))
                .ready();
        tables = IntStream.range(0, Math.max(FEWEST_TABLES, nodesInASite))
                .mapToObj(it -> "t" + it)
                .toList();
        world.await(Async.forEach(
                tables, 64, table -> ask(role -> role.tables().create(table, "hot", 4, Optional.empty(), "test"))));
        world.runFor(ofSeconds(5));
        for (var server : deployment.servers()) {
            world.await(Async.forEach(
                    tables, 64, table -> server.ask(role -> role.documents().get(TableRef.named(table), Key.of("k")))));
        }
        world.runFor(WINDOW.multipliedBy(2));
        world.nodes().network().intercept(exchange -> {
            WireCall call = exchange.call();
            boolean isAtCatalog = call.head()
                    .replica()
                    .filter(it -> Group.hasLines(it.group()))
                    .isPresent();
            made.merge(
                    call.names().reduce((first, last) -> last).orElseThrow().replaceAll("[#/].*", "")
                            + (isAtCatalog ? AT_CATALOG : ""),
                    1.0,
                    Double::sum);
            return false;
        });
    }

    /** For each node and second. What follows is counted without these. */
    Count idle() {
        Count perSecond = count((int) WINDOW.toSeconds(), () -> world.runFor(WINDOW));
        idlePerSecond.putAll(perSecond.calls);
        return count(nodes, perSecond.calls);
    }

    Count gets() {
        return traffic(role -> role.documents().get(anyTable(), anyKey()));
    }

    Count puts() {
        return traffic(role -> role.documents().put(anyTable(), anyKey(), new byte[100]));
    }

    /** From the order to the purge, in a batch that is as large for each server at every size. */
    Count moves() {
        List<String> moved =
                tables.subList(0, MOVES_PER_SERVER * deployment.serversOf(0).size());
        String plan = moved.stream().map(it -> it + " shards=8 retain=0s\n").collect(Collectors.joining());
        return count(moved.size(), () -> {
            world.await(ask(role -> role.batches().apply(MovePlan.parse("batch b\n" + plan), "test")));
            for (int second = 0; purged() < moved.size(); second++) {
                if (second == 120) {
                    throw new AssertionError("only " + purged() + " moves have ended");
                }
                world.runFor(ofSeconds(1));
            }
        });
    }

    private long purged() {
        return world.await(ask(role -> role.batches().status("b")))
                .progress()
                .moves()
                .purged();
    }

    private Count traffic(Function<ServerRole, CompletableFuture<?>> request) {
        int requests = (int) (WINDOW.toSeconds() * REQUESTS_PER_NODE_AND_SECOND * nodes);
        return count(requests, () -> {
            List<CompletableFuture<?>> answers = new ArrayList<>();
            for (int i = 0; i < requests; i++) {
                answers.add(world.random().pick(deployment.servers()).ask(request::apply));
                world.runFor(WINDOW.minus(LAST_WRITES).dividedBy(requests));
            }
            world.runFor(LAST_WRITES);
            answers.forEach(world::await);
        });
    }

    private Count count(int times, Runnable work) {
        made.clear();
        long began = world.timeline().now();
        work.run();
        double seconds = (world.timeline().now() - began) / 1e9;
        idlePerSecond.forEach((call, rate) -> made.merge(call, -rate * seconds, Double::sum));
        return count(times, made);
    }

    private static Count count(int times, Map<String, Double> calls) {
        Map<String, Double> each = new TreeMap<>();
        calls.forEach((call, count) -> each.put(call, count / times));
        return new Count(each);
    }

    private TableRef anyTable() {
        return TableRef.named(world.random().pick(tables));
    }

    private Key anyKey() {
        return Key.of("k" + world.random().nextInt(1000));
    }

    private <T> CompletableFuture<T> ask(Function<ServerRole, CompletableFuture<T>> call) {
        return deployment.servers().get(0).ask(call);
    }
}
