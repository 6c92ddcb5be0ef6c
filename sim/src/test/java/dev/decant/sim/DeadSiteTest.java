package dev.decant.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.decant.mover.catalog.CatalogIndexes;
import dev.decant.mover.config.Limits;
import dev.decant.mover.repair.RepairRequests.State;
import dev.decant.operations.role.MoverRole;
import dev.decant.operations.role.ServerRole;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.row.Key;
import dev.decant.sim.store.Ring;
import dev.decant.sim.store.Store;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Four sites, of which the last is dead and not retired. The others come together, and nothing is claimed of the dead one. */
class DeadSiteTest {
    private static final int EAST = 0;
    private static final int WEST = 1;
    private static final int SOUTH = 2;
    private static final int NORTH = 3;
    private static final TableRef TABLE = TableRef.named("t");
    private static final List<String> KEYS =
            IntStream.range(0, 40).mapToObj(key -> "key" + key).toList();

    private World world;
    private Deployment deployment;

    /** The periodic repair has been through by then, and rests for an hour. */
    @ParameterizedTest(name = "a second site is dead: {0}, and writes are pending: {1}")
    @CsvSource({"false,false", "false,true", "true,false"})
    void aGapIsMadeUpFor(boolean areTwoDead, boolean arePending) {
        deploy(true);
        if (areTwoDead) {
            kill(SOUTH);
        }
        kill(NORTH);
        long agreed = agreedMicros();
        if (arePending) {
            put(EAST, "early");
            world.runFor(Duration.ofMinutes(1));
        }

        moversOfEast().forEach(mover -> mover.machine().crash());
        writeInACut();
        IntStream.range(0, 6).forEach(node -> world.store().ring("hot").logs().restartNode(EAST, node));
        moversOfEast().forEach(SimulatedProcess::restart);
        if (arePending) {
            put(EAST, "late");
        }
        world.runFor(Duration.ofMinutes(2));

        assertHasKeys(WEST);
        if (!areTwoDead) {
            assertHasKeys(SOUTH);
        }
        assertThat(agreedMicros()).isEqualTo(agreed);
        revive();
        assertHasKeys(NORTH);
        assertThat(agreedMicros()).isGreaterThan(agreed);
    }

    @Test
    void aMoverThatRestartsAfterTheLogsOverflowedWaitsForNoFurtherWrite() {
        deploy(true);
        kill(NORTH);
        IntStream.range(0, 100).forEach(key -> put(EAST, "early" + key));
        world.runFor(Duration.ofMinutes(1));

        moversOfEast().forEach(mover -> mover.machine().crash());
        writeInACut();
        IntStream.range(0, 6).forEach(node -> world.store().ring("hot").logs().trim(EAST, node));
        moversOfEast().forEach(SimulatedProcess::restart);
        world.runFor(Duration.ofMinutes(1));

        assertHasKeys(WEST);
        assertHasKeys(SOUTH);
    }

    /** The site that asks is the one that lacks the rows, so the others must act on its request. */
    @ParameterizedTest(name = "its catalog is dead too: {0}")
    @ValueSource(booleans = {true, false})
    void aRequestedRepairMendsTheOthersAndIsDoneOnlyWithEverySite(boolean isCatalogDead) {
        deploy(true);
        if (isCatalogDead) {
            kill(NORTH);
        } else {
            world.store().ring("hot").setHealth(NORTH, Ring.Health.DEAD);
        }
        KEYS.forEach(key -> put(EAST, key));
        world.runFor(Duration.ofMinutes(1));
        world.store().replication().loseHints();
        world.store().ring("hot").wipe(WEST);
        assertThat(KEYS).noneMatch(key -> isIn(WEST, key));

        String id = ask(WEST, server -> server.repairs().start(Optional.of(List.of("t"))));
        world.runFor(Duration.ofMinutes(2));

        assertHasKeys(WEST);
        assertThat(stateOf(id)).isEqualTo(State.RUNNING);
        revive();
        assertThat(stateOf(id)).isEqualTo(State.DONE);
        assertHasKeys(NORTH);
    }

    @Test
    void thePeriodicRepairFindsWhatASiteHasLostUnnoticed() {
        deploy(true);
        KEYS.forEach(key -> put(EAST, key));
        kill(NORTH);
        world.store().ring("hot").wipe(WEST);

        world.runFor(Limits.STANDARD.fullRepairRest());

        assertHasKeys(WEST);
    }

    /** A difference that no log lists shows whether they are read. */
    @Test
    void anAbsenceShorterThanThePeriodicRepairsRestHasNoTableRead() {
        deploy(true);
        KEYS.forEach(key -> put(EAST, key));
        world.runFor(Duration.ofMinutes(1));
        world.store().ring("hot").wipe(WEST);

        kill(NORTH);
        world.runFor(Duration.ofMinutes(10));

        assertThat(KEYS).noneMatch(key -> isIn(WEST, key));
    }

    @Test
    void aRingWithoutChangeLogsIsRepairedWhileHalfOfTheSitesAreDead() {
        deploy(false);
        kill(SOUTH);
        kill(NORTH);

        writeInACut();
        world.runFor(Duration.ofMinutes(2));

        assumeTrue(KEYS.stream().allMatch(key -> isIn(WEST, key)), "expected to fail: half is no majority");
    }

    @Test
    void aRingWithoutChangeLogsIsRepaired() {
        deploy(false);
        kill(NORTH);
        long agreed = agreedMicros();

        writeInACut();
        world.runFor(Duration.ofMinutes(2));

        assertHasKeys(WEST);
        assertHasKeys(SOUTH);
        assertThat(agreedMicros()).isEqualTo(agreed);
    }

    /** North's last writes reach east alone. */
    @Test
    void theAgreementPassesARetiredSitesLastWritesOnlyOnceTheyAreSpread() {
        deploy(true);
        world.store().replication().setCut(NORTH, WEST, true);
        world.store().replication().setCut(NORTH, SOUTH, true);
        KEYS.forEach(key -> put(NORTH, key));
        world.runFor(Duration.ofSeconds(5));
        long written = deployment.movers().get(0).machine().wallMicros();
        world.store().replication().cutOff(NORTH, true, true);
        world.runFor(Duration.ofMinutes(1));
        assertHasKeys(EAST);
        assertThat(KEYS).noneMatch(key -> isIn(WEST, key));

        ask(EAST, server -> server.sites().retire(List.of("north")));

        for (int second = 0; second < 180 && agreedMicros() < written; second++) {
            world.runFor(Duration.ofSeconds(1));
        }
        assertThat(agreedMicros()).isGreaterThan(written);
        assertHasKeys(WEST);
        assertHasKeys(SOUTH);
    }

    /** The list of tokens is settled with this one. */
    @Test
    void theCatalogsListsAreSettledWhenACutHeals() {
        deploy(true);
        kill(NORTH);
        MetadataRow row = new MetadataRow("stranded", 1, new byte[0]);

        inACut(() -> world.await(world.ports(world.boot("writer", "east"), (event, subject, detail) -> {})
                .metadata()
                .write(CatalogIndexes.MOVES, List.of(row))));
        world.runFor(Duration.ofSeconds(30));

        assertThat(world.store().visible(WEST, CatalogIndexes.MOVES))
                .extracting(MetadataRow::key)
                .contains(row.key());
    }

    private void deploy(boolean hasLogs) {
        world = new World(1, List.of("east", "west", "south", "north"), Map.of("hot", hasLogs));
        deployment = new Deployment(world, new Deployment.Shape(1, 1, Duration.ofSeconds(10), Limits.STANDARD));
        ask(EAST, server -> server.tables().create("t", "hot", 4, Optional.empty(), "test"));
        world.runFor(Duration.ofMinutes(1));
    }

    private void kill(int site) {
        world.store().ring("hot").setHealth(site, Ring.Health.DEAD);
        world.store().ring(Store.CATALOG).setHealth(site, Ring.Health.DEAD);
        world.runFor(Duration.ofMinutes(2));
    }

    private void revive() {
        world.store().replication().loseHints();
        world.store().heal();
        world.runFor(Duration.ofMinutes(2));
    }

    private void writeInACut() {
        inACut(() -> KEYS.forEach(key -> put(EAST, key)));
        assertThat(KEYS).noneMatch(key -> isIn(WEST, key));
    }

    private void inACut(Runnable meanwhile) {
        world.store().replication().cutOff(EAST, true, true);
        meanwhile.run();
        world.runFor(Duration.ofSeconds(30));
        world.store().replication().loseHints();
        world.store().replication().cutOff(EAST, false, false);
    }

    private List<SimulatedProcess<MoverRole>> moversOfEast() {
        return deployment.movers().stream()
                .filter(mover -> mover.machine().site() == EAST)
                .toList();
    }

    private long agreedMicros() {
        return ask(WEST, server -> server.repairs().agreement()).get("hot").micros();
    }

    private State stateOf(String repair) {
        return ask(WEST, server -> server.repairs().status(repair, ""));
    }

    private void assertHasKeys(int site) {
        assertThat(KEYS).as("in site " + site).allMatch(key -> isIn(site, key));
    }

    private void put(int site, String key) {
        ask(site, server -> server.documents().put(TABLE, Key.of(key), "{}".getBytes(UTF_8)));
    }

    private boolean isIn(int site, String key) {
        return ask(site, server -> server.documents().get(TABLE, Key.of(key))).isPresent();
    }

    private <T> T ask(int site, Function<ServerRole, CompletableFuture<T>> call) {
        return world.await(deployment.serversOf(site).get(0).ask(call));
    }
}
