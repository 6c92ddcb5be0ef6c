package dev.decant.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.mover.config.Limits;
import dev.decant.operations.plan.MovePlan;
import dev.decant.operations.role.ServerRole;
import dev.decant.operations.tables.MoveRequest;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.documents.Documents;
import dev.decant.protocol.row.Amendments;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Version;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which markers a move collects, and what its floor then refuses. The stories tell why that is safe. */
class MarkerFloorTest {
    private static final TableRef TABLE = TableRef.named("t");
    private static final Key OLD = Key.of("old");
    private static final Key YOUNG = Key.of("young");
    private static final Key KEPT = Key.of("kept");
    private static final byte[] DOCUMENT = "{}".getBytes(UTF_8);
    private static final Duration AGE = Duration.ofSeconds(5);

    private final World world = World.small(1, List.of("east"));
    private final SimulatedProcess<ServerRole> server = new Deployment(
                    world, new Deployment.Shape(1, 1, Duration.ofSeconds(10), new Limits() {}))
            .ready()
            .servers()
            .get(0);
    private Version deleted;

    @BeforeEach
    void deleteAnOldAndAYoungDocument() {
        ask(role -> role.tables().create("t", "hot", 1, Optional.empty(), "test"));
        world.runFor(AGE);
        deleted = ask(role -> role.documents().put(TABLE, OLD, DOCUMENT));
        ask(role -> role.documents().restores().restore(TABLE, KEPT, deleted, DOCUMENT));
        ask(role -> role.documents().delete(TABLE, OLD));
        world.runFor(AGE.multipliedBy(2));
        ask(role -> role.documents().delete(TABLE, YOUNG));
    }

    @Test
    void onlyOlderMarkersGoThoughTheServersClockIsADayOut() {
        for (long days : List.of(-1, 2)) {
            server.machine().clocks().stepWall(Duration.ofDays(days).toNanos());
            ask(role -> role.documents().delete(TABLE, YOUNG));
            assertThat(keysAfter(move(1, Optional.of(AGE)))).containsExactlyInAnyOrder(YOUNG, KEPT);
        }
    }

    @Test
    void aPlansLineCollectsAndMayKeepTheShape() {
        ask(role -> role.batches().apply(MovePlan.parse("t collect=5s retain=0s"), "test"));
        world.runFor(Duration.ofSeconds(30));
        assertThat(keysAfter(ask(role -> role.tables().describe("t")).move().orElseThrow()))
                .containsExactlyInAnyOrder(YOUNG, KEPT);
        assertThat(MovePlan.parse("t collect=5s").digest())
                .isNotEqualTo(MovePlan.parse("t collect=6s").digest());
    }

    @Test
    void aQueuedCollectionNamesTheEarlierMoveWhoseCopyItWaitsFor() {
        MoveRequest retaining = new MoveRequest(
                Optional.empty(), Optional.of(2), Order.Terms.retaining(Duration.ofDays(1)), Optional.empty());
        String earlier =
                ask(role -> role.moves().start(TABLE, retaining, "test")).id();
        world.runFor(AGE);
        MoveStatus collection = move(2, Optional.of(AGE));
        assertThat(collection.state()).isEqualTo("queued");
        assertThat(collection.waitingFor().orElseThrow()).contains("decant move expire t " + earlier);

        ask(role -> role.moves().expire("t", earlier));
        world.runFor(Duration.ofSeconds(30));
        assertThat(keysAfter(ask(role -> role.moves().status("t", collection.id()))))
                .doesNotContain(OLD);
    }

    @Test
    void aRetainedCopyOfAnExpiredDocumentSpoilsNoCollection() {
        String earlier = retainACopyOfAnExpiredDocument();

        String collection = move(4, Optional.of(AGE)).id();
        ask(role -> role.moves().expire("t", earlier));
        world.runFor(Duration.ofSeconds(30));

        assertThat(keysAfter(ask(role -> role.moves().status("t", collection)))).containsExactly(KEPT);
    }

    @Test
    void norDoesOneThatHasJustBeenExpired() {
        String earlier = retainACopyOfAnExpiredDocument();

        // The purge's first calls are lost, so it is still to come when the collection takes its baseline.
        world.nodes()
                .network()
                .intercept(call ->
                        Set.of("carry", "purge").contains(call.call().kind().name()));
        ask(role -> role.moves().expire("t", earlier));
        world.runFor(Duration.ofSeconds(2));
        world.nodes().network().intercept(call -> false);
        String collection = move(4, Optional.of(AGE)).id();
        world.runFor(Duration.ofMinutes(3));

        MoveStatus ended = ask(role -> role.moves().status("t", collection));
        assertThat(keysAfter(ended)).containsExactly(KEPT);
    }

    /** Gives the move that retains it. The table has moved once more since. */
    private String retainACopyOfAnExpiredDocument() {
        MoveRequest held = new MoveRequest(
                Optional.empty(), Optional.of(2), new Order.Terms(Duration.ofDays(1), true, 0, ""), Optional.empty());
        String earlier = ask(role -> role.moves().start(TABLE, held, "test")).id();
        world.runFor(Duration.ofSeconds(30));
        Amendments.Deadline deadline = ask(role -> role.counts().after(Duration.ofSeconds(30)));
        Documents.Reservation put = ask(role -> role.documents().reserve(TABLE, OLD, 0));
        ask(role -> role.documents().put(put, DOCUMENT, deadline, () -> true));
        ask(role -> role.moves().promote("t", earlier));
        world.runFor(Duration.ofMinutes(2));
        move(4, Optional.empty());
        return earlier;
    }

    @Test
    void theFloorOutlastsThePruningOfItsOrder() {
        move(1, Optional.of(AGE));
        move(2, Optional.empty());
        assertThat(world.backend().factsOf("t", 0).orders()).hasSize(1);

        Documents.Reservation again = new Documents.Reservation(TableRef.of("t", 1), OLD, deleted);
        assertThatThrownBy(() -> ask(role -> role.documents().put(again, DOCUMENT, () -> true)))
                .hasMessageContaining("reservation is too old");
    }

    @Test
    void aRestoreAddsNoKeyFromBelowTheFloorButMayRepeatOrReplaceADocument() {
        move(1, Optional.of(AGE));
        Version greater = new Version(deleted.micros() + 1, 1);

        assertThatThrownBy(() -> ask(role -> role.documents().restores().restore(TABLE, OLD, deleted, DOCUMENT)))
                .hasCauseInstanceOf(RequestRefused.class)
                .hasMessageContaining("has collected");
        for (Version version : List.of(deleted, greater)) {
            ask(role -> role.documents().restores().restore(TABLE, KEPT, version, DOCUMENT));
            assertThat(ask(role -> role.documents().get(TABLE, KEPT)).map(Row::version))
                    .contains(version);
        }
    }

    @Test
    void aClaimDoesNotLetADeletedDocumentBackIn() {
        move(1, Optional.of(AGE));
        long ahead = deleted.micros() + Duration.ofMinutes(2).toNanos() / 1000;
        ask(role -> role.documents().reserve(TABLE, OLD, ahead));

        assertThatThrownBy(() -> ask(role -> role.documents().restores().restore(TABLE, OLD, deleted, DOCUMENT)))
                .hasMessageContaining("has collected");
        assertThat(ask(role -> role.documents().get(TABLE, OLD)).map(Row::version))
                .isEmpty();
    }

    private MoveStatus move(int shards, Optional<Duration> collect) {
        MoveRequest request = new MoveRequest(
                Optional.empty(),
                Optional.of(shards),
                new Order.Terms(Duration.ZERO, false, 0, "", collect),
                Optional.empty());
        String id = ask(role -> role.moves().start(TABLE, request, "test")).id();
        world.runFor(Duration.ofSeconds(30));
        return ask(role -> role.moves().status("t", id));
    }

    private List<Key> keysAfter(MoveStatus move) {
        assertThat(move.erased()).isTrue();
        return world.backend().visible(0, move.to()).stream().map(Row::key).toList();
    }

    private <T> T ask(Function<ServerRole, CompletableFuture<T>> call) {
        return world.await(server.ask(call));
    }
}
