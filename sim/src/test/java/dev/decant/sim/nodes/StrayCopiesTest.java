package dev.decant.sim.nodes;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.operations.tables.MoveRequest;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Version;
import dev.decant.store.call.Call;
import dev.decant.store.call.ReplicaCalls;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Lineage;
import dev.decant.store.format.Shard;
import dev.decant.store.replica.ReplicaSnapshot;
import dev.decant.store.transfer.TransferCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A retired site has created a table of the same name, and has opened it here, as a guest does. No catalog that is left knows that. */
class StrayCopiesTest {
    private static final Row ROW = Row.document(Key.of("k"), new Version(1, 1), new byte[] {'1'});

    private final StoreWorld store = new StoreWorld(1, "east", "west");
    private final Shard stray;

    /** Of a move that only the retired site knew of. Its id ranks above the collection's. */
    private final Shard mirror;

    StrayCopiesTest() {
        store.create("other", "hot", 1);
        store.await(store.move("other", "hot", 2), Step.PURGED);
        store.world().nodes().cutOff(1, true, true);
        mirror = Shard.of(moveOtherToCold("west").to(), 0);
        store.ask("west", role -> role.tables().create("t", "cold", 1, Optional.empty(), "test"));
        stray = Shard.of(
                store.ask("west", role -> role.tables().describe("t"))
                        .storages()
                        .get(0),
                0);
        ask(stray, TransferCalls.OPEN, new TransferCalls.Open(stray, "t"));
        store.ask(role -> role.sites().retire(List.of("west")));
        store.world().runFor(ofMinutes(1));
        store.ask(role -> role.tables().create("t", "hot", 1, Optional.empty(), "test"));
        store.world().runFor(ofMinutes(1));
    }

    @Test
    void oneWithoutRowsHoldsUpNoErasure() {
        assertThat(collect().erased()).isTrue();
    }

    @Test
    void oneWithRowsIsKeptForTheOperator() {
        ask(stray, ReplicaCalls.WRITE, new ReplicaCalls.Write(stray, List.of(ROW), true));

        expectKeptAndThenErased(stray);
    }

    @Test
    void rowsThatNameNoTableAreKeptForTheOperator() {
        expectKeptAndThenErased(nameless(mirror));
    }

    @Test
    void aReplicaThatWasAwayKeepsThemTooAndGivesThemToNoTable() {
        Shard shard = nameless(mirror);
        store.node("east-cold3").kill();
        MoveStatus first = collect();
        store.node("east-cold3").recover();

        expectKeptAndThenErased(shard);
        assertThat(statusOf(first).erased()).isTrue();
    }

    @Test
    void itIsToldToPurgeThemOnlyUntilItHas() {
        Shard shard = nameless(mirror);
        store.node("east-cold3").kill();
        collect();
        store.node("east-cold3").recover();
        store.world().runFor(ofMinutes(2));
        assertThat(drives()).noneMatch(it -> hasRows(it, shard));

        List<Event> later = new ArrayList<>();
        store.world().listen((machine, event, subject, detail) -> later.add(event));
        store.world().runFor(ofMinutes(2));

        assertThat(later).doesNotContain(Event.STRAGGLERS_PURGED);
    }

    @Test
    void thoseOfAnotherNameStayAndHoldUpNoErasure() {
        Shard shard = nameless(mirror);
        ask(shard, TransferCalls.OPEN, new TransferCalls.Open(shard, "other"));

        assertThat(collect().erased()).isTrue();
        assertThat(drives()).allMatch(it -> hasRows(it, shard) && it.keptFolders() == 0);
    }

    @Test
    void thoseOfAPausedMoveStayAndHoldUpNoErasure() {
        store.deployment().movers().forEach(it -> it.machine().crash());
        MoveStatus paused = moveOtherToCold("east");
        store.ask(role -> role.moves().pause("other", paused.id()));
        store.restartMovers();
        nameless(Shard.of(paused.to(), 0));

        assertThat(collect().erased()).isTrue();
        store.ask(role -> role.moves().resume("other", paused.id()));
        store.await(paused, Step.PURGED);
    }

    private MoveStatus moveOtherToCold(String site) {
        MoveRequest request = new MoveRequest(
                Optional.of("cold"), Optional.of(1), Order.Terms.retaining(Duration.ZERO), Optional.empty());
        return store.ask(site, role -> role.moves().start(TableRef.named("other"), request, "test"));
    }

    /** As the streams of 7a7b6a39 left a mirror. */
    private Shard nameless(Shard shard) {
        ask(
                shard,
                TransferCalls.LOAD,
                new TransferCalls.Load(
                        shard,
                        0,
                        new byte[0],
                        List.of(ROW),
                        Optional.empty(),
                        shard.range(),
                        Lineage.NONE,
                        Optional.empty(),
                        Optional.empty(),
                        Optional.empty()));
        store.world().runFor(ofSeconds(10));
        return shard;
    }

    private void expectKeptAndThenErased(Shard shard) {
        MoveStatus move = collect();

        assertThat(move.erasure()).isEqualTo(MoveStatus.Erasure.PENDING);
        assertThat(move.waitingFor().orElseThrow()).contains("aside/");
        assertThat(drives()).allMatch(it -> it.keptFolders() == 1);

        drives().forEach(Drive::removeKept);
        store.world().runFor(ofMinutes(1));

        assertThat(statusOf(move).erased()).isTrue();
        assertThat(drives()).noneMatch(it -> hasRows(it, shard));
        assertThat(drives().stream().flatMap(it -> it.folders().stream()))
                .allMatch(it -> ReplicaSnapshot.entriesOf(it.image(), shard).isEmpty());
        assertThat(store.get("east", "t", "k")).isEmpty();
    }

    private List<Drive> drives() {
        return Stream.of(1, 2, 3)
                .map(it -> store.node("east-cold" + it).drive())
                .toList();
    }

    private static boolean hasRows(Drive drive, Shard shard) {
        return drive.folders().stream()
                .anyMatch(it -> !it.image().rows(shard, shard.range()).isEmpty());
    }

    private <Q extends Record, A extends Record> void ask(Shard shard, Call<Q, A> call, Q request) {
        StoreClient client = store.world().nodes().clientIn(0);
        store.world().await(client.charters().get());
        store.world().await(client.quorums().askAll(shard.group(), "east", call, request));
    }

    private MoveStatus collect() {
        Order.Terms terms = new Order.Terms(Duration.ZERO, false, 0, "", Optional.of(ofSeconds(5)));
        MoveRequest request = new MoveRequest(Optional.of("hot"), Optional.of(2), terms, Optional.empty());
        MoveStatus move = store.ask(role -> role.moves().start(TableRef.named("t"), request, "test"));
        store.world().runFor(ofMinutes(1));
        return statusOf(move);
    }

    private MoveStatus statusOf(MoveStatus move) {
        return store.ask(role -> role.moves().status("t", move.id()));
    }
}
