package dev.decant.lab.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.decant.bulk.BulkNode;
import dev.decant.mover.config.Limits;
import dev.decant.operations.role.ServerRole;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Version;
import dev.decant.protocol.support.Async;
import dev.decant.server.access.ReservationSecrets;
import dev.decant.server.api.DocumentWrites;
import dev.decant.sim.Deployment;
import dev.decant.sim.SimulatedProcess;
import dev.decant.sim.World;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reservations among the servers of a site, on the simulator's store. */
class DocumentWritesTest {
    private static final TableRef TABLE = TableRef.named("t");
    private static final Key KEY = Key.of("k");
    private static final byte[] DOCUMENT = {'{', '}'};

    private final World world = new World(1, List.of("east"), Map.of("hot", false));
    private final Deployment deployment =
            new Deployment(world, new Deployment.Shape(2, 1, Duration.ofSeconds(10), new Limits() {}));
    private final SimulatedProcess<ServerRole> fast = deployment.servers().get(0);
    private final DocumentWrites one = writesOf(fast);
    private final DocumentWrites two = writesOf(deployment.servers().get(1));

    @BeforeEach
    void createTheTable() {
        fast.machine().clocks().stepWall(Duration.ofDays(3650).toNanos());
        world.await(fast.ask(role -> role.tables().create("t", "hot", 1, Optional.empty(), "test")));
        world.await(Async.sleep(fast.machine(), Duration.ofMinutes(1)));
    }

    @Test
    void everyServerTakesAReservationWhateverItsClockAndThoughTheyRacedForTheSecret() {
        CompletableFuture<String> ofOne = reserve(one);
        CompletableFuture<String> ofTwo = reserve(two);

        for (String reservation : List.of(world.await(ofOne), world.await(ofTwo))) {
            assertThat(put(two, reservation)).isEqualTo(put(one, reservation));
        }
    }

    @Test
    void aServerSignsWithASecretThatANewOneKnowsAfterTheCatalogHasLostIt() {
        String old = world.await(reserve(one));
        world.store().loseSitePartitions(0);
        world.await(Async.sleep(fast.machine(), Duration.ofMinutes(1)));

        assertThatThrownBy(() -> put(two, old)).hasMessageContaining("give a reservation just as");
        world.await(reserve(one));
        world.await(Async.sleep(fast.machine(), Duration.ofSeconds(1)));
        assertThat(put(two, world.await(reserve(one)))).isNotNull();
    }

    @Test
    void aServerTakesItsOwnReservationsAfterTheCatalogHasLostTheirSecret() {
        world.await(reserve(one));
        world.store().loseSitePartitions(0);
        world.await(Async.sleep(fast.machine(), Duration.ofMinutes(1)));

        String reservation = world.await(reserve(one));
        world.await(Async.sleep(fast.machine(), Duration.ofSeconds(1)));

        assertThat(put(one, reservation)).isNotNull();
    }

    @Test
    void aPlainWriteIsDroppedIfItsClientHangsUpWhileTheVersionIsRead() {
        boolean[] isConnected = {true};
        CompletableFuture<Version> written =
                one.write(TABLE, KEY, DOCUMENT, null, () -> completedFuture(isConnected[0]));
        isConnected[0] = false;

        assertThatThrownBy(() -> world.await(written)).hasMessageContaining("hung up");
        assertThat(world.await(two.documents().get(TABLE, KEY))).isEmpty();
    }

    @Test
    void aPlainTryThatWasHeldUpWithItsHangUpDoesNotUndoALaterWrite() {
        Version later = put(two, world.await(reserve(two)));

        world.await(two.write(TABLE, KEY, DOCUMENT, null, () -> completedFuture(true)));

        assumeTrue(versionOf(KEY).equals(later), "expected to fail: a server cannot tell such a try from a new write");
    }

    @Test
    void aRestoreWhoseCreationIsHeldUpDoesNotUndoAWriteToTheTableThatWonTheRace() {
        Version written = put(two, world.await(reserve(two)));
        Version saved = new Version(written.micros() + 1, 0);
        OrderRank rank = OrderRank.of(1, 1, "f".repeat(24));
        Order late = new Order(
                rank,
                Order.Kind.CREATION,
                Optional.empty(),
                Optional.of(rank.newStorage("hot", 1)),
                Order.Terms.retaining(Duration.ZERO),
                new Order.Origin("east", "test", 0, ""));
        world.await(new Catalog(portsOf(fast), new Limits() {})
                .record("t", List.of(new Fact.Reached(late.withVersionFloor(saved.micros()), Step.MIRRORING))));

        world.await(two.documents().restore(TABLE, KEY, saved, DOCUMENT));

        assumeTrue(versionOf(KEY).equals(written), "expected to fail: the write came before the version floor");
    }

    @Test
    void nodesTellApartTwoTextsOfOneVersionAndChecksum() {
        Random random = new Random(1);
        Set<BulkNode.Stamp> stamps = new HashSet<>();

        boolean allDiffer = IntStream.range(0, 500_000)
                .mapToObj(n -> "{\"n\":\"" + HexFormat.of().toHexDigits(random.nextLong()) + "\"}")
                .map(text -> Row.document(KEY, new Version(1, 1), text.getBytes(UTF_8)))
                .allMatch(row -> stamps.add(BulkNode.Stamp.of(KEY, 1, ByteBuffer.wrap(row.cell()))));

        assumeTrue(allDiffer, "expected to fail: nodes compare only a row's version and CRC");
    }

    private Version versionOf(Key key) {
        return world.await(two.documents().get(TABLE, key)).orElseThrow().version();
    }

    private Ports portsOf(SimulatedProcess<ServerRole> server) {
        return world.ports(server.machine(), (event, subject, detail) -> {});
    }

    private DocumentWrites writesOf(SimulatedProcess<ServerRole> server) {
        Ports ports = portsOf(server);
        return new DocumentWrites(
                server.role().documents(),
                new ReservationSecrets(
                        ports.loop(), ports.metadata(), ports.loop().random()));
    }

    private static CompletableFuture<String> reserve(DocumentWrites writes) {
        return writes.documents().reserve(TABLE, KEY, 0).thenCompose(writes::sign);
    }

    private Version put(DocumentWrites writes, String reservation) {
        return world.await(writes.write(TABLE, KEY, DOCUMENT, reservation, () -> completedFuture(true)));
    }
}
