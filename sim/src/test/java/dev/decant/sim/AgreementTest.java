package dev.decant.sim;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.agreement.RepairRequests.State;
import dev.decant.mover.agreement.RepairWatermark;
import dev.decant.mover.config.Limits;
import dev.decant.sim.machine.Machine;
import dev.decant.sim.nodes.SimulatedNode;
import dev.decant.sim.nodes.StoreWorld;
import dev.decant.sim.store.Call;
import dev.decant.sim.store.CallOutcome;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is said of how far three sites agree, whatever their clocks show. */
class AgreementTest {
    private static final int EAST = 0;
    private static final int WEST = 1;
    private static final int SOUTH = 2;
    private static final Duration AHEAD = ofMinutes(10);

    private final StoreWorld store = StoreWorld.small(Limits.STANDARD, "east", "west", "south");
    private final World world = store.world();
    private final Machine watch = world.boot("watch", "west");

    @BeforeEach
    void createATable() {
        store.create("t", "hot", 4);
        world.runFor(ofSeconds(30));
    }

    @ParameterizedTest
    @ValueSource(strings = {".*-m1", "east-.*", "west-.*", "(?!west-s1).*", ".*"})
    void clocksThatAreAheadClaimNoWriteThatIsStillToCome(String ahead) {
        step(ahead, AHEAD);
        world.runFor(ofSeconds(40));
        assertRecent();

        assertUnclaimed(strandAWrite());
    }

    /** Without the asker's clock, the time is that of the site that answers. */
    @ParameterizedTest
    @ValueSource(strings = {".*-m1", "east-.*", "west-s1", "(?!west-).*"})
    void norDoTheyByTheClocksOfASiteThatIsRight(String ahead) {
        step(ahead, AHEAD);
        world.runFor(ofSeconds(40));
        long written = strandAWrite();
        world.runFor(ofSeconds(40));

        assertThat(store.ask("west", role -> role.repairs().agreementOf("east", Optional.empty()))
                        .micros())
                .isBetween(written - 20_000_000, written);
    }

    @ParameterizedTest(name = "meanwhile these are down: {0}")
    @ValueSource(strings = {"none", ".*-m1", ".*-[sm].", "west-catalog1", "west-(?!hot).*", "(?!.*hot).*"})
    void clocksThatAreSetRightInACutLeaveNoSuchClaim(String down) {
        step(".*", AHEAD);
        world.runFor(ofSeconds(40));
        long written = strandAWrite();
        members(down).forEach(it -> it.machine().crash());
        nodes(down).forEach(SimulatedNode::cutPower);
        step(".*", AHEAD.negated());
        world.runFor(AHEAD.plusMinutes(1).dividedBy(down.equals("(?!.*hot).*") ? 1 : 20));
        members(down).forEach(SimulatedProcess::restart);
        nodes(down).forEach(SimulatedNode::restart);
        // A site with one node of the catalog needs the others to start it.
        world.backend().setLag("hot", WEST, ofHours(1).toNanos());
        world.backend().cutOff(EAST, false, false);
        world.runFor(ofSeconds(30));
        assertUnclaimed(written);

        world.backend().heal();
        world.runFor(ofMinutes(1));
        assertRecent();
    }

    @Test
    void norDoClocksThatAreSlewedRight() {
        step(".*", ofMinutes(1));
        world.runFor(ofSeconds(40));
        long written = strandAWrite();
        for (int left = 60; left > 0; left--) {
            step(".*", ofSeconds(-1));
            world.runFor(ofSeconds(3));
        }

        assertUnclaimed(written);
    }

    @Test
    void anEchoThatWasHeldUpClaimsNoMoreThanItDid() {
        step(".*", AHEAD);
        world.backend()
                .setFaultInjector(call -> Optional.of(CallOutcome.PARKED)
                        .filter(it -> call.verb() == Call.Verb.WRITE
                                && call.target().toString().matches("echoes|beacons")));
        world.runFor(ofSeconds(30));
        world.backend().setFaultInjector(call -> Optional.empty());
        world.backend().setLag("hot", WEST, ofHours(1).toNanos());
        long written = watch.wallMicros();
        store.put("east", "t", "key", "1");
        step(".*", AHEAD.negated());
        world.runFor(ofSeconds(30));
        world.backend().releaseParked();

        assertUnclaimed(written);
    }

    @ParameterizedTest
    @ValueSource(strings = {"east-s1", "east-s.", "south-s."})
    void deadServersDoNotHoldItBack(String dead) {
        members(dead).forEach(it -> it.machine().crash());
        world.runFor(ofMinutes(1));

        assertRecent();
    }

    /** Nobody else sees that site's old copies carried from. */
    @Test
    void aSiteWithoutMoversHoldsItBackAndIsNamed() {
        members("south-m1").forEach(it -> it.machine().crash());
        long died = watch.wallMicros();
        world.runFor(ofMinutes(1));

        assertThat(ofEast().micros()).isBetween(died - 20_000_000, died);
        assertThat(ofEast().waitingFor()).contains("news from a mover of south");
    }

    @ParameterizedTest(name = "its catalog is dead too: {0}")
    @ValueSource(booleans = {false, true})
    void aDeadSiteHoldsItBackAndDoesNotKeepTheOthersApart(boolean isCatalogDead) {
        nodes(isCatalogDead ? "south-.*" : "south-hot1").forEach(SimulatedNode::kill);
        long written = strandAWrite();
        store.restartMovers();
        world.runFor(ofSeconds(30));
        world.backend().cutOff(EAST, false, false);
        String repair = store.ask("west", role -> role.repairs().start(Optional.of(List.of("t"))));
        world.runFor(ofSeconds(20));

        assertThat(store.get("west", "t", "key")).isPresent();
        assertThat(ofEast().micros()).isLessThanOrEqualTo(written);
        assertThat(stateOf(repair)).isEqualTo(State.RUNNING);

        world.backend().heal();
        world.runFor(ofMinutes(1));
        assertThat(stateOf(repair)).isEqualTo(State.DONE);
        assertThat(store.get("south", "t", "key")).isPresent();
        assertRecent();
    }

    @Test
    void itPassesARetiredSitesLastWritesOnlyOnceTheyAreSpread() {
        world.backend().setCut(SOUTH, WEST, true);
        world.backend().setLag("hot", WEST, ofHours(1).toNanos());
        long written = watch.wallMicros();
        store.put("south", "t", "key", "1");
        world.runFor(ofSeconds(5));
        world.backend().cutOff(SOUTH, true, true);
        store.ask("east", role -> role.sites().retire(List.of("south")));
        world.runFor(ofMinutes(1));
        assertThat(store.get("east", "t", "key")).isPresent();
        assertUnclaimed(written);

        world.backend().setLag("hot", WEST, 0);
        for (int second = 0; second < 180 && ofEast().micros() < written; second++) {
            world.runFor(ofSeconds(1));
        }
        assertThat(ofEast().micros()).isGreaterThan(written);
        assertThat(store.get("west", "t", "key")).isPresent();
    }

    private long strandAWrite() {
        world.backend().cutOff(EAST, true, true);
        long written = watch.wallMicros();
        store.put("east", "t", "key", "1");
        return written;
    }

    private void assertUnclaimed(long written) {
        for (int look = 0; look < 30; look++) {
            assertThat(store.get("west", "t", "key")).isEmpty();
            assertThat(ofEast().micros()).as("at look %d", look).isLessThanOrEqualTo(written);
            world.runFor(ofMillis(1700));
        }
    }

    private void assertRecent() {
        assertThat(ofEast().micros()).isBetween(watch.wallMicros() - 30_000_000, watch.wallMicros());
    }

    /** By a clock that is right. */
    private RepairWatermark ofEast() {
        Optional<Instant> now = Optional.of(Instant.ofEpochMilli(watch.wallMicros() / 1000));
        return store.ask("west", role -> role.repairs().agreementOf("east", now));
    }

    private State stateOf(String repair) {
        return store.ask("west", role -> role.repairs().status(repair, ""));
    }

    private void step(String names, Duration by) {
        members(names).forEach(it -> it.machine().clocks().stepWall(by.toNanos()));
        nodes(names).forEach(it -> it.skew(by.toNanos()));
    }

    private Stream<SimulatedProcess<?>> members(String names) {
        return store.deployment().members().stream().filter(it -> it.toString().matches(names));
    }

    private Stream<SimulatedNode> nodes(String names) {
        return world.nodes().nodes().stream().filter(it -> it.toString().matches(names));
    }
}
