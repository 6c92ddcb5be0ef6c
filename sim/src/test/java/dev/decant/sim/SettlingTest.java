package dev.decant.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.mover.repair.RepairCounts;
import dev.decant.mover.repair.RepairWatermark;
import dev.decant.operations.role.ServerRole;
import dev.decant.operations.tables.MoveRequest;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.sim.store.Call;
import dev.decant.sim.store.CallOutcome;
import dev.decant.sim.store.Ring;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What movers do after a cut whose hints are all lost. */
class SettlingTest {
    private static final int EAST = 0;
    private static final int WEST = 1;
    private static final byte[] DOCUMENT = "{}".getBytes(UTF_8);

    /** As when clients leave the repair no room: a full repair takes minutes. */
    private static final Limits BUSY = new Limits() {
        @Override
        public long urgentRepairBytesPerSecond() {
            return 128 << 10;
        }
    };

    private final World world = new World(1, List.of("east", "west"), Map.of("hot", true, "cold", true));
    private final Deployment deployment =
            new Deployment(world, new Deployment.Shape(1, 2, Duration.ofSeconds(10), BUSY));
    private final List<String> bugs = new ArrayList<>();

    SettlingTest() {
        deployment.listen((machine, event, subject, detail) -> {
            if (event == Event.INVARIANT_BROKEN) {
                bugs.add(detail);
            }
        });
    }

    @AfterEach
    void noBugs() {
        assertThat(bugs).isEmpty();
    }

    @Test
    void theWritesOfACutSettleAtOnceHoweverManyTablesThereAre() {
        create(1_000);
        List<Integer> written = IntStream.range(0, 50).map(i -> 20 * i).boxed().toList();
        Instant healed = cutAndLoseHints(() -> written.forEach(table -> put(table, "key")));

        world.runFor(Duration.ofSeconds(20));
        assertThat(written).allMatch(table -> isInEast(table, "key"));
        assertThat(agreedUpTo()).isAfterOrEqualTo(healed);
    }

    @Test
    void aWriteThatNoLogShowsIsThereOnceTheSitesAreSaidToAgree() {
        create(200);
        Instant healed = cutAndLoseHints(() -> {
            put(199, "key");
            loseLogs();
        });

        for (int seconds = 0; agreedUpTo().isBefore(healed); seconds++) {
            assertThat(seconds).isLessThan(180);
            world.runFor(Duration.ofSeconds(1));
        }
        assertThat(isInEast(199, "key")).isTrue();
    }

    @Test
    void aMoveThatWaitsToCarryWritesNamesTheSiteThatIsCutOff() {
        create(1);
        world.store().replication().cutOff(WEST, true, true);
        ask(EAST, server -> server.documents().put(TableRef.named("t0"), Key.of("key"), DOCUMENT));
        String id = startMove();

        world.runFor(Duration.ofMinutes(1));
        assertThat(ask(EAST, server -> server.moves().status("t0", id)).waitingFor())
                .get()
                .asString()
                .contains("west to finish the copy", "recent writes");
    }

    @Test
    void aPromotionThatASiteCannotTakeNamesThatSiteAlone() {
        create(1);
        Order.Terms held = new Order.Terms(Duration.ZERO, true, 0, "");
        MoveRequest request = new MoveRequest(Optional.of("cold"), Optional.empty(), held, Optional.empty());
        String id = ask(EAST, server -> server.moves().start(TableRef.named("t0"), request, "test"))
                .id();
        world.runFor(Duration.ofMinutes(1));
        world.store().ring("catalog").setHealth(WEST, Ring.Health.DEAD);
        ask(EAST, server -> server.moves().promote("t0", id));

        world.runFor(Duration.ofSeconds(10));
        for (int seconds = 0; seconds < 90; seconds++) {
            assertThat(ask(EAST, server -> server.moves().status("t0", id)).waitingFor())
                    .get()
                    .asString()
                    .contains("west to confirm", "both of its rings")
                    .doesNotContain("east");
            world.runFor(Duration.ofSeconds(1));
        }
    }

    @Test
    void aStrandedWriteDoesNotWaitForItsTablesLoad() {
        create(1);
        world.store()
                .setFaultInjector(call -> Optional.of(CallOutcome.PARKED).filter(it -> call.verb() == Call.Verb.LOAD));
        // Too briefly for a mover to notice.
        world.store().replication().cutOff(WEST, true, true);
        put(0, "key");
        world.runFor(Duration.ofMillis(100));
        world.store().replication().loseHints();
        world.store().replication().cutOff(WEST, false, false);
        assertThat(isInEast(0, "key")).isFalse();
        world.runFor(Duration.ofSeconds(5));

        startMove();
        world.runFor(Duration.ofSeconds(10));
        assertThat(isInEast(0, "key")).isTrue();
    }

    @Test
    void theRepairAfterACutOffersNodesThatHaveNoRoomOnlySoMuch() {
        create(1);
        cutAndLoseHints(() -> IntStream.range(0, 12_000).forEach(key -> put(0, "key" + key)));
        List<Object> offered = new ArrayList<>();
        world.store()
                .setFaultInjector(call -> Optional.of(CallOutcome.PARKED)
                        .filter(parked -> isPush(call) && offered.addAll(call.payload())));

        world.runFor(Duration.ofMinutes(1));

        assertThat(offered).hasSize(BUSY.pushesAtOnce() * BUSY.keysPerPush());
    }

    @Test
    void theLastWritesOfACutDoNotWaitForAnImportIntoTheirTable() {
        create(1);
        cutAndLoseHints(() -> {
            IntStream.range(0, 12_000).forEach(key -> put(0, "key" + key));
            world.runFor(Duration.ofMinutes(1));
            IntStream.range(0, 20).forEach(key -> put(0, "last" + key));
        });

        world.runFor(Duration.ofSeconds(15));
        assertThat(IntStream.range(0, 20)).allMatch(key -> isInEast(0, "last" + key));
    }

    @Test
    void aRepairThatCannotKeepUpSaysSoInItsOwnSiteUntilItHas() {
        create(1);

        world.store().replication().cutOff(WEST, true, true);
        IntStream.range(0, 2 * BUSY.pushesAtOnce() * BUSY.keysPerPush()).forEach(key -> put(0, "key" + key));
        world.runFor(Duration.ofMinutes(2));
        assertThat(hasBacklog(WEST)).isFalse();

        world.store().setFaultInjector(call -> Optional.of(CallOutcome.PARKED).filter(parked -> isPush(call)));
        world.store().replication().cutOff(WEST, false, false);
        world.runFor(Duration.ofSeconds(30));
        world.store().releaseParked();
        world.runFor(Duration.ofSeconds(2));
        assertThat(hasBacklog(WEST)).isTrue();
        assertThat(hasBacklog(EAST)).isFalse();

        world.store().setFaultInjector(call -> Optional.empty());
        world.store().releaseParked();
        world.runFor(Duration.ofSeconds(5));
        assertThat(hasBacklog(WEST)).isFalse();
    }

    @Test
    void aKeyWhoseRepairFailedIsTriedAgain() {
        create(1_000);
        cutAndLoseHints(() -> put(999, "key"));
        world.store().ring("hot").setHealth(EAST, Ring.Health.DEAD);
        world.runFor(Duration.ofSeconds(15));
        world.store().heal();

        world.runFor(Duration.ofSeconds(25));
        assertThat(isInEast(999, "key")).isTrue();
    }

    @Test
    void aRoundReadsEachChangedKeyOnceAndNoIdleTable() {
        create(300);
        world.runFor(Duration.ofMinutes(2));
        List<Call> settles = watchSettles();
        IntStream.range(0, 30).forEach(write -> put(7, "key" + write % 3));

        world.runFor(Duration.ofSeconds(70));
        assertThat(count(RepairCounts::keys)).isEqualTo(3);
        assertThat(settles).hasSizeLessThanOrEqualTo(3);
        assertThat(count(RepairCounts::gapRepairs)).isZero();
    }

    @Test
    void aSilentNodeHoldsBackTheAgreementButNotTheWrites() {
        create(1);
        world.store().ring("hot").logs().setSilent(WEST, 2, true);
        Instant silenced = now();
        world.store().replication().cutOff(WEST, true, true);
        IntStream.range(0, 20).forEach(key -> put(0, "key" + key));
        world.runFor(Duration.ofSeconds(10));
        world.store().replication().loseHints();
        world.store().replication().cutOff(WEST, false, false);

        world.runFor(Duration.ofMinutes(3));
        assertThat(IntStream.range(0, 20)).allMatch(key -> isInEast(0, "key" + key));
        assertThat(agreedUpTo()).isBefore(silenced);
        assertThat(agreement().waitingFor()).contains("node 2 in west, whose change log does not answer");

        Instant back = now();
        world.store().heal();
        world.runFor(Duration.ofSeconds(70));
        assertThat(agreedUpTo()).isAfter(back);
        assertThat(agreement().waitingFor()).isEmpty();
    }

    @Test
    void aFullRepairOutlivesItsMoverAndHoldsUpNoNewWrite() {
        create(1_000);
        loseLogs();
        world.runFor(Duration.ofMinutes(7));
        cutAndLoseHints(() -> put(999, "key"));
        world.runFor(Duration.ofSeconds(20));
        assertThat(isInEast(999, "key")).isTrue();
        assertThat(agreement().waitingFor()).get().asString().startsWith("a full repair of node");

        List<Call> settles = watchSettles();
        deployment.movers().forEach(mover -> {
            mover.machine().crash();
            mover.restart();
        });
        Instant restarted = now();
        world.runFor(Duration.ofMinutes(6));
        assertThat(agreedUpTo()).isAfter(restarted);
        assertThat(settles.stream().map(Call::target).distinct().count()).isBetween(1L, 500L);
    }

    @Test
    void aDifferenceThatNoLogShowsIsFoundInTheEnd() {
        create(1);
        put(0, "key");
        world.runFor(Duration.ofMinutes(2));
        world.store().ring("hot").wipe(EAST);
        assertThat(isInEast(0, "key")).isFalse();

        world.runFor(BUSY.fullRepairRest());
        assertThat(isInEast(0, "key")).isTrue();
    }

    @Test
    void aPartitionThatNothingElseSettlesReachesEverySite() {
        MetadataPartition tokens = MetadataPartition.everywhere("tokens");
        MetadataRow revoked = new MetadataRow("token", 2, DOCUMENT);
        deployment.movers().forEach(mover -> mover.role().keepSettled(() -> List.of(tokens)));
        var west = world.ports(world.boot("operator", "west"), (event, subject, detail) -> {});
        cutAndLoseHints(() -> world.await(west.metadata().write(tokens, List.of(revoked))));
        assertThat(world.store().visible(EAST, tokens)).isEmpty();

        world.runFor(Duration.ofSeconds(20));
        assertThat(world.store().visible(EAST, tokens)).containsExactly(revoked);
    }

    private void create(int tables) {
        ask(
                EAST,
                server -> Async.forEach(
                        IntStream.range(0, tables).boxed().toList(),
                        64,
                        table -> server.tables().create("t" + table, "hot", 16, Optional.empty(), "test")));
        world.runFor(Duration.ofSeconds(30));
    }

    private String startMove() {
        MoveRequest request = new MoveRequest(
                Optional.of("cold"), Optional.empty(), Order.Terms.retaining(Duration.ZERO), Optional.empty());
        return ask(EAST, server -> server.moves().start(TableRef.named("t0"), request, "test"))
                .id();
    }

    private Instant cutAndLoseHints(Runnable meanwhile) {
        world.store().replication().cutOff(WEST, true, true);
        meanwhile.run();
        world.runFor(Duration.ofSeconds(30));
        world.store().replication().loseHints();
        world.store().heal();
        return now();
    }

    private void loseLogs() {
        IntStream.range(0, 3)
                .forEach(replica -> world.store().ring("hot").logs().restart(WEST, replica));
    }

    /** Of rows, from now on. */
    private List<Call> watchSettles() {
        List<Call> settles = new ArrayList<>();
        world.store().setFaultInjector(call -> {
            if (call.verb() == Call.Verb.SETTLE && call.target() instanceof Storage) {
                settles.add(call);
            }
            return Optional.empty();
        });
        return settles;
    }

    private long count(ToLongFunction<RepairCounts> counter) {
        return deployment.movers().stream()
                .mapToLong(mover -> counter.applyAsLong(mover.role().repairCounts()))
                .sum();
    }

    private Instant now() {
        return Instant.ofEpochMilli(world.ports(world.boot("clock", "east"), (event, subject, detail) -> {})
                        .loop()
                        .wallMicros()
                / 1000);
    }

    private void put(int table, String key) {
        ask(WEST, server -> server.documents().put(TableRef.named("t" + table), Key.of(key), DOCUMENT));
    }

    private boolean isInEast(int table, String key) {
        return ask(EAST, server -> server.documents().get(TableRef.named("t" + table), Key.of(key)))
                .isPresent();
    }

    private static boolean isPush(Call call) {
        return call.verb() == Call.Verb.SETTLE && !call.payload().isEmpty();
    }

    private boolean hasBacklog(int site) {
        return ask(site, server -> server.repairs().hasBacklog());
    }

    private Instant agreedUpTo() {
        return agreement().upTo().orElse(Instant.EPOCH);
    }

    private RepairWatermark agreement() {
        return ask(EAST, server -> server.repairs().agreement()).get("hot");
    }

    private <T> T ask(int site, Function<ServerRole, CompletableFuture<T>> call) {
        return world.await(deployment.serversOf(site).get(0).ask(call));
    }
}
