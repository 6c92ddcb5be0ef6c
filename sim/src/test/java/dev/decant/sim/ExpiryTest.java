package dev.decant.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.mover.catalog.CatalogAccess;
import dev.decant.mover.catalog.FactWriter;
import dev.decant.mover.config.Limits;
import dev.decant.operations.role.ServerRole;
import dev.decant.operations.tables.MoveRequest;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.operations.tables.TableStatus;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.row.Version;
import dev.decant.sim.store.CallOutcome;
import dev.decant.sim.store.FaultRates;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Shard;
import dev.decant.store.transfer.TransferCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Retentions that end together are worked off together, and not one after another. */
class ExpiryTest {
    private static final int COPIES = 8;
    private static final Duration RETAIN = Duration.ofMinutes(10);
    private static final Duration STALL = Duration.ofMillis(600);
    private static final FaultRates SLOW = new FaultRates(1, STALL, 0, STALL, 0, STALL, 0, 0);
    private static final TableRef TABLE = TableRef.named("t");

    private final World world = World.small(1, List.of("east", "west"));
    private final Deployment deployment =
            new Deployment(world, new Deployment.Shape(1, 1, Duration.ofSeconds(10), new Limits() {})).ready();
    private final Ports ports = world.ports(world.boot("earlier", "east"), (event, subject, detail) -> {});

    @Test
    void theDeletedTablesOfOneNameExpireSideBySide() {
        for (int copy = 0; copy < COPIES; copy++) {
            create();
            ask(server -> server.tables().delete(TABLE, RETAIN, Optional.empty(), "test"));
        }

        List<String> steps = stepsAfterTheRetentions();
        assertThat(steps).filteredOn("purged"::equals).hasSize(2 * COPIES);
        assertThat(steps.lastIndexOf("expired")).isLessThan(steps.indexOf("purged"));
    }

    /** Random stalls may reorder the later steps, but not this decision of each site. */
    @Test
    void theirRetentionsEndAtOneMomentHoweverCallsStall() {
        for (int copy = 0; copy < COPIES; copy++) {
            create();
            ask(server -> server.tables().delete(TABLE, RETAIN, Optional.empty(), "test"));
        }
        pauseMoversForTheRetention();
        Map<Fact.Elapsed, Long> endedAt = new HashMap<>();
        world.backend().setFaultRates(SLOW);
        world.backend()
                .onWrite(call -> call.facts(Fact.Elapsed.class)
                        .forEach(it -> endedAt.putIfAbsent(it, world.timeline().now())));
        List<String> steps = detailsOf(Event.STEP_CONFIRMED);

        world.runFor(Duration.ofMinutes(4));

        assertThat(endedAt).hasSize(2 * COPIES);
        assertThat(endedAt.entrySet().stream()
                        .map(it -> it.getKey().site() + it.getValue())
                        .distinct())
                .hasSize(2);
        assertThat(steps).filteredOn("purged"::equals).hasSize(2 * COPIES);
    }

    @Test
    @Tag("slow")
    void oneExpiryTakesEverySparedCopyThoughTheClocksWereSetBack() {
        create();
        for (int copy = 1; copy <= COPIES; copy++) {
            moveTo(1 << copy, RETAIN);
        }
        deployment
                .movers()
                .forEach(mover ->
                        mover.machine().clocks().stepWall(-Duration.ofDays(1).toNanos()));
        world.backend().setFaultRates(SLOW);
        List<String> expiries = detailsOf(Event.KEPT_COPY_EXPIRED);
        pauseMoversForTheRetention();

        world.runFor(RETAIN);
        assertThat(expiries).hasSize(1);
    }

    @Test
    void aRetentionEndsThoughNoMoverRunsForAsLong() {
        create();
        moveTo(2, Duration.ofMinutes(1));
        for (int run = 0; run < 12; run++) {
            deployment.movers().forEach(mover -> mover.machine().crash());
            deployment.movers().forEach(SimulatedProcess::restart);
            world.runFor(Duration.ofSeconds(15));
        }
        assertThat(table().storages()).hasSize(1);
    }

    @Test
    void aTakeoverInALaterMovesLongStepLosesLittleOfARetention() {
        create();
        Storage first = table().primary().orElseThrow();
        moveTo(2, Duration.ofMinutes(8));
        ask(server -> server.background().hold(Duration.ofMinutes(10)));
        moveTo(4, Duration.ZERO);
        world.runFor(Duration.ofMinutes(9));
        deployment.movers().forEach(mover -> mover.machine().crash());
        deployment.movers().forEach(SimulatedProcess::restart);
        world.runFor(Duration.ofMinutes(3));

        assertThat(table().storages()).doesNotContain(first);
    }

    @Test
    @Tag("slow")
    void aTableHasOnlySoManyCopies() {
        create();
        int most = Limits.STANDARD.copiesPerTable();
        for (int move = 1; move < most; move++) {
            moveTo(2 << move % 2, Duration.ofDays(1));
        }
        assertThatThrownBy(() -> moveTo(8, Duration.ZERO)).hasMessageContaining("has " + most + " copies");
    }

    @Test
    @Tag("slow")
    void aTableThatAlwaysRetainsACopyKeepsFewCopiesAndFacts() {
        create();
        for (int move = 1; move <= 100; move++) {
            moveTo(2 << move % 2, Duration.ofSeconds(40));
        }
        assertThat(table().storages()).hasSizeBetween(2, 5);
        List<String> pruned = detailsOf(Event.FACTS_PRUNED);
        moveTo(8, Duration.ofSeconds(40));
        assertThat(pruned).singleElement().asString().matches("[1-3] orders");
    }

    /** No site confirms a promotion once a later order has followed it. */
    @Test
    void aChainOfMovesFreesTheOldCopyOfOneThatWasFollowedAtOnce() {
        create();
        Storage first = table().primary().orElseThrow();
        Order.Terms held = new Order.Terms(Duration.ofSeconds(40), true, 0, "");
        ask(server -> server.moves()
                .start(TABLE, new MoveRequest(Optional.empty(), Optional.of(8), held, Optional.empty()), "test"));
        String id = table().move().orElseThrow().id();
        world.backend().cutOff(1, true, true);
        ask(server -> server.moves().promote("t", id));
        deployment.movers().forEach(mover -> mover.machine().crash());
        moveTo(16, Duration.ofSeconds(40));
        world.backend().heal();
        world.runFor(Duration.ofSeconds(30));
        deployment.movers().forEach(SimulatedProcess::restart);
        world.runFor(Duration.ofSeconds(25));
        for (int move = 1; move <= 10; move++) {
            moveTo(2 << move % 2, Duration.ofSeconds(40));
        }

        assertThat(table().storages()).doesNotContain(first);
    }

    @Test
    @Tag("slow")
    void rollbacksBackAndForthKeepFewFacts() {
        create();
        moveTo(2, RETAIN);
        Storage last = table().primary().orElseThrow();
        List<String> ids = new ArrayList<>();
        for (int rollback = 0; rollback < 20; rollback++) {
            String id = table().move().orElseThrow().id();
            ids.add(id);
            ask(server -> server.moves().cancel("t", id, true, "test"));
        }
        world.runFor(Duration.ofSeconds(30));

        assertThat(table().primary()).contains(last);
        assertThat(table().storages()).hasSize(2);
        assertThat(world.await(earlier().catalog().load("t")).orders()).hasSizeLessThan(6);
        ids.forEach(id -> ask(server -> server.moves().status("t", id)));
        world.runFor(RETAIN.multipliedBy(2));
        assertThat(table().storages()).containsExactly(last);
    }

    /** A cancel goes back to where its move came from, so that must not change when the move is pruned. */
    @Test
    void aRollbackThatIsPrunedStillSaysWhereItCameFrom() {
        create();
        moveTo(2, RETAIN);
        List<MoveStatus> rollbacks = new ArrayList<>();
        for (int rollback = 0; rollback < 6; rollback++) {
            String id = table().move().orElseThrow().id();
            ask(server -> server.moves().cancel("t", id, true, "test"));
            rollbacks.add(table().move().orElseThrow());
        }
        world.runFor(Duration.ofSeconds(30));

        assertThat(world.await(earlier().catalog().load("t")).orders()).hasSizeLessThan(6);
        for (MoveStatus before : rollbacks) {
            MoveStatus after = world.await(
                    deployment.servers().get(0).ask(server -> server.moves().status("t", before.id())));
            assertThat(after.from()).isEqualTo(before.from());
        }
    }

    @Test
    void anOldTableThatHasRowsAndWasNeverPrunedIsRetained() {
        bringBackFirstTable();
        assertThat(deletedTables()).hasSize(1);
    }

    /** A server that has not heard of the next table yet may still acknowledge a first write to this one. */
    @Test
    void anEmptyTableThatNoPurgeCanHavePrunedIsRetained() {
        FactWriter facts = earlier().factWriter();
        Order first = creationOf(1);
        world.await(facts.record("t", new Fact.Reached(first, Step.PROMOTED)));
        world.await(facts.place("t", new Fact.Reached(creationOf(2), Step.MIRRORING)));
        world.runFor(Duration.ofMinutes(1));

        assertThat(deletedTables()).hasSize(1);
    }

    private void bringBackFirstTable() {
        CatalogAccess earlier = earlier();
        world.await(earlier.factWriter().place("t", new Fact.Reached(creationOf(2), Step.MIRRORING)));
        world.runFor(Duration.ofSeconds(15));
        moveTo(2, Duration.ZERO);
        Order first = creationOf(1);
        Fact promoted = new Fact.Reached(first, Step.PROMOTED);
        plant(first.target().orElseThrow());
        world.await(earlier.factWriter().record("t", promoted));
        world.runFor(Duration.ofMinutes(1));
    }

    private void plant(Storage storage) {
        StoreClient client = world.nodes().clientIn(0);
        Shard shard = Shard.allOf(storage).get(0);
        world.await(
                client.quorums().askAll(shard.group(), "east", TransferCalls.OPEN, new TransferCalls.Open(shard, "t")));
        world.await(client.rows()
                .write(storage, List.of(Row.document(Key.of("k"), new Version(1, 1), new byte[2])), false));
    }

    private List<?> deletedTables() {
        return world.await(
                deployment.servers().get(0).ask(server -> server.tables().listDeleted("t")));
    }

    private CatalogAccess earlier() {
        return CatalogAccess.open(ports, Limits.STANDARD, "earlier");
    }

    private Order creationOf(int incarnation) {
        OrderRank rank = OrderRank.of(incarnation, 1, OrderRank.newId(ports.loop()));
        return new Order(
                rank,
                Order.Kind.CREATION,
                Optional.empty(),
                Optional.of(rank.newStorage("hot", 1).spreadOver(world.nodes().groupsOf("hot"))),
                Order.Terms.retaining(Duration.ZERO),
                new Order.Origin("east", "test", 0, ""));
    }

    private TableStatus table() {
        return world.await(
                deployment.servers().get(0).ask(server -> server.tables().describe("t")));
    }

    private void moveTo(int shards, Duration retain) {
        MoveRequest request =
                new MoveRequest(Optional.empty(), Optional.of(shards), Order.Terms.retaining(retain), Optional.empty());
        ask(server -> server.moves().start(TABLE, request, "test"));
    }

    private void create() {
        ask(server -> server.tables().create("t", "hot", 1, Optional.empty(), "test"));
    }

    private void ask(Function<ServerRole, CompletableFuture<?>> call) {
        world.await(deployment.servers().get(0).ask(server -> call.apply(server).thenApply(done -> true)));
        world.runFor(Duration.ofSeconds(15));
    }

    /** The steps that are confirmed once the movers have been paused for the whole retention and the store is slow. */
    private List<String> stepsAfterTheRetentions() {
        pauseMoversForTheRetention();
        List<String> details = detailsOf(Event.STEP_CONFIRMED);
        // Every call stalls alike. With random stalls, one table's step can outlast three of another's that run beside
        // it.
        world.backend().setFaultInjector(call -> Optional.of(CallOutcome.PARKED));
        for (long stalls = Duration.ofMinutes(4).dividedBy(STALL); stalls > 0; stalls--) {
            world.runFor(STALL);
            world.backend().releaseParked();
        }
        return details;
    }

    /** Their monotonic clocks go on, so that they find every retention over at once. */
    private void pauseMoversForTheRetention() {
        deployment
                .movers()
                .forEach(mover -> mover.machine().pause(RETAIN.plusSeconds(1).toNanos()));
        world.runFor(RETAIN);
    }

    /** From now on. */
    private List<String> detailsOf(Event wanted) {
        List<String> details = new ArrayList<>();
        deployment.listen((machine, event, subject, detail) -> {
            if (event == wanted) {
                details.add(detail);
            }
        });
        return details;
    }
}
