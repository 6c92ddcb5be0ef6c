package dev.decant.sim;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.mover.agreement.RepairRequests.State;
import dev.decant.mover.config.Limits;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.row.Storage;
import dev.decant.sim.nodes.SimulatedStore;
import dev.decant.sim.nodes.StoreWorld;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What an operator who asks for a repair can count on. */
class RequestedRepairTest {
    private static final int WEST = 1;
    private static final Duration PATIENCE = ofMinutes(6);

    private record Impatient(Duration repairPatience) implements Limits {}

    /** Over a link that lags by two seconds, a stream brings about one large row a second. */
    private record Thin(int pageBytes, int streamPages) implements StoreLimits {}

    private final StoreWorld store =
            new StoreWorld(1, SimulatedStore.Shape.of(1, new Thin(20_000, 3)), new Impatient(PATIENCE), "east", "west");
    private final World world = store.world();

    @BeforeEach
    void createATable() {
        store.create("t", "hot", 4);
        world.backend().setLag("hot", WEST, ofHours(1).toNanos());
        store.put("east", "t", "key", "1");
    }

    @ParameterizedTest(name = "it names the table: {0}, and a later one of that name is purged: {1}")
    @CsvSource({"false,false", "true,false", "false,true"})
    void itWaitsForATableThatIsDeletedAndRetained(boolean isNamed, boolean isNameUsedAgain) {
        Storage storage =
                store.ask(role -> role.tables().describe("t")).primary().orElseThrow();
        delete(ofMinutes(20));
        if (isNameUsedAgain) {
            store.create("t", "cold", 1);
            delete(Duration.ZERO);
        }
        String repair = start(Optional.of(List.of("t")).filter(it -> isNamed));
        world.runFor(ofMinutes(1));
        assertThat(stateOf(repair)).isEqualTo(State.RUNNING);

        world.backend().heal();
        assertThat(outcomeOf(repair)).isEqualTo(State.DONE);
        assertThat(world.backend().visible(WEST, storage)).hasSize(1);
    }

    @Test
    void itMayNotNameATableThatIsNoLongerRetained() {
        delete(Duration.ZERO);

        assertThatThrownBy(() -> start(Optional.of(List.of("t")))).hasMessageContaining("no table");
    }

    @Test
    void aHundredShareTheirWork() {
        world.backend().heal();
        List<String> readings = new ArrayList<>();
        store.deployment().listen((machine, event, subject, detail) -> {
            if (event == Event.TABLE_REPAIRED) {
                readings.add(detail);
            }
        });
        List<String> repairs =
                Stream.generate(() -> start(Optional.empty())).limit(100).toList();

        assertThat(repairs).allMatch(id -> outcomeOf(id) == State.DONE);
        assertThat(readings).hasSizeBetween(1, 3);
    }

    @Test
    void noneRestsOnABarrierFromBeforeItWasAskedFor() {
        world.backend().heal();
        store.create("u", "cold", 1);
        world.backend().setLag("cold", WEST, ofHours(1).toNanos());
        String early = start(Optional.empty());
        world.runFor(ofSeconds(30));
        world.backend().setLag("hot", WEST, ofHours(1).toNanos());
        store.put("east", "t", "late", "2");
        String late = start(Optional.empty());
        world.backend().setLag("cold", WEST, 0);

        assertThat(outcomeOf(early)).isEqualTo(State.DONE);
        store.restartMovers();
        world.runFor(ofSeconds(30));
        assertThat(stateOf(late)).isEqualTo(State.RUNNING);
        world.backend().heal();
        assertThat(outcomeOf(late)).isEqualTo(State.DONE);
        assertThat(store.get("west", "t", "late")).isPresent();
    }

    @Test
    @Tag("slow")
    void itOutlastsShortCutsWhileABacklogShrinks() {
        world.backend().cutOff(WEST, true, true);
        IntStream.range(0, 1000).forEach(key -> store.put("east", "t", "k" + key, key + "x".repeat(20_000)));
        world.backend().heal();
        world.backend().setLag("hot", WEST, ofSeconds(2).toNanos());
        String repair = start(Optional.empty());
        for (int cuts = 0; cuts < 2; cuts++) {
            world.runFor(PATIENCE.multipliedBy(2).dividedBy(3));
            world.backend().cutOff(WEST, true, true);
            world.runFor(ofSeconds(30));
            world.backend().cutOff(WEST, false, false);
        }

        assertThat(stateOf(repair)).isEqualTo(State.RUNNING);
        assertThat(store.ask(role -> role.repairs().hasBacklog()).booleanValue())
                .isTrue();
        assertThat(outcomeOf(repair)).isEqualTo(State.DONE);
        world.runFor(ofMinutes(1));
        assertThat(store.ask(role -> role.repairs().hasBacklog()).booleanValue())
                .isFalse();
    }

    /** No try of a barrier waits as long as the other site is behind. */
    @Test
    @Tag("slow")
    void itEndsThoughABacklogNeverDoes() {
        StoreWorld busy = StoreWorld.small(Limits.STANDARD, "east", "west");
        busy.create("t", "hot", 1);
        busy.world().backend().setLag("hot", WEST, ofMinutes(12).toNanos());
        busy.put("east", "t", "early", "1");
        String repair = busy.ask(role -> role.repairs().start(Optional.empty()));
        State state = State.RUNNING;
        for (int minutes = 0; minutes < 60 && state == State.RUNNING; minutes++) {
            busy.put("east", "t", "busy", "minute " + minutes);
            busy.world().runFor(ofMinutes(1));
            state = busy.ask(role -> role.repairs().status(repair, ""));
        }
        assertThat(state).isEqualTo(State.DONE);
        assertThat(busy.get("west", "t", "early")).contains("1");
    }

    @Test
    @Tag("slow")
    void itFailsIfItGetsNowhere() {
        world.backend().heal();
        world.nodes()
                .network()
                .intercept(request -> request.caller().toString().equals("west-hot1")
                        && request.address().startsWith("east"));
        world.runFor(ofSeconds(15));
        store.put("east", "t", "late", "2");

        assertThat(outcomeOf(start(Optional.empty()))).isEqualTo(State.FAILED);
    }

    private void delete(Duration retain) {
        store.ask(role -> role.tables()
                .delete(TableRef.named("t"), retain, Optional.empty(), "test")
                .thenApply(done -> true));
        world.runFor(ofSeconds(20));
    }

    private String start(Optional<List<String>> tables) {
        return store.ask(role -> role.repairs().start(tables));
    }

    private State outcomeOf(String repair) {
        for (int looks = 0; looks < 360 && stateOf(repair) == State.RUNNING; looks++) {
            world.runFor(ofSeconds(10));
        }
        return stateOf(repair);
    }

    private State stateOf(String repair) {
        return store.ask(role -> role.repairs().status(repair, ""));
    }
}
