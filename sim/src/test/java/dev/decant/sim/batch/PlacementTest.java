package dev.decant.sim.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.mover.catalog.CatalogAccess;
import dev.decant.mover.config.Limits;
import dev.decant.mover.config.Placement;
import dev.decant.operations.role.ServerRole;
import dev.decant.operations.tables.MoveRequest;
import dev.decant.operations.tables.TableCommands.Created;
import dev.decant.operations.tables.TableStatus;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Storage;
import dev.decant.sim.Deployment;
import dev.decant.sim.World;
import dev.decant.sim.machine.Machine;
import dev.decant.sim.nodes.SimulatedNode;
import dev.decant.sim.store.Backend;
import dev.decant.sim.store.CallOutcome;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Which placements take tables, on the production roles in two simulated sites. */
class PlacementTest {
    private static final int EAST = 0;
    private static final int WEST = 1;
    private static final Order.Terms BRIEFLY = Order.Terms.retaining(Duration.ZERO);

    private final World world = World.small(1, List.of("east", "west"));
    private final Deployment deployment =
            new Deployment(world, new Deployment.Shape(1, 1, Duration.ofSeconds(10), Limits.STANDARD)).ready();

    @Test
    void aServerThatIsPausedThroughARemovalPutsNoTableThere() {
        pauseThroughARemoval(server -> server.tables().create("t", "cold", 1, Optional.empty(), "test"));
    }

    @Test
    void aServerThatIsPausedThroughARemovalMovesNoTableThere() {
        create(EAST, "t", "hot");
        MoveRequest request = new MoveRequest(Optional.of("cold"), Optional.empty(), BRIEFLY, Optional.empty());
        pauseThroughARemoval(server -> server.moves().start(TableRef.named("t"), request, "test"));
    }

    /** The mover that saw the placement closed was paused, and others have since seen it open. */
    @Test
    void aCreationThatIsSentElsewhereLateKeepsTheWritesOfTheFirst() {
        create(EAST, "t", "cold");
        world.runFor(Duration.ofSeconds(15));
        for (int site : List.of(EAST, WEST)) {
            ask(site, server -> server.documents().put(TableRef.named("t"), Key.of("k" + site), new byte[] {'{', '}'}));
        }
        Ports ports = world.ports(world.boot("paused", "west"), (event, subject, detail) -> {});
        CatalogAccess access = CatalogAccess.open(ports, Limits.STANDARD, "paused");
        Order first = world.await(access.catalog().load("t"))
                .current()
                .orElseThrow()
                .top()
                .order();
        OrderRank rank = first.rank().rival(ports.loop());
        Order rival = new Order(
                rank,
                first.kind(),
                Optional.empty(),
                Optional.of(rank.newStorage("hot", 1)
                        .spreadOver(world.nodes().groupsOf("hot"))
                        .like(first.target().orElseThrow())),
                first.terms(),
                first.origin());
        world.await(access.factWriter().place("t", new Fact.Reached(rival, Step.MIRRORING)));
        world.runFor(Duration.ofMinutes(2));

        assertThat(table("t").storages()).extracting(Storage::placement).containsExactly("hot");
        assertThat(world.backend().visible(WEST, rival.target().orElseThrow())).hasSize(2);
    }

    /** The order is for the table t on cold. */
    private <T> void pauseThroughARemoval(Function<ServerRole, CompletableFuture<T>> order) {
        world.runFor(Duration.ofSeconds(5));
        Machine west = deployment.serversOf(WEST).get(0).machine();
        world.backend().setFaultInjector(call -> {
            if (call.caller() != west || !call.target().equals("open-orders")) {
                return Optional.empty();
            }
            world.backend().setFaultInjector(any -> Optional.empty());
            west.pause(Duration.ofHours(1).toNanos());
            return Optional.of(CallOutcome.HELD);
        });
        deployment.serversOf(WEST).get(0).ask(order);
        world.runUntil(() -> !west.isRunning(), Duration.ofSeconds(5));
        ask(EAST, server -> server.plans().remove("cold"));
        west.wake();
        for (int look = 0; look < 600; look++) {
            world.runFor(Duration.ofMillis(50));
            assertThat(ask(WEST, server -> server.tables().list("", "", 1)).items())
                    .flatMap(it -> it.primary().stream().map(Storage::placement).toList())
                    .doesNotContain("cold");
        }

        assertThat(table("t").storages()).extracting(Storage::placement).containsExactly("hot");
    }

    @Test
    void noSiteTakesATableOnceARemovalHasReturned() {
        create(EAST, "t", "hot");
        world.runFor(Duration.ofSeconds(5));
        Machine west = deployment.serversOf(WEST).get(0).machine();
        world.backend()
                .setFaultInjector(call -> Optional.of(CallOutcome.REFUSED)
                        .filter(it -> call.caller() == west && call.target().equals("placements")));
        ask(EAST, server -> server.plans().remove("cold"));
        world.backend().setFaultInjector(call -> Optional.empty());

        assertThatThrownBy(() -> create(WEST, "u", "cold")).hasMessageEndingWith("one of: hot");
        assertThatThrownBy(() -> move(WEST, "t", "cold")).hasMessageEndingWith("one of: hot");
    }

    @Test
    void aRemovalCountsATableThatItsSiteHasNotHeardOf() {
        world.runFor(Duration.ofSeconds(5));
        world.backend().setLag(Backend.CATALOG, EAST, Duration.ofMinutes(1).toNanos());
        create(WEST, "t", "cold");

        assertThatThrownBy(() -> ask(EAST, server -> server.plans().remove("cold")))
                .hasMessageContaining("drain it");
    }

    /** Had the removal closed the placement first, the movers would send the creation elsewhere. */
    @Test
    void aRemovalTurnsAwayNoCreationThatWasAnsweredBeforeIt() {
        world.runFor(Duration.ofSeconds(5));
        deployment
                .movers()
                .forEach(it -> it.machine().pause(Duration.ofSeconds(30).toNanos()));
        world.backend().setLag(Backend.CATALOG, EAST, Duration.ofMinutes(1).toNanos());
        create(WEST, "t", "cold");

        assertThatThrownBy(() -> ask(EAST, server -> server.plans().remove("cold")))
                .hasMessageContaining("drain it");
        world.backend().heal();
        world.runFor(Duration.ofMinutes(3));
        assertThat(table("t").storages()).extracting(Storage::placement).containsExactly("cold");
    }

    @Test
    void aCreationAndAMoveAreRepeatedThoughTheirPlacementIsRemoved() {
        Function<ServerRole, CompletableFuture<Created>> creation =
                server -> server.tables().create("t", "cold", 1, Optional.of("key"), "test");
        MoveRequest request = new MoveRequest(Optional.of("cold"), Optional.of(2), BRIEFLY, Optional.of("key"));
        Function<ServerRole, CompletableFuture<String>> move = server ->
                server.moves().start(TableRef.named("t"), request, "test").thenApply(it -> it.id());
        ask(EAST, creation);
        world.runFor(Duration.ofSeconds(15));
        String id = ask(EAST, move);
        world.runFor(Duration.ofMinutes(2));
        move(EAST, "t", "hot");
        world.runFor(Duration.ofMinutes(5));
        ask(EAST, server -> server.plans().remove("cold"));
        world.runFor(Duration.ofSeconds(15));

        assertThat(ask(WEST, move)).isEqualTo(id);
        assertThat(ask(WEST, creation).isNew()).isFalse();
        // So a restore that is resumed tells its own creation from an earlier attempt.
        assertThatThrownBy(() ->
                        ask(WEST, server -> server.tables().create("t", "cold", 1, 1, Optional.of("other"), "test")))
                .hasMessageContaining("there already");
        assertThatThrownBy(() -> create(WEST, "t", "cold")).hasMessageEndingWith("one of: hot");
    }

    @Test
    void aCreationThatWasSentElsewhereIsRepeated() {
        Function<ServerRole, CompletableFuture<Created>> creation =
                server -> server.tables().create("t", "cold", 1, Optional.of("key"), "test");
        pauseThroughARemoval(creation);

        assertThat(ask(WEST, creation).isNew()).isFalse();
    }

    @Test
    void aRemovedRingThatIsSwitchedOffHoldsBackNoSitesTime() {
        ask(EAST, server -> server.plans().remove("cold"));
        switchOff("cold");

        assertThat(ageOfWestsWrites()).isLessThan(Duration.ofMinutes(2));
    }

    /** A table may have raced the closing. */
    @Test
    void aPlacementThatIsOnlyClosedStillHoldsBackASitesTime() {
        create(EAST, "t", "cold");
        world.runFor(Duration.ofMinutes(1));
        ask(EAST, server -> server.plans().placements().close("cold"));
        switchOff("cold");

        assertThat(ageOfWestsWrites()).isGreaterThanOrEqualTo(Duration.ofMinutes(5));
    }

    @Test
    void aPlacementThatIsAddedAgainHoldsBackASitesTime() {
        world.runFor(Duration.ofMinutes(1));
        Placement cold = ask(EAST, server -> server.plans().remove("cold"));
        ask(
                WEST,
                server ->
                        server.plans().placements().add(new Placement(cold.name(), cold.cold(), false, cold.groups())));
        switchOff("cold");

        assertThat(ageOfWestsWrites()).isGreaterThanOrEqualTo(Duration.ofMinutes(5));
    }

    private void switchOff(String ring) {
        List.of(EAST, WEST).forEach(site -> world.nodes().nodesOf(ring, site).forEach(SimulatedNode::kill));
        world.runFor(Duration.ofMinutes(5));
    }

    private Duration ageOfWestsWrites() {
        return ask(EAST, server -> server.repairs().agreementOf("west", Optional.empty()))
                .age()
                .orElse(Duration.ofDays(1));
    }

    private void create(int site, String table, String placement) {
        ask(site, server -> server.tables().create(table, placement, 1, Optional.empty(), "test"));
    }

    private void move(int site, String table, String placement) {
        move(site, table, placement, BRIEFLY);
    }

    /** Gives the move's id. */
    private String move(int site, String table, String placement, Order.Terms terms) {
        MoveRequest request = new MoveRequest(Optional.of(placement), Optional.empty(), terms, Optional.empty());
        return ask(site, server -> server.moves().start(TableRef.named(table), request, "test"))
                .id();
    }

    private TableStatus table(String name) {
        return ask(EAST, server -> server.tables().describe(name));
    }

    private <T> T ask(int site, Function<ServerRole, CompletableFuture<T>> call) {
        return world.await(deployment.serversOf(site).get(0).ask(call));
    }
}
