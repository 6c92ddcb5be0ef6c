package dev.decant.lab.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.mover.config.Limits;
import dev.decant.operations.role.ServerRole;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Version;
import dev.decant.protocol.support.Async;
import dev.decant.server.access.ReservationSecrets;
import dev.decant.server.api.DocumentWrites;
import dev.decant.sim.Deployment;
import dev.decant.sim.SimulatedProcess;
import dev.decant.sim.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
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

    private DocumentWrites writesOf(SimulatedProcess<ServerRole> server) {
        Ports ports = world.ports(server.machine(), (event, subject, detail) -> {});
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
