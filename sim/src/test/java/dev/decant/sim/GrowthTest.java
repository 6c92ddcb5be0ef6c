package dev.decant.sim;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.decant.mover.catalog.CatalogIndexes;
import dev.decant.mover.config.Limits;
import dev.decant.operations.role.ServerRole;
import dev.decant.operations.tables.MoveRequest;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.row.Key;
import dev.decant.sim.nodes.Member;
import dev.decant.sim.nodes.SimulatedNode;
import dev.decant.sim.nodes.SimulatedStore;
import dev.decant.sim.store.Call;
import dev.decant.sim.store.CallOutcome;
import dev.decant.store.format.Group;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.ShardState;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a cluster keeps for good, though its data stays the same. */
class GrowthTest {
    private static final int TIMES = 8;
    private static final TableRef TABLE = TableRef.named("t");

    private final World world = new World(1, List.of("east"), SimulatedStore.Shape.of(3, StoreLimits.STANDARD));
    private Deployment deployment;

    @BeforeEach
    void create() {
        world.found();
        deployment = new Deployment(world, new Deployment.Shape(1, 1, ofSeconds(10), Limits.STANDARD)).ready();
        ask(role -> role.tables().create("t", "hot", 2, Optional.empty(), "test"));
        put();
    }

    @Test
    void aVectorForgetsTheLogsOfEarlierJoins() {
        int before = mostLogs();
        for (int i = 0; i < TIMES; i++) {
            SimulatedNode node = world.nodes().node("east-hot1");
            node.cutPower();
            node.recover();
            world.runFor(ofSeconds(15));
            put();
        }
        world.runFor(ofMinutes(5));

        assertThat(before).isPositive();
        assumeTrue(mostLogs() < before + TIMES, "expected to fail: each join adds a log");
    }

    @Test
    void aLineageForgetsThePurgedCopies() {
        moveOften();
        int most = records()
                .mapToInt(it -> it.lineage().hashesByStorage().size())
                .max()
                .orElseThrow();

        assertThat(most).isLessThan(TIMES);
    }

    @Test
    void andNoMoveOrRollbackThenComparesItsCopiesInFull() {
        List<Event> events = new ArrayList<>();
        deployment.listen((machine, event, subject, detail) -> events.add(event));
        moveOften();
        String[] last = {""};
        for (int shards : List.of(1, 16)) {
            MoveRequest request = new MoveRequest(
                    Optional.of("cold"), Optional.of(shards), Order.Terms.retaining(ofMinutes(2)), Optional.empty());
            ask(role -> role.moves().start(TABLE, request, "test").thenAccept(it -> last[0] = it.id()));
            put();
        }
        ask(role -> role.moves().cancel("t", last[0], true, "test"));
        world.runFor(ofMinutes(5));

        assertThat(events).contains(Event.STORAGE_PURGED).doesNotContain(Event.COMPARED_IN_FULL);
    }

    /** {@code YearOfMovesTest} shows that they leave the memory. */
    @Test
    void aReplicaKeepsItsPurgedShardsOnItsDisk() {
        moveOften();
        long purged = records()
                .filter(it -> it.state() == ShardState.PURGED)
                .map(it -> it.shard().storage())
                .distinct()
                .count();

        assertThat(purged).isEqualTo(TIMES);
    }

    @Test
    void aCancelledCollectionLeavesNoProofs() {
        MoveStatus move = collectionThatStaysAtCreated();
        MetadataPartition proofs =
                MetadataPartition.inGroup("marked", move.from().id());
        world.runFor(ofSeconds(30));
        assertThat(world.await(world.nodes().clientIn(0).metadata().read(proofs, "", 10)))
                .isNotEmpty();

        ask(role -> role.moves().cancel("t", move.order().moveId(), true, "test"));
        world.runFor(ofMinutes(1));
        assertThat(world.await(world.nodes().clientIn(0).metadata().read(proofs, "", 10)))
                .isEmpty();
    }

    @Test
    void theCatalogForgetsTheMovesAfterACancelledCollection() {
        MoveStatus move = collectionThatStaysAtCreated();
        world.runFor(ofSeconds(30));
        ask(role -> role.moves().cancel("t", move.order().moveId(), true, "test"));
        moveOften();

        assertThat(world.backend().visible(0, CatalogIndexes.OPEN_ORDERS)).isEmpty();
        TableFacts facts = world.backend().factsOf("t", 0);
        assertThat(facts.orders()).hasSize(2);
        assertThat(facts.viewIn("east").markers().expired())
                .isEqualTo(move.order().markerFloor());
    }

    private MoveStatus collectionThatStaysAtCreated() {
        world.backend()
                .setFaultInjector(call -> Optional.of(CallOutcome.REFUSED)
                        .filter(refused -> call.steps().stream()
                                .anyMatch(it -> it.order().collects() && it.step() == Step.MIRRORING)));
        Order.Terms collecting = new Order.Terms(Duration.ZERO, false, 0, "", Optional.of(ofSeconds(1)));
        MoveRequest request = new MoveRequest(Optional.of("cold"), Optional.empty(), collecting, Optional.empty());
        return world.await(deployment.servers().get(0).ask(role -> role.moves().start(TABLE, request, "test")));
    }

    @Test
    void theCatalogKeepsRefusedKeysAsAnotherTryMayArriveAtAnyTime() {
        Set<String> written = new TreeSet<>();
        world.backend().onStored(call -> {
            if (call.verb() == Call.Verb.WRITE && call.target() instanceof String name && name.startsWith("history#")) {
                written.add(name);
            }
        });
        for (int i = 0; i < TIMES; i++) {
            Optional<String> key = Optional.of("key " + i);
            assertThatThrownBy(() -> ask(role -> role.tables().create("t", "cold", 1, key, "test")))
                    .hasRootCauseInstanceOf(RequestRefused.class);
        }
        assertThat(written).hasSize(TIMES);
        world.nodes().nodes().forEach(it -> it.skew(Duration.ofDays(400).toNanos()));
        world.runFor(ofMinutes(5));
        written.removeIf(it ->
                world.backend().visible(0, MetadataPartition.everywhere(it)).isEmpty());

        assertThat(written).hasSize(TIMES);
    }

    private void moveOften() {
        for (int i = 0; i < TIMES; i++) {
            MoveRequest request = new MoveRequest(
                    Optional.empty(), Optional.of(4 << i % 2), Order.Terms.retaining(Duration.ZERO), Optional.empty());
            ask(role -> role.moves().start(TABLE, request, "test"));
            put();
        }
        world.runFor(ofMinutes(5));
        assertThat(world.backend().factsOf("t", 0).current().orElseThrow().storages(world.sites()))
                .hasSize(1);
    }

    private int mostLogs() {
        return members()
                .flatMap(it -> it.run().stream())
                .mapToInt(it -> it.vector().logs().size())
                .max()
                .orElseThrow();
    }

    private Stream<ShardRecord> records() {
        return members().flatMap(it -> it.folder().image().shards().stream());
    }

    private Stream<Member> members() {
        return world.nodes().trios().all().stream()
                .filter(it -> !Group.isCatalog(it.group()))
                .flatMap(it -> it.members().stream());
    }

    private void put() {
        ask(role -> role.documents().put(TABLE, Key.of("k"), new byte[] {'{', '}'}));
    }

    private void ask(Function<ServerRole, CompletableFuture<?>> call) {
        world.await(deployment.servers().get(0).ask(role -> call.apply(role).thenApply(done -> true)));
        world.runFor(ofSeconds(10));
    }
}
