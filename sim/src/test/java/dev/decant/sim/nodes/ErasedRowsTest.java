package dev.decant.sim.nodes;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.agreement.RepairRequests.State;
import dev.decant.mover.config.Limits;
import dev.decant.operations.tables.MoveRequest;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.sim.World;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Erased rows of the catalog that a replica brings back after a long absence. */
class ErasedRowsTest {
    private static final MetadataPartition FACTS = Catalog.partitionOf("t");
    private static final Duration LONG_ABSENCE = ofMinutes(3);

    private record Forgetful(Duration erasuresLast) implements StoreLimits {}

    private record Impatient(Duration repairPatience) implements Limits {}

    private final StoreWorld store = new StoreWorld(
            1, SimulatedStore.Shape.of(3, new Forgetful(ofMinutes(1))), new Impatient(ofSeconds(30)), "east", "west");
    private final World world = store.world();
    private final MetadataStore metadata = world.ports(world.boot("witness", "east"), (event, subject, detail) -> {})
            .metadata();

    @BeforeEach
    void createATable() {
        store.create("t", "hot", 1);
    }

    @Test
    void prunedFactsStayAway() {
        MoveStatus first = heldMove(Optional.empty());
        store.node("east-catalog3").kill();
        promoteAndMoveAgain(first);
        world.runFor(LONG_ABSENCE);
        // They would prune again.
        store.deployment().movers().forEach(mover -> mover.machine().crash());
        List<String> kept = keysOf(FACTS);

        store.node("east-catalog3").recover();
        store.awaitNodes();
        store.node("east-catalog1").kill();

        assertThat(keysOf(FACTS)).isEqualTo(kept);
    }

    @Test
    void factsWhoseErasureAnEarlierReleaseForgotChangeNoMove() {
        MoveStatus first = heldMove(Optional.empty());
        List<MetadataRow> early = read(FACTS);
        MoveStatus second = promoteAndMoveAgain(first);
        world.runFor(ofSeconds(30));

        // With a higher stamp, as if there were no erasure.
        world.await(metadata.write(
                FACTS,
                early.stream()
                        .map(it -> new MetadataRow(it.key(), it.stamp() + 1, it.value()))
                        .toList()));

        assertThat(status(first).state()).isEqualTo("purged");
        assertThat(status(first).from()).isEqualTo(first.from());
        assertThat(status(second).from()).isEqualTo(first.to());
    }

    @Test
    void aCancelledCollectingMoveIsNeverErased() {
        MetadataPartition open = MetadataPartition.everywhere("erasures");
        MoveStatus collecting = heldMove(Optional.of(ofSeconds(1)));
        List<MetadataRow> listed = read(open);
        assertThat(listed).hasSize(1);
        store.await(store.ask(role -> role.moves().cancel("t", collecting.id(), true, "test")), Step.PURGED);
        world.runFor(LONG_ABSENCE);
        store.await(store.move("t", "hot", 4), Step.PURGED);
        assertThat(read(open)).isEmpty();
        MoveStatus before = status(collecting);

        world.await(metadata.write(open, listed));
        assertThat(read(open)).hasSize(1);
        assertThat(status(collecting)).isEqualTo(before);
        world.runFor(ofMinutes(1));

        assertThat(status(collecting)).isEqualTo(before);
        assertThat(read(open)).isEmpty();
    }

    @Test
    void aRepairThatHasEndedIsNotRunAgain() {
        MetadataPartition open = MetadataPartition.ofSite("repairs");
        world.backend().setLag("hot", 1, ofHours(1).toNanos());
        store.put("east", "t", "key", "1");
        String repair = store.ask(role -> role.repairs().start(Optional.empty()));
        List<MetadataRow> listed = read(open);
        world.runFor(LONG_ABSENCE);
        world.backend().heal();
        assertThat(stateOf(repair)).isEqualTo(State.FAILED);

        world.await(metadata.write(open, listed));
        assertThat(read(open)).hasSize(1);
        world.runFor(ofMinutes(1));

        assertThat(stateOf(repair)).isEqualTo(State.FAILED);
        assertThat(read(open)).isEmpty();
    }

    private MoveStatus heldMove(Optional<Duration> collect) {
        Order.Terms held = new Order.Terms(Duration.ZERO, true, 0, "", collect);
        MoveRequest request = new MoveRequest(Optional.empty(), Optional.of(2), held, Optional.empty());
        MoveStatus move = store.ask(role -> role.moves().start(TableRef.named("t"), request, "test"));
        store.await(move, Step.CONSISTENT);
        return move;
    }

    private MoveStatus promoteAndMoveAgain(MoveStatus held) {
        store.await(store.ask(role -> role.moves().promote("t", held.id())), Step.PURGED);
        MoveStatus next = store.move("t", "hot", 4);
        store.await(next, Step.PURGED);
        return next;
    }

    private MoveStatus status(MoveStatus move) {
        return store.ask(role -> role.moves().status("t", move.id()));
    }

    private State stateOf(String repair) {
        return store.ask(role -> role.repairs().status(repair, ""));
    }

    private List<MetadataRow> read(MetadataPartition partition) {
        return world.await(metadata.read(partition, "", 1000));
    }

    private List<String> keysOf(MetadataPartition partition) {
        return read(partition).stream().map(MetadataRow::key).toList();
    }
}
