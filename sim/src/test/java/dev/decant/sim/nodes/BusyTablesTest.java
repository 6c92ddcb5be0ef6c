package dev.decant.sim.nodes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.mover.pacing.BackgroundLimits;
import dev.decant.operations.role.ServerRole;
import dev.decant.operations.tables.MoveRequest;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.operations.tables.TableRequest;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.sim.Deployment;
import dev.decant.sim.World;
import dev.decant.store.call.ReplicaCalls;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Holder;
import dev.decant.store.format.Shard;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.transfer.Errands;
import dev.decant.store.transfer.TransferCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients write a table many times faster than a rate or the nodes' budget lets it move. All times are simulated. */
class BusyTablesTest {
    private static final TableRef TABLE = TableRef.named("t");
    private static final byte[] DOCUMENT = ("{\"text\":\"" + "x".repeat(1000) + "\"}").getBytes(UTF_8);
    private static final int DOCUMENTS = 40;
    private static final int WRITES_A_SECOND = 40;

    /** A twentieth of what clients write. The table alone takes 20 s at this rate. */
    private static final long RATE = 2000;

    /** A piece has four documents, so a node gets through a fifth of what clients write. */
    private static final Duration TURN = ofMillis(500);

    /** What the simulator gives every move. */
    private static final int MOST_SECONDS = 240;

    private record SmallChunks(long chunkBytes, long firstChunkBytes, long pageBytes) implements Limits {}

    private record SmallPieces(int pageBytes, int pieceBytes, int carriedKeys) implements StoreLimits {}

    /** Where in the keys the writes come. */
    enum Writes {
        NEW_KEYS("", n -> "k" + n),
        SAME_KEYS("", n -> "k" + n % DOCUMENTS),
        END_OF_ONE_PREFIX("/", n -> "p/%09d".formatted(n)),
        ENDS_OF_FOUR_PREFIXES("/", n -> "p%d/%09d".formatted(n % 4, n));

        final String separator;

        @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
        final Function<Integer, String> key;

        Writes(String separator, Function<Integer, String> key) {
            this.separator = separator;
            this.key = key;
        }
    }

    private final World world =
            StoreWorld.founded(1, SimulatedStore.Shape.of(3, new SmallPieces(4000, 4000, 16)), "east");
    private final Deployment deployment =
            new Deployment(world, new Deployment.Shape(1, 1, ofSeconds(10), new SmallChunks(8000, 4000, 4000)));
    private Writes writes = Writes.NEW_KEYS;
    private int written;

    @ParameterizedTest
    @EnumSource
    void aMoveEndsUnderAGreatestRate(Writes where) {
        create(where);
        limitTo(Optional.of(RATE));

        expectToEndAmidWrites(move());
    }

    @ParameterizedTest
    @EnumSource
    void aMoveEndsOnBusyNodes(Writes where) {
        create(where);
        world.nodes().nodesOf("hot", 0).forEach(it -> it.workers().budgetTurns(TURN));
        world.nodes().nodesOf("cold", 0).forEach(it -> it.workers().budgetTurns(TURN));

        expectToEndAmidWrites(move());
    }

    @Test
    void aRollbackEndsUnderAGreatestRate() {
        create(Writes.NEW_KEYS);
        MoveStatus move = move();
        runUntil(() -> now(move).promotedEverywhere());
        limitTo(Optional.of(RATE));
        write(10 * WRITES_A_SECOND);

        expectToEndAmidWrites(ask(role -> role.moves().cancel("t", move.id(), true, "test")));
    }

    /**
     * As a new site's replicas ask for, and one that has missed a fill. With many documents it is the sender that chases the writes.
     * With two, its first piece covers the shard, and the receiver chases them as it mends that piece.
     */
    @ParameterizedTest
    @ValueSource(ints = {DOCUMENTS, 2})
    void aShardsCopyBetweenReplicasEndsOnBusyNodes(int documents) {
        create(Writes.END_OF_ONE_PREFIX, documents);
        Storage primary = ask(role -> role.tables().describe("t")).primary().orElseThrow();
        Shard shard = Shard.of(primary, keyOf(0).hash());
        StoreClient client = world.nodes().clientIn(0);
        world.await(client.charters().get());
        List<Holder> holders =
                world.await(client.quorums().groups().group(shard.group())).candidatesIn("east");
        world.nodes().node(holders.get(1).node().name()).workers().budgetTurns(TURN);
        var send = new TransferCalls.Send(
                shard,
                new TransferCalls.Receivers(shard, List.of(holders.get(1)), 1, 0),
                shard.range(),
                Long.MAX_VALUE / 4,
                Optional.empty(),
                false,
                Optional.of(WorkPriority.REPAIR),
                Optional.empty(),
                0,
                Optional.empty(),
                Optional.empty(),
                0);

        CompletableFuture<?> sent = new Errands(client.quorums().patient(), client.limits())
                .run(holders.get(0), TransferCalls.SEND, send, () -> true);
        writeUntil(sent::isDone);

        assertThat(sent).isCompleted();
    }

    /** The rollback has twenty minutes' backlog to carry, and clients have stopped. So nothing but the rate sets its pace. */
    @Test
    void aCarryKeepsToTheGreatestRateAndHeedsEachChangeWithinFiveSeconds() {
        create(Writes.NEW_KEYS);
        MoveStatus move = move();
        runUntil(() -> now(move).promotedEverywhere());
        write(2000);
        world.runFor(Duration.ofMinutes(20));
        long[] carried = {0};
        world.nodes().network().intercept(call -> {
            if (call.address().equals("east-hot1") && call.call().kind().equals(TransferCalls.KEEP)) {
                carried[0] += ((ReplicaCalls.Write) call.call().body()).rows().size() * (long) DOCUMENT.length;
            }
            return false;
        });
        limitTo(Optional.of(RATE));
        MoveStatus back = ask(role -> role.moves().cancel("t", move.id(), true, "test"));

        for (long rate : List.of(RATE, 10 * RATE, RATE)) {
            limitTo(Optional.of(rate));
            long before = carried[0];
            world.runFor(ofSeconds(20));
            // A round goes at twice the rate, and then rests for as long.
            assertThat((carried[0] - before) / 20).isBetween(rate, 3 * rate);
        }
        assertThat(now(back).waitingFor().orElseThrow()).contains("greatest rate");

        limitTo(Optional.empty());
        assertThat(carried[0]).isGreaterThanOrEqualTo(2000L * DOCUMENT.length);
    }

    private void create(Writes where) {
        create(where, DOCUMENTS);
    }

    private void create(Writes where, int documents) {
        writes = where;
        world.runFor(ofSeconds(15));
        ask(role ->
                role.tables().create(TABLE, new TableRequest("hot", 4, where.separator, 0), Optional.empty(), "test"));
        world.runFor(ofSeconds(5));
        write(documents);
    }

    /** Returns five seconds later. */
    private void limitTo(Optional<Long> rate) {
        ask(role -> role.background().set(new BackgroundLimits(Optional.empty(), rate, Optional.empty())));
        world.runFor(ofSeconds(5));
    }

    private MoveStatus move() {
        var toCold = new MoveRequest(
                Optional.of("cold"), Optional.empty(), Order.Terms.retaining(Duration.ofDays(1)), Optional.empty());
        return ask(role -> role.moves().start(TABLE, toCold, "test"));
    }

    private void expectToEndAmidWrites(MoveStatus move) {
        writeUntil(() -> now(move).promotedEverywhere());
        MoveStatus last = now(move);
        assertThat(last.promotedEverywhere())
                .as("%s at %s, waiting for %s", last.state(), last.progress(), last.waitingFor())
                .isTrue();

        List<Key> keys = new ArrayList<>();
        for (int n = 0; n < written; n++) {
            keys.add(keyOf(n));
        }
        ask(role -> Async.forEach(
                keys,
                16,
                key -> role.documents()
                        .get(TABLE, key)
                        .thenAccept(row -> assertThat(row).as(key.text()).isPresent())));
    }

    private void writeUntil(BooleanSupplier isDone) {
        for (int second = 0; second < MOST_SECONDS && !isDone.getAsBoolean(); second++) {
            for (int i = 0; i < WRITES_A_SECOND; i++) {
                Async.detach(put());
                world.runFor(ofSeconds(1).dividedBy(WRITES_A_SECOND));
            }
        }
    }

    private void runUntil(BooleanSupplier isDone) {
        for (int second = 0; second < MOST_SECONDS && !isDone.getAsBoolean(); second++) {
            world.runFor(ofSeconds(1));
        }
        assertThat(isDone.getAsBoolean()).isTrue();
    }

    private void write(int count) {
        for (int i = 0; i < count; i++) {
            world.await(put());
        }
    }

    private CompletableFuture<?> put() {
        Key key = keyOf(written++);
        return deployment.servers().get(0).ask(role -> role.documents().put(TABLE, key, DOCUMENT));
    }

    private Key keyOf(int number) {
        return Key.of(writes.key.apply(number), writes.separator);
    }

    private MoveStatus now(MoveStatus move) {
        return ask(role -> role.moves().status("t", move.id()));
    }

    private <T> T ask(Function<ServerRole, CompletableFuture<T>> call) {
        return world.await(deployment.servers().get(0).ask(call));
    }
}
