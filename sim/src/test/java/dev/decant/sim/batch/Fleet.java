package dev.decant.sim.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.mover.pacing.BackgroundLimits;
import dev.decant.operations.batch.MoveBatch;
import dev.decant.operations.plan.MovePlan;
import dev.decant.operations.role.ServerRole;
import dev.decant.operations.tables.MoveRequest;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.operations.tables.TableRequest;
import dev.decant.operations.tables.TableStatus;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.PlacementName;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.sim.Deployment;
import dev.decant.sim.World;
import dev.decant.sim.machine.Answers;
import dev.decant.sim.nodes.SimulatedStore;
import dev.decant.sim.nodes.StoreWorld;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Two sites with the production roles, and what tests of plans, batches and policies do with them. */
final class Fleet {
    static final int EAST = 0;
    static final int WEST = 1;
    static final int DOCUMENT_BYTES = 10_000;
    private static final byte[] DOCUMENT =
            ("\"" + "x".repeat(DOCUMENT_BYTES - 2) + "\"").getBytes(java.nio.charset.StandardCharsets.UTF_8);

    final World world;
    final Deployment deployment;

    /** The table of each move that has been ordered. */
    final List<String> ordered = new ArrayList<>();

    Fleet(long seed, Limits limits) {
        this(seed, 1, limits);
    }

    Fleet(long seed, int nodes, Limits limits) {
        this(seed, nodes, limits, "east", "west");
    }

    Fleet(long seed, int nodes, Limits limits, String... sites) {
        world = StoreWorld.founded(seed, SimulatedStore.Shape.of(nodes, StoreLimits.STANDARD), sites);
        deployment = new Deployment(world, new Deployment.Shape(1, 2, Duration.ofSeconds(10), limits)).ready();
        deployment.listen((machine, event, subject, detail) -> {
            if (event == Event.ORDERED && detail.startsWith("MOVE")) {
                ordered.add(subject.substring(0, subject.indexOf(' ')));
            }
        });
    }

    static List<String> names(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(n -> prefix + n).toList();
    }

    /** With a separator, all documents of a table have one prefix. */
    void create(List<String> tables, String placement, String separator, int documents) {
        tables.forEach(name -> ask(
                EAST,
                server -> server.tables()
                        .create(
                                TableRef.named(name),
                                new TableRequest(placement, 1, separator, 0),
                                Optional.empty(),
                                "test")));
        world.runFor(Duration.ofSeconds(5));
        List<Key> keys = names("p" + separator, documents).stream().map(Key::of).toList();
        tables.forEach(name -> ask(
                EAST,
                server -> Async.forEach(keys, 16, key -> server.documents().put(TableRef.named(name), key, DOCUMENT))));
    }

    /** Reads so many keys a second in that site, whatever becomes of the requests, until the result is run. */
    Runnable read(int site, String table, int perSecond, IntFunction<String> keyOf) {
        boolean[] isOn = {true};
        int[] sent = {0};
        Runnable[] next = new Runnable[1];
        next[0] = () -> {
            if (isOn[0]) {
                Key key = Key.of(keyOf.apply(sent[0]++));
                Answers.detach(deployment
                        .serversOf(site)
                        .get(0)
                        .ask(server -> server.documents().get(TableRef.named(table), key)));
                world.timeline().after(1_000_000_000L / perSecond, next[0]);
            }
        };
        next[0].run();
        return () -> isOn[0] = false;
    }

    void pin(int site, String table, boolean isPinned) {
        TableRef ref = table(table).table();
        ask(
                site,
                server -> server.pins().set(ref, isPinned, OptionalLong.empty()).thenApply(set -> true));
    }

    void cap(long bytesPerSecond) {
        ask(
                EAST,
                server -> server.background()
                        .set(new BackgroundLimits(Optional.empty(), Optional.of(bytesPerSecond), Optional.empty())));
        world.runFor(Duration.ofSeconds(5));
    }

    /** As the batch {@code b}. */
    void apply(List<String> tables, String words) {
        String plan = tables.stream().map(it -> it + " " + words).collect(Collectors.joining("\n", "batch b\n", ""));
        ask(EAST, server -> server.batches().apply(MovePlan.parse(plan), "test"));
    }

    MoveBatch batch() {
        return ask(EAST, server -> server.batches().status("b"));
    }

    MoveStatus start(String table, String placement, int shards, boolean hold, int priority) {
        MoveRequest request = new MoveRequest(
                Optional.of(placement),
                Optional.of(shards),
                new Order.Terms(Duration.ZERO, hold, priority, ""),
                Optional.empty());
        return ask(EAST, server -> server.moves().start(TableRef.named(table), request, "test"));
    }

    MoveStatus now(MoveStatus move) {
        return ask(EAST, server -> server.moves().status(move.table(), move.id()));
    }

    TableStatus table(String name) {
        return ask(EAST, server -> server.tables().describe(name));
    }

    /** Such as {@code cold/4}. */
    String shapeOf(String table) {
        Storage primary = table(table).primary().orElseThrow();
        return PlacementName.shorten(primary.placement()) + "/" + primary.shards();
    }

    void await(Duration atMost, BooleanSupplier condition) {
        long deadline = world.timeline().now() + atMost.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(world.timeline().now())
                    .as("the time, after waiting for %s", atMost)
                    .isLessThan(deadline);
            world.runFor(Duration.ofMillis(250));
        }
    }

    <T> T ask(int site, Function<ServerRole, CompletableFuture<T>> call) {
        return world.await(deployment.serversOf(site).get(0).ask(call));
    }
}
