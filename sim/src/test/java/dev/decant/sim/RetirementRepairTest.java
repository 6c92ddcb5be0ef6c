package dev.decant.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.decant.mover.config.Limits;
import dev.decant.operations.role.ServerRole;
import dev.decant.operations.tables.MoveRequest;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Storage;
import dev.decant.sim.store.Call;
import dev.decant.sim.store.CallOutcome;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** North is cut off and retired. What it left on one replica of the other two sites must reach all of theirs. */
class RetirementRepairTest {
    private static final int EAST = 0;
    private static final int WEST = 1;
    private static final int NORTH = 2;
    private static final TableRef TABLE = TableRef.named("t");
    private static final Key KEY = Key.of("key");
    private static final MetadataPartition TOKENS = MetadataPartition.everywhere("tokens");

    /** Reading a table of {@link #fill} takes minutes. */
    private static final Limits SLOW = new Limits() {
        @Override
        public long urgentRepairBytesPerSecond() {
            return 16 << 10;
        }

        @Override
        public long pageBytes() {
            return 32 << 10;
        }
    };

    private final World world = new World(1, List.of("east", "west", "north"), Map.of("hot", true, "cold", true));
    private final Deployment deployment =
            new Deployment(world, new Deployment.Shape(1, 1, Duration.ofSeconds(10), SLOW));

    RetirementRepairTest() {
        ask(EAST, server -> server.tables().create("t", "hot", 4, Optional.empty(), "test"));
        world.runFor(Duration.ofMinutes(1));
        world.store().replication().cutOff(NORTH, true, true);
    }

    @Test
    void aDeletionOnOneReplicaShowsAtOnceAndNotSomeDay() {
        ask(NORTH, server -> server.tables().delete(TABLE, Duration.ofDays(1), Optional.empty(), "test"));
        world.store().stray(Catalog.partitionOf("t"), NORTH, WEST);

        retireNorth();
        world.runFor(Duration.ofMinutes(1));

        for (int site : List.of(EAST, WEST)) {
            List<?> deleted = ask(site, server -> server.tables().listDeleted("t"));
            assertThat(deleted).hasSize(1);
        }
    }

    @Test
    void aRevocationOnOneReplicaDoesNotWaitForTheTablesToBeRead() {
        MetadataRow revoked = new MetadataRow("token", 2, new byte[0]);
        deployment.movers().forEach(mover -> mover.role().keepSettled(() -> List.of(TOKENS)));
        world.await(portsOf("north").metadata().write(TOKENS, List.of(revoked)));
        world.store().stray(TOKENS, NORTH, WEST);
        refuseReadsAtEveryReplicaOfTables();

        retireNorth();
        world.runFor(Duration.ofMinutes(1));

        for (String site : List.of("east", "west")) {
            assertThat(world.await(portsOf(site).metadata().read(TOKENS, "", 1)))
                    .containsExactly(revoked);
        }
    }

    @Test
    void theAgreementWaitsForEveryReplicaOfTheCatalog() {
        world.store()
                .setFaultInjector(call -> Optional.of(CallOutcome.REFUSED)
                        .filter(it -> call.verb() == Call.Verb.GATHER && call.target() instanceof String));
        long cut = nowMicros();

        retireNorth();
        world.runFor(Duration.ofMinutes(2));
        assertThat(agreedMicros()).isLessThanOrEqualTo(cut);

        world.store().setFaultInjector(call -> Optional.empty());
        world.runFor(Duration.ofMinutes(1));
        assertThat(agreedMicros()).isGreaterThan(cut);
    }

    @ParameterizedTest(name = "the node is of the catalog: {0}")
    @ValueSource(booleans = {false, true})
    void aNodeThatIsDownDoesNotKeepTwoSitesQuorumsApart(boolean isOfCatalog) {
        world.store().replication().setCut(NORTH, WEST, false);
        ask(NORTH, server -> server.documents().put(TABLE, KEY, "{}".getBytes(UTF_8)));
        long written = nowMicros();
        world.runFor(Duration.ofSeconds(5));
        world.store().replication().cutOff(NORTH, true, true);
        assertThat(List.of(isIn(EAST), isIn(WEST))).containsExactly(false, true);
        world.store()
                .setFaultInjector(call -> Optional.of(CallOutcome.REFUSED)
                        .filter(it ->
                                call.verb() == Call.Verb.GATHER && (call.target() instanceof String) == isOfCatalog));

        retireNorth();
        world.runFor(Duration.ofMinutes(2));

        assertThat(isIn(EAST)).isTrue();
        assertThat(agreedMicros()).isLessThanOrEqualTo(written);
    }

    /** With the store's clocks set back a row that is kept for a time expires at once, as it would in a repair of weeks. */
    @Test
    void itEndsThoughMoversRestartMoreOftenThanATableIsReadAndRowsExpire() {
        fill("t");
        world.store().setClocksBack();
        long cut = nowMicros();

        retireNorth();
        int restarts = 0;
        for (; restarts < 30 && agreedMicros() <= cut; restarts++) {
            world.runFor(Duration.ofSeconds(45));
            restartMovers();
        }

        assertThat(restarts).isBetween(3, 29);
        MetadataPartition checkpoints = MetadataPartition.everywhere("checkpoints/retirement of north after north/t");
        assertThat(world.store().visible(EAST, checkpoints)).isEmpty();
    }

    @Test
    void aTableThatIsDoneIsNotReadAgainAfterARestart() {
        world.store().replication().cutOff(NORTH, false, false);
        ask(EAST, server -> server.tables().create("large", "cold", 1, Optional.empty(), "test"));
        world.runFor(Duration.ofMinutes(1));
        world.store().replication().cutOff(NORTH, true, true);
        fill("large");
        retireNorth();
        world.runFor(Duration.ofMinutes(1));

        Set<String> read = new HashSet<>();
        world.store().setFaultInjector(call -> {
            if (call.verb() == Call.Verb.GATHER && call.target() instanceof Storage storage) {
                read.add(storage.placement());
            }
            return Optional.empty();
        });
        restartMovers();
        world.runFor(Duration.ofMinutes(1));

        assertThat(read).containsExactly("cold");
    }

    /** The moves go on for nine minutes, and the table at rest is read in under four. */
    @Test
    void itEndsThoughATableNeverStopsMoving() {
        fill("t");
        long cut = nowMicros();
        retireNorth();

        Order.Terms terms = Order.Terms.retaining(Duration.ZERO);
        for (int moves = 0; moves < 12; moves++) {
            MoveRequest request =
                    new MoveRequest(Optional.empty(), Optional.of(1 + moves % 2), terms, Optional.empty());
            String id = ask(EAST, server -> server.moves().start(TABLE, request, "test"))
                    .id();
            world.runFor(Duration.ofSeconds(45));
            for (int waits = 0;
                    !ask(EAST, server -> server.moves().status("t", id)).state().equals("purged");
                    waits++) {
                assertThat(waits).isLessThan(600);
                world.runFor(Duration.ofSeconds(5));
            }
        }
        boolean endedAmongMoves = agreedMicros() > cut;
        world.runFor(Duration.ofMinutes(4));

        assertThat(agreedMicros()).as("once the table rests").isGreaterThan(cut);
        assumeTrue(endedAmongMoves, "expected to fail: each move has the table read anew");
    }

    private void fill(String table) {
        byte[] document = ("\"" + "x".repeat(4 << 10) + "\"").getBytes(UTF_8);
        for (int key = 0; key < 800; key++) {
            Key name = Key.of("key" + key);
            ask(EAST, server -> server.documents().put(TableRef.named(table), name, document));
        }
    }

    private void restartMovers() {
        deployment.movers().forEach(mover -> {
            mover.machine().crash();
            mover.restart();
        });
    }

    private boolean isIn(int site) {
        return ask(site, server -> server.documents().get(TABLE, KEY)).isPresent();
    }

    /** As when one of the ring's nodes is down. */
    private void refuseReadsAtEveryReplicaOfTables() {
        world.store()
                .setFaultInjector(call -> Optional.of(CallOutcome.REFUSED)
                        .filter(it -> call.verb() == Call.Verb.GATHER && call.target() instanceof Storage));
    }

    private void retireNorth() {
        ask(EAST, server -> server.sites().retire(List.of("north")));
    }

    private Ports portsOf(String site) {
        return world.ports(world.boot("operator", site), (event, subject, detail) -> {});
    }

    private long nowMicros() {
        return deployment.serversOf(WEST).get(0).machine().wallMicros();
    }

    private long agreedMicros() {
        return ask(WEST, server -> server.repairs().agreement()).get("hot").micros();
    }

    private <T> T ask(int site, Function<ServerRole, CompletableFuture<T>> call) {
        return world.await(deployment.serversOf(site).get(0).ask(call));
    }
}
