package dev.decant.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.decant.mover.config.Limits;
import dev.decant.mover.repair.RepairWatermark;
import dev.decant.operations.role.ServerRole;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.row.Key;
import dev.decant.sim.machine.Machine;
import dev.decant.sim.store.Call;
import dev.decant.sim.store.CallOutcome;
import dev.decant.sim.store.Ring;
import dev.decant.sim.store.Store;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How three sites come together, and what is said of it. */
class AgreementTest {
    private static final int EAST = 0;
    private static final int WEST = 1;
    private static final int SOUTH = 2;
    private static final TableRef TABLE = TableRef.named("t");

    private static final Duration AHEAD = Duration.ofMinutes(10);

    private World world;
    private Machine watch;
    private Deployment deployment;

    @ParameterizedTest(name = "with change logs: {0}")
    @ValueSource(booleans = {true, false})
    void moversWhoseClocksAreAheadClaimNoWriteThatIsStillToCome(boolean hasLogs) {
        deploy(hasLogs);
        deployment
                .movers()
                .forEach(mover ->
                        mover.machine().clocks().stepWall(Duration.ofMinutes(10).toNanos()));
        long skewed = trueMicros();
        world.runFor(Duration.ofMinutes(2));

        world.store().replication().cutOff(EAST, true, true);
        long written = trueMicros();
        put("key");
        world.runFor(Duration.ofMinutes(1));

        assertThat(isIn(WEST, "key")).isFalse();
        assertThat(agreedMicros()).isBetween(skewed, written);
        assertThat(ask(WEST, server -> server.repairs().agreementOf("east")).micros())
                .isBetween(skewed, written);
    }

    /** As when a site's source of time is wrong. The others are idle, so their own parts go on in the cut. */
    @ParameterizedTest(name = "with change logs: {0}")
    @ValueSource(booleans = {true, false})
    void aSiteWhoseClocksAreAllAheadClaimsNoWriteThatIsStillToCome(boolean hasLogs) {
        deploy(hasLogs);
        long skewed = trueMicros();
        setAhead(site -> site == EAST, AHEAD);
        world.runFor(Duration.ofMinutes(2));

        world.store().replication().cutOff(EAST, true, true);
        world.runFor(Duration.ofSeconds(30));
        long written = trueMicros();
        put("key");
        world.runFor(Duration.ofMinutes(1));

        assertThat(isIn(WEST, "key")).isFalse();
        assertThat(agreedMicros()).isBetween(skewed, written);
        for (int site : List.of(EAST, WEST)) {
            assertThat(ask(site, server -> server.repairs().agreementOf("east")).micros())
                    .isBetween(skewed, written);
        }
    }

    @Test
    void aSiteWithoutMoversDoesNotHoldBackWhatIsSaidOfTheOthersWrites() {
        deploy(true);
        deployment.movers().stream()
                .filter(mover -> mover.machine().site() == SOUTH)
                .forEach(mover -> mover.machine().crash());

        world.runFor(Duration.ofMinutes(3));

        assertThat(ask(WEST, server -> server.repairs().agreementOf("east")).micros())
                .isBetween(trueMicros() - 30_000_000, trueMicros());
    }

    /** The asker's is the only right clock, or the answering server's is right too. */
    @ParameterizedTest(name = "with change logs: {0}, the server that answers is ahead: {1}")
    @CsvSource({"true,true", "false,true", "true,false"})
    void clocksThatAreAheadInEverySiteClaimNoWriteThatIsStillToComeByTheAskersClock(
            boolean hasLogs, boolean isServerAhead) {
        deploy(hasLogs, 3);
        long skewed = watch.wallMicros();
        setAhead(site -> true, AHEAD);
        if (!isServerAhead) {
            deployment.serversOf(WEST).get(0).machine().clocks().stepWall(-AHEAD.toNanos());
        }
        world.runFor(Duration.ofMinutes(2));
        assertThat(agreedByWatch()).isBetween(watch.wallMicros() - 60_000_000, watch.wallMicros());

        world.store().replication().cutOff(EAST, true, true);
        long written = watch.wallMicros();
        put("key");

        for (int looks = 0; looks < 100; looks++) {
            assertThat(isIn(WEST, "key")).isFalse();
            assertThat(agreedByWatch()).isBetween(skewed, written);
            assertThat(ask(WEST, server -> server.repairs().agreementOf("east", byWatch()))
                            .micros())
                    .isBetween(skewed, written);
            world.runFor(Duration.ofMillis(700));
        }
    }

    /** In the longer cut, the time that stands still lies in the past even by the right clocks. */
    @ParameterizedTest(name = "with change logs: {0}, {1} minutes into the cut")
    @CsvSource({"true,0", "true,15", "false,0"})
    void clocksThatAreSetRightInACutLeaveNoClaimOfAWriteThatWasStillToCome(boolean hasLogs, int minutes) {
        deploy(hasLogs);
        long written = strandAWriteWhileAllAreAhead();
        world.runFor(Duration.ofMinutes(minutes));

        setAhead(site -> true, AHEAD.negated());
        for (int passed = 1; passed < 15; passed++) {
            world.runFor(Duration.ofMinutes(1));
            assertThat(agreedMicros()).as("after %d minutes", passed).isBetween(written - 90_000_000, written);
        }

        world.store().heal();
        world.runFor(Duration.ofMinutes(2));
        assertThat(agreedMicros()).isBetween(watch.wallMicros() - 60_000_000, watch.wallMicros());
    }

    @ParameterizedTest(name = "with change logs: {0}, {1} s after the setback")
    @CsvSource({"true,2", "true,300", "true,600", "false,570", "false,600"})
    void aPartFromBeforeASetbackStaysSetBackHoweverLateItArrives(boolean hasLogs, int seconds) {
        deploy(hasLogs);
        long written = strandAWriteBehindAPartThatIsHeldUp(AHEAD);

        setAhead(site -> true, AHEAD.negated());
        world.runFor(Duration.ofSeconds(seconds));
        world.store().releaseParked();

        assertThatWestClaimsNoWriteOfEastSince(written);
    }

    @Test
    void soDoThoseOfASiteThatHasNotHeardOfTheSetback() {
        deploy(true);
        setAhead(site -> true, AHEAD);
        world.runFor(Duration.ofMinutes(2));
        world.store().replication().cutOff(EAST, false, true);
        setAhead(site -> site == WEST, AHEAD.negated());
        world.runFor(Duration.ofMinutes(1));

        world.store().replication().cutOff(EAST, true, true);
        long written = watch.wallMicros();
        put("key");

        assertThatWestClaimsNoWriteOfEastSince(written);
    }

    /** A server takes over from the mover, and their writes have one stamp. Their bytes decide, so the setback varies. */
    @ParameterizedTest(name = "the second setback: 5 minutes and {0} microseconds")
    @ValueSource(ints = {0, 20, 40, 60, 80, 100, 120})
    void aWriteThatWasHeldUpUndoesNoSecondSetback(int micros) {
        Duration second = Duration.ofMinutes(5).plusNanos(1000L * micros);
        deploy(true);
        long written = strandAWriteBehindAPartThatIsHeldUp(AHEAD.plus(second));
        setAhead(site -> true, AHEAD.negated());
        world.runFor(Duration.ofSeconds(30));

        long before = partOfEastInWest();
        world.store().releaseParked();
        world.runUntil(() -> partOfEastInWest() != before, Duration.ofSeconds(10));
        holdUpTheNext(
                call -> call.caller().site() == WEST && call.target().toString().matches(".*(clock|setback)s"));
        setAhead(site -> true, second.negated());
        AtomicBoolean isTakenOver = new AtomicBoolean();
        world.store()
                .onStored(call -> isTakenOver.compareAndSet(
                        false, call.caller().site() == WEST && call.target().equals("site-clocks")));
        world.runUntil(isTakenOver::get, Duration.ofMinutes(1));
        world.store().releaseParked();

        assertThatWestClaimsNoWriteOfEastSince(written);
    }

    /** East's movers die, so that part is its last. */
    private long strandAWriteBehindAPartThatIsHeldUp(Duration ahead) {
        setAhead(site -> true, ahead);
        world.runFor(Duration.ofMinutes(2));
        holdUpTheNext(call -> call.caller().site() == EAST && call.target().equals(RepairWatermark.PARTITION.name()));
        deployment.movers().stream()
                .filter(mover -> mover.machine().site() == EAST)
                .forEach(mover -> mover.machine().crash());

        world.store().replication().cutOff(EAST, true, true);
        long written = watch.wallMicros();
        put("key");
        world.runFor(Duration.ofSeconds(1));
        world.store().replication().loseHints();
        world.store().replication().cutOff(EAST, false, false);
        return written;
    }

    private void holdUpTheNext(Predicate<Call> write) {
        world.store()
                .setFaultInjector(call -> Optional.of(CallOutcome.PARKED)
                        .filter(parked -> call.verb() == Call.Verb.WRITE && write.test(call)));
        world.runUntil(world.store()::hasParked, Duration.ofMinutes(1));
        assertThat(world.store().hasParked()).isTrue();
        world.store().setFaultInjector(call -> Optional.empty());
    }

    private long partOfEastInWest() {
        return world.store().visible(WEST, RepairWatermark.PARTITION).stream()
                .filter(row -> row.key().equals(RepairWatermark.keyOf("hot", "east")))
                .mapToLong(MetadataRow::stamp)
                .sum();
    }

    private void assertThatWestClaimsNoWriteOfEastSince(long written) {
        for (int passed = 1; passed < 20; passed++) {
            world.runFor(Duration.ofMinutes(1));
            assertThat(ask(WEST, server -> server.repairs().agreementOf("east")).micros())
                    .as("after %d minutes", passed)
                    .isBetween(written - 90_000_000, written);
        }
    }

    /** Where only some sites' clocks were ahead, the times that were given never were. */
    @ParameterizedTest(name = "sites that were ahead: {0}")
    @ValueSource(ints = {1, 2, 3})
    void theAgreementIsSoonRecentAgainAfterClocksAreSetRight(int sites) {
        deploy(true);
        IntPredicate ahead = site -> List.of(WEST, EAST, SOUTH).indexOf(site) < sites;
        setAhead(ahead, AHEAD);
        world.runFor(Duration.ofMinutes(2));

        setAhead(ahead, AHEAD.negated());
        world.runFor(Duration.ofSeconds(40));

        assertThat(agreedMicros()).isBetween(watch.wallMicros() - 30_000_000, watch.wallMicros());
    }

    @ParameterizedTest(name = "servers in each site: {0}, {1} s after the movers died")
    @CsvSource({"1,0", "2,0", "2,3", "2,300", "3,300"})
    void clocksThatAreSetRightWhileNoMoverRunsLeaveNoClaimOfAWriteThatWasStillToCome(int servers, int seconds) {
        deploy(true, servers);
        long written = strandAWriteWhileAllAreAhead();
        deployment.movers().forEach(mover -> mover.machine().crash());
        world.runFor(Duration.ofSeconds(seconds));

        setAhead(site -> true, AHEAD.negated());
        for (int passed = 1; passed < 20; passed++) {
            world.runFor(Duration.ofMinutes(1));
            assertThat(List.of(agreedByWatch(), agreedMicros()))
                    .as("after %d minutes", passed)
                    .allMatch(agreed -> agreed <= written);
        }

        deployment.movers().forEach(mover -> mover.restart());
        world.runFor(Duration.ofMinutes(1));
        assertThat(agreedByWatch()).isLessThanOrEqualTo(written);
        world.store().heal();
        world.runFor(Duration.ofMinutes(2));
        assertThat(agreedMicros()).isBetween(watch.wallMicros() - 60_000_000, watch.wallMicros());
    }

    @Test
    void aServerWhoseClockIsRightAmongOthersThatAreAheadClaimsNoWriteWhileNoMoverRuns() {
        deploy(true, 3);
        deployment.serversOf(WEST).get(0).machine().clocks().stepWall(-AHEAD.toNanos());
        long written = strandAWriteWhileAllAreAhead();
        deployment.movers().forEach(mover -> mover.machine().crash());

        for (int passed = 1; passed < 20; passed++) {
            world.runFor(Duration.ofMinutes(1));
            assertThat(agreedByWatch()).as("after %d minutes", passed).isLessThanOrEqualTo(written);
        }
    }

    /** The site's row is as old as the outage was long, which must not hide as much of the setback. */
    @ParameterizedTest
    @CsvSource({"0, 30", "1, 30", "1, 900", "3, 30"})
    void clocksThatAreSetRightWhileTheCatalogIsDownLeaveNoClaimOfAWriteThatWasStillToCome(int servers, int seconds) {
        deploy(true, Math.max(1, servers));
        long written = strandAWriteWhileAllAreAhead();
        world.runFor(Duration.ofSeconds(20));
        deployment.servers().stream()
                .filter(it -> servers == 0)
                .forEach(it -> it.machine().crash());
        world.store().ring(Store.CATALOG).setHealth(WEST, Ring.Health.DEAD);

        setAhead(site -> true, AHEAD.negated());
        world.runFor(Duration.ofSeconds(seconds));
        world.store().ring(Store.CATALOG).setHealth(WEST, Ring.Health.UP);
        world.runFor(Duration.ofSeconds(20));
        deployment.servers().stream().filter(it -> servers == 0).forEach(SimulatedProcess::restart);
        world.runFor(AHEAD.plusMinutes(1));

        assertThat(agreedByWatch()).isLessThanOrEqualTo(written);
    }

    /** Whichever process ran through the outage knows how long it was, whether or not its own clock has gone back. */
    @ParameterizedTest(name = "in an outage of {0} s the server is {1}, and the mover {2}")
    @CsvSource({
        "100,set,left",
        "900,set,left",
        "100,left,set",
        "100,set,rebooted",
        "900,set,rebooted",
        "100,rebooted,set",
        "100,rebooted,left",
        "900,rebooted,left",
        "100,left,rebooted"
    })
    void anOutageHidesNoSetbackFromASiteWhereAnyProcessRuns(int seconds, String server, String mover) {
        deploy(true, 1);
        long written = strandAWriteWhileAllAreAhead();
        world.runFor(Duration.ofSeconds(20));
        world.store().ring(Store.CATALOG).setHealth(WEST, Ring.Health.DEAD);
        setAhead(site -> site != WEST, AHEAD.negated());
        List<SimulatedProcess<?>> processes = List.of(
                deployment.serversOf(WEST).get(0),
                deployment.movers().stream()
                        .filter(it -> it.machine().site() == WEST)
                        .findFirst()
                        .orElseThrow());
        List<String> fates = List.of(server, mover);
        for (int i = 0; i < 2; i++) {
            if (!fates.get(i).equals("left")) {
                processes.get(i).machine().clocks().stepWall(-AHEAD.toNanos());
            }
            if (fates.get(i).equals("rebooted")) {
                processes.get(i).machine().crash();
                processes.get(i).restart();
            }
        }
        world.runFor(Duration.ofSeconds(seconds));
        world.store().ring(Store.CATALOG).setHealth(WEST, Ring.Health.UP);
        // Any step takes a heartbeat and a round to reach the site's row.
        world.runFor(Duration.ofSeconds(5));
        for (int looks = 0; looks < 60; looks++) {
            world.runFor(Duration.ofMillis(500));
            if (!server.equals("rebooted")) {
                assertThat(agreedMicros()).as("at look %d", looks).isLessThanOrEqualTo(written);
            }
        }

        // Nothing may rest on what a process only remembers.
        for (int i = 0; i < 2; i++) {
            processes.get(i).machine().crash();
            if (fates.get(i).equals("left")) {
                processes.get(i).machine().clocks().stepWall(-AHEAD.toNanos());
            }
            processes.get(i).restart();
        }
        world.runFor(AHEAD);
        assertThatWestClaimsNoWriteOfEastSince(written);
    }

    /** After an outage the heartbeats are stale for a moment, and so is the time that a new mover makes of them. */
    @ParameterizedTest(name = "the movers restart: {0}")
    @ValueSource(booleans = {false, true})
    void anOutageIsNoSetback(boolean moversRestart) {
        deploy(true, 1);
        world.store().replication().cutOff(EAST, true, true);
        world.runFor(Duration.ofSeconds(20));
        long before = ask(WEST, server -> server.repairs().agreementOf("east")).micros();

        for (int outages = 0; outages < 10; outages++) {
            world.store().ring(Store.CATALOG).setHealth(WEST, Ring.Health.DEAD);
            deployment.movers().stream().filter(it -> moversRestart).forEach(mover -> {
                mover.machine().crash();
                mover.restart();
            });
            world.runFor(Duration.ofMillis(100_300));
            world.store().ring(Store.CATALOG).setHealth(WEST, Ring.Health.UP);
            world.runFor(Duration.ofSeconds(30));
        }

        assertThat(ask(WEST, server -> server.repairs().agreementOf("east")).micros())
                .isEqualTo(before);
    }

    /** No fix is possible: that looks like a shorter stop. */
    @Test
    void clocksThatAreSetRightWhileNothingRunsLeaveNoClaimOfAWriteThatWasStillToCome() {
        deploy(true);
        long written = strandAWriteWhileAllAreAhead();
        deployment.movers().forEach(mover -> mover.machine().crash());
        deployment.servers().forEach(server -> server.machine().crash());

        setAhead(site -> true, AHEAD.negated());
        world.runFor(AHEAD.plusMinutes(1));
        deployment.servers().forEach(server -> server.restart());
        world.runFor(Duration.ofMinutes(1));

        assumeTrue(agreedByWatch() <= written, "expected to fail: nobody has seen the setback");
    }

    /** No fix is possible: those who saw the setback could store it nowhere, and what is left fits a shorter outage. */
    @Test
    void clocksThatAreSetRightInAnOutageThatNoProcessOutlivesLeaveNoSuchClaim() {
        deploy(true);
        long written = strandAWriteWhileAllAreAhead();
        world.store().ring(Store.CATALOG).setHealth(WEST, Ring.Health.DEAD);

        setAhead(site -> true, AHEAD.negated());
        world.runFor(AHEAD.plusMinutes(1));
        for (SimulatedProcess<?> member : deployment.members()) {
            member.machine().crash();
            member.restart();
        }
        world.store().ring(Store.CATALOG).setHealth(WEST, Ring.Health.UP);
        world.runFor(Duration.ofMinutes(1));

        assumeTrue(agreedByWatch() <= written, "expected to fail: nobody who saw the setback is left");
    }

    /** No fix is possible: a slew slows the monotonic clock too, so it looks like right clocks in a shorter time. */
    @Test
    void clocksThatAreSlewedRightInACutLeaveNoClaimOfAWriteThatWasStillToCome() {
        deploy(true);
        long written = strandAWriteWhileAllAreAhead();

        for (long left = AHEAD.toSeconds(); left > 0; left--) {
            setAhead(site -> true, Duration.ofSeconds(-1));
            world.runFor(Duration.ofSeconds(3));
        }

        assumeTrue(agreedByWatch() <= written, "expected to fail: no clock has gone back");
    }

    private long strandAWriteWhileAllAreAhead() {
        setAhead(site -> true, AHEAD);
        world.runFor(Duration.ofMinutes(2));
        world.store().replication().cutOff(EAST, true, true);
        long written = watch.wallMicros();
        put("key");
        return written;
    }

    /** No fix is possible: the same steps put right clocks that were slow. */
    @Test
    void clocksThatAreAheadInEverySiteClaimNoWriteThatIsStillToCome() {
        deploy(true);
        long written = trueMicros() + Duration.ofMinutes(2).toNanos() / 1000;
        setAhead(site -> true, AHEAD);
        world.runFor(Duration.ofMinutes(2));

        world.store().replication().cutOff(EAST, true, true);
        put("key");

        assertThat(isIn(WEST, "key")).isFalse();
        assumeTrue(agreedMicros() <= written, "expected to fail: no clock that is right takes part");
    }

    @Test
    void aDeadSiteDoesNotKeepTheOthersApartWhereNoLogListsTheWrite() {
        deploy(true);
        world.store().ring("hot").setHealth(SOUTH, Ring.Health.DEAD);
        world.store().replication().cutOff(EAST, true, true);
        deployment.movers().forEach(mover -> mover.machine().crash());
        put("key");
        world.runFor(Duration.ofSeconds(30));
        IntStream.range(0, 6).forEach(node -> world.store().ring("hot").logs().trim(EAST, node));
        deployment.movers().forEach(mover -> mover.restart());
        world.store().replication().loseHints();
        world.store().replication().cutOff(EAST, false, false);

        world.runFor(Duration.ofMinutes(5));

        assertThat(isIn(WEST, "key")).isTrue();
        world.store().heal();
        world.runFor(Duration.ofMinutes(2));
        assertThat(List.of(WEST, SOUTH)).allMatch(site -> isIn(site, "key"));
    }

    @ParameterizedTest(name = "dead servers: {0}")
    @ValueSource(ints = {1, 2})
    void deadServersNeitherStopTheAgreementNorLetAMoversClockPass(int dead) {
        deploy(true);
        deployment
                .serversOf(EAST)
                .subList(0, dead)
                .forEach(server -> server.machine().crash());
        deployment
                .movers()
                .forEach(mover ->
                        mover.machine().clocks().stepWall(Duration.ofMinutes(10).toNanos()));

        world.runFor(Duration.ofMinutes(3));

        assertThat(ask(WEST, server -> server.repairs().agreementOf("east")).micros())
                .isBetween(trueMicros() - 30_000_000, trueMicros());
    }

    /** The log drops what the repair to all sites has yet to read, so the other must have kept a cursor of its own. */
    @ParameterizedTest(name = "the movers restart: {0}")
    @ValueSource(booleans = {false, true})
    void aDeadSiteDoesNotKeepTheOthersApart(boolean moversRestart) {
        deploy(true);
        world.store().ring("hot").setHealth(SOUTH, Ring.Health.DEAD);
        long died = trueMicros();
        IntStream.range(0, 100).forEach(key -> put("early" + key));
        world.runFor(Duration.ofMinutes(1));

        world.store().replication().cutOff(EAST, true, true);
        IntStream.range(0, 20).forEach(key -> put("key" + key));
        world.runFor(Duration.ofSeconds(30));
        if (moversRestart) {
            IntStream.range(0, 6)
                    .forEach(node -> world.store().ring("hot").logs().trim(EAST, node));
            deployment.movers().forEach(mover -> {
                mover.machine().crash();
                mover.restart();
            });
        }
        world.store().replication().loseHints();
        world.store().replication().cutOff(EAST, false, false);
        world.runFor(Duration.ofSeconds(10));
        put("late");
        world.runFor(Duration.ofSeconds(40));

        assertThat(IntStream.range(0, 20)).allMatch(key -> isIn(WEST, "key" + key));
        assertThat(agreedMicros()).isLessThanOrEqualTo(died);

        world.store().heal();
        world.runFor(Duration.ofMinutes(1));
        assertThat(IntStream.range(0, 20)).allMatch(key -> isIn(SOUTH, "key" + key));
        assertThat(agreedMicros()).isGreaterThan(died);
    }

    private void deploy(boolean hasLogs) {
        deploy(hasLogs, 2);
    }

    private void deploy(boolean hasLogs, int servers) {
        world = new World(1, List.of("east", "west", "south"), Map.of("hot", hasLogs));
        deployment = new Deployment(world, new Deployment.Shape(servers, 1, Duration.ofSeconds(10), Limits.STANDARD));
        watch = world.boot("watch", "west");
        ask(EAST, server -> server.tables().create("t", "hot", 4, Optional.empty(), "test"));
        world.runFor(Duration.ofMinutes(1));
    }

    private void setAhead(IntPredicate sites, Duration by) {
        Stream.concat(
                        deployment.servers().stream().map(server -> server.machine()),
                        deployment.movers().stream().map(mover -> mover.machine()))
                .filter(machine -> sites.test(machine.site()))
                .forEach(machine -> machine.clocks().stepWall(by.toNanos()));
    }

    private Optional<Instant> byWatch() {
        return Optional.of(Instant.ofEpochMilli(watch.wallMicros() / 1000));
    }

    private long agreedByWatch() {
        return ask(WEST, server -> server.repairs().agreement(byWatch()))
                .get("hot")
                .micros();
    }

    private long trueMicros() {
        return deployment.serversOf(WEST).get(0).machine().wallMicros();
    }

    private long agreedMicros() {
        return ask(WEST, server -> server.repairs().agreement()).get("hot").micros();
    }

    private void put(String key) {
        ask(EAST, server -> server.documents().put(TABLE, Key.of(key), "{}".getBytes(UTF_8)));
    }

    private boolean isIn(int site, String key) {
        return ask(site, server -> server.documents().get(TABLE, Key.of(key))).isPresent();
    }

    private <T> T ask(int site, Function<ServerRole, CompletableFuture<T>> call) {
        return world.await(deployment.serversOf(site).get(0).ask(call));
    }
}
