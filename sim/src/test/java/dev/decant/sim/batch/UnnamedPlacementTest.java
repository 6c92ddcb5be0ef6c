package dev.decant.sim.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.mover.config.Limits;
import dev.decant.mover.config.Placement;
import dev.decant.operations.plan.MovePlan;
import dev.decant.operations.role.ServerRole;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.row.Key;
import dev.decant.sim.Deployment;
import dev.decant.sim.SimulatedProcess;
import dev.decant.sim.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The table t is on hot, and then the configuration puts that name on the ring big. */
class UnnamedPlacementTest {
    private static final int EAST = 0;
    private static final int WEST = 1;
    private static final TableRef TABLE = TableRef.named("t");
    private static final Key KEY = Key.of("k");

    private World world;
    private Deployment deployment;

    @ParameterizedTest(name = "with change logs: {0}")
    @ValueSource(booleans = {true, false})
    void itIsRepairedAndHoldsBackTheAgreement(boolean hasLogs) {
        deploy(hasLogs);
        restart(deployment.members(), "hot@big");

        world.store().replication().cutOff(EAST, true, true);
        ask(EAST, server -> server.documents().put(TABLE, KEY, new byte[] {'{', '}'}));
        long written = deployment.serversOf(EAST).get(0).machine().wallMicros();
        world.runFor(Duration.ofMinutes(1));
        assertThat(ask(WEST, server -> server.repairs().agreement()).get("hot"))
                .isNotNull()
                .matches(it -> it.micros() <= written);

        world.store().replication().loseHints();
        world.store().heal();
        world.runFor(Duration.ofMinutes(3));
        assertThat(ask(WEST, server -> server.repairs().agreementOf("east")).micros())
                .isGreaterThan(written);
        assertThat(ask(WEST, server -> server.documents().get(TABLE, KEY)).isPresent())
                .isTrue();
    }

    @Test
    void soIsOneThatWasNamedOnlyWhileEverySiteHadADeadNode() {
        deploy(true);
        List.of(EAST, WEST).forEach(site -> world.store().ring("big").logs().setSilent(site, 2, true));
        restart(deployment.members(), "hot", "extra@big");
        create("u", "extra");
        restart(deployment.members(), "hot");

        assertThat(ask(WEST, server -> server.repairs().agreement()).keySet()).contains("extra@big");
    }

    @ParameterizedTest(name = "with change logs: {0}")
    @ValueSource(booleans = {true, false})
    void soIsOneThatWasNamedOnlyInACut(boolean hasLogs) {
        deploy(hasLogs);
        world.store().replication().cutOff(EAST, true, true);
        restart(deployment.members(), "hot", "extra@hot");
        create("u", "extra");
        restart(deployment.members(), "hot");
        world.store().heal();
        world.runFor(Duration.ofMinutes(3));

        assertThat(ask(WEST, server -> server.repairs().agreement()).keySet()).anyMatch(it -> it.startsWith("extra"));
        TableRef unnamed = TableRef.named("u");
        world.store().replication().cutOff(EAST, true, true);
        ask(EAST, server -> server.documents().put(unnamed, KEY, new byte[] {'{', '}'}));
        world.runFor(Duration.ofMinutes(1));
        world.store().replication().loseHints();
        world.store().heal();
        world.runFor(Duration.ofMinutes(3));
        assertThat(ask(WEST, server -> server.documents().get(unnamed, KEY)).isPresent())
                .isTrue();
    }

    @Test
    void itCanBeDrainedWhileTheOtherKeepsTheName() {
        deploy(true);
        restart(deployment.members(), "hot@big");
        create("u", "hot");
        assertThat(placementOf("u")).isEqualTo("hot@big");
        assertThatThrownBy(() -> ask(EAST, server -> server.plans().remove("hot@hot")))
                .hasMessageContaining("drain it");

        String plan = ask(EAST, server -> server.plans().propose("drain", it -> it.drain("hot@hot", Optional.empty())))
                .plan();
        assertThat(MovePlan.parse(plan).moves()).hasSize(1);
        ask(EAST, server -> server.batches().apply(MovePlan.parse(plan), "test"));
        world.runFor(Duration.ofMinutes(3));
        assertThat(placementOf("t")).isEqualTo("hot@big");
    }

    @Test
    void itCanBeAddedAgainWithAnyProfile() {
        deploy(true);
        restart(deployment.members(), "big");

        ask(EAST, server -> server.plans().placements().add(new Placement("hot", true, false)));
        create("u", "hot");
        assertThat(placementOf("u")).isEqualTo("hot");
    }

    @Test
    void aMoverWhoseFileIsOlderTurnsNoTableAway() {
        deploy(true);
        restart(deployment.members(), "hot", "new@big");
        restart(deployment.movers(), "hot");

        create("u", "new");
        assertThat(placementOf("u")).isEqualTo("new@big");
    }

    private void deploy(boolean hasLogs) {
        world = new World(1, List.of("east", "west"), Map.of("hot", hasLogs, "big", true));
        deployment = new Deployment(world, new Deployment.Shape(1, 1, Duration.ofSeconds(10), Limits.STANDARD));
        create("t", "hot");
    }

    private void restart(List<? extends SimulatedProcess<?>> processes, String... placements) {
        deployment.configure(List.of(placements));
        for (SimulatedProcess<?> process : processes) {
            process.machine().crash();
            process.restart();
        }
        world.runFor(Duration.ofMinutes(1));
    }

    private void create(String table, String placement) {
        ask(EAST, server -> server.tables().create(table, placement, 1, Optional.empty(), "test"));
        world.runFor(Duration.ofMinutes(1));
    }

    private String placementOf(String table) {
        return ask(EAST, server -> server.tables().describe(table))
                .primary()
                .orElseThrow()
                .placement();
    }

    private <T> T ask(int site, Function<ServerRole, CompletableFuture<T>> call) {
        return world.await(deployment.serversOf(site).get(0).ask(call));
    }
}
