package dev.decant.sim.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.mover.catalog.CatalogAccess;
import dev.decant.mover.config.Limits;
import dev.decant.mover.config.Placement;
import dev.decant.operations.batch.InvalidPlan;
import dev.decant.operations.plan.MovePlan;
import dev.decant.operations.role.ServerRole;
import dev.decant.operations.tables.MoveRequest;
import dev.decant.operations.tables.TableStatus;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.Storage;
import dev.decant.sim.Deployment;
import dev.decant.sim.World;
import dev.decant.sim.machine.Machine;
import dev.decant.sim.store.CallOutcome;
import dev.decant.sim.store.Store;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Which placements take tables, on the production roles in two simulated sites. */
class PlacementTest {
    private static final int EAST = 0;
    private static final int WEST = 1;
    private static final Order.Terms BRIEFLY = Order.Terms.retaining(Duration.ZERO);

    private final World world =
            new World(1, List.of("east", "west"), Map.of("hot", true, "cold", true, "builder", true));
    private final Deployment deployment =
            new Deployment(world, new Deployment.Shape(1, 1, Duration.ofSeconds(10), Limits.STANDARD));

    @Test
    void noOrderPutsATableOnTheBuilders() {
        create(EAST, "t", "hot");
        world.runFor(Duration.ofSeconds(5));

        assertThatThrownBy(() -> create(WEST, "u", "builder")).hasMessageContaining("one of: cold, hot");
        assertThatThrownBy(() -> move(WEST, "t", "builder")).hasMessageContaining("one of: cold, hot");
        assertThatThrownBy(() ->
                        ask(WEST, server -> server.batches().apply(MovePlan.parse("t placement=builder"), "test")))
                .hasCauseInstanceOf(InvalidPlan.class);
        assertThatThrownBy(() -> ask(
                        WEST, server -> server.plans().placements().add(new Placement("spare@builder", false, false))))
                .hasMessageContaining("only builds files");
    }

    @Test
    void aTableThatIsOnTheBuildersCanLeave() {
        Ports ports = world.ports(world.boot("earlier", "east"), (event, subject, detail) -> {});
        OrderRank rank = OrderRank.of(1, 1, OrderRank.newId(ports.loop()));
        Order creation = new Order(
                rank,
                Order.Kind.CREATION,
                Optional.empty(),
                Optional.of(rank.newStorage("builder", 1)),
                BRIEFLY,
                new Order.Origin("east", "test", 0, ""));
        world.await(CatalogAccess.open(ports, Limits.STANDARD, "earlier")
                .factWriter()
                .place("t", new Fact.Reached(creation, Step.MIRRORING)));
        world.runFor(Duration.ofSeconds(15));
        assertThat(table("t").storages()).extracting(Storage::placement).containsExactly("builder");

        move(WEST, "t", "hot");
        world.runFor(Duration.ofMinutes(2));
        assertThat(table("t").storages()).extracting(Storage::placement).containsExactly("hot");
    }

    @Test
    void noSiteTakesATableOnceARemovalHasReturned() {
        create(EAST, "t", "hot");
        world.runFor(Duration.ofSeconds(5));
        Machine west = deployment.serversOf(WEST).get(0).machine();
        world.store()
                .setFaultInjector(call -> Optional.of(CallOutcome.REFUSED)
                        .filter(it -> call.caller() == west && call.target().equals("placements")));
        ask(EAST, server -> server.plans().remove("cold"));
        world.store().setFaultInjector(call -> Optional.empty());

        assertThatThrownBy(() -> create(WEST, "u", "cold")).hasMessageEndingWith("one of: hot");
        assertThatThrownBy(() -> move(WEST, "t", "cold")).hasMessageEndingWith("one of: hot");
    }

    @Test
    void aRemovalCountsATableThatItsSiteHasNotHeardOf() {
        world.runFor(Duration.ofSeconds(5));
        world.store().ring(Store.CATALOG).setLag(EAST, Duration.ofMinutes(1).toNanos());
        create(WEST, "t", "cold");

        assertThatThrownBy(() -> ask(EAST, server -> server.plans().remove("cold")))
                .hasMessageContaining("drain it");
    }

    private void create(int site, String table, String placement) {
        ask(site, server -> server.tables().create(table, placement, 1, Optional.empty(), "test"));
    }

    private void move(int site, String table, String placement) {
        MoveRequest request = new MoveRequest(Optional.of(placement), Optional.empty(), BRIEFLY, Optional.empty());
        ask(site, server -> server.moves().start(TableRef.named(table), request, "test"));
    }

    private TableStatus table(String name) {
        return ask(EAST, server -> server.tables().describe(name));
    }

    private <T> T ask(int site, Function<ServerRole, CompletableFuture<T>> call) {
        return world.await(deployment.serversOf(site).get(0).ask(call));
    }
}
