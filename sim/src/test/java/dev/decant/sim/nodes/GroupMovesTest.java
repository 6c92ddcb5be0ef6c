package dev.decant.sim.nodes;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.agreement.RepairWatermark;
import dev.decant.operations.tables.MoveRequest;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.BackgroundPolicy;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Version;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Call;
import dev.decant.store.format.Group;
import dev.decant.store.port.Network;
import dev.decant.store.replica.LocalReplica;
import dev.decant.store.transfer.TransferCalls;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What moves cost, in calls and rows, and how far the sites are said to agree. */
class GroupMovesTest {
    private final StoreWorld store = new StoreWorld(1, "east", "west");
    private final List<SimulatedNetwork.Exchange> calls = new ArrayList<>();

    @Test
    void manySmallMovesShareTheirQuestionsToOtherSites() {
        List<String> tables = IntStream.range(0, 100).mapToObj(it -> "t" + it).toList();
        store.ask(role ->
                Async.map(tables, table -> role.tables().create(table, "hot", 1, Optional.empty(), "operator")));
        store.world().runFor(ofSeconds(20));
        MoveRequest request = new MoveRequest(
                Optional.of("cold"), Optional.of(1), Order.Terms.retaining(Duration.ZERO), Optional.empty());
        watch();

        store.ask(role -> Async.map(tables, table -> role.moves().start(TableRef.named(table), request, "operator")))
                .forEach(move -> store.await(move, Step.PURGED));

        // Alone, each would ask three replicas for its baseline, for the destination's answer, and for its barrier.
        assertThat(calls.stream()
                        .filter(it -> it.caller().toString().equals("east-m1")
                                && it.address().matches("west-(hot|cold).*"))
                        .count())
                .isBetween(1L, 9L * tables.size() / 5);
    }

    @Test
    void aMoveBeginsWithoutWaitingOutASilentNode() {
        store.create("t", "hot", 1);
        store.node("east-cold2").machine().pause(ofMinutes(1).toNanos());

        MoveStatus move = store.move("t", "cold", 1);
        store.world().runFor(ofSeconds(2));

        assertThat(store.ask(role -> role.moves().status("t", move.id())).step())
                .isNotEqualTo(Step.QUEUED);
    }

    @Test
    void manyCreationsShareTheirCallsToTheCatalog() {
        List<String> tables = IntStream.range(0, 500).mapToObj(it -> "t" + it).toList();
        watch();

        store.ask(role ->
                Async.map(tables, table -> role.tables().create(table, "hot", 1, Optional.empty(), "operator")));
        store.world().runFor(ofSeconds(20));

        // Alone, each takes over a hundred, which queue in front of the leases' calls.
        assertThat(calls.stream()
                        .filter(it -> it.address().contains("catalog")
                                && it.call().kind().lane() == Network.Lane.CLIENT)
                        .count())
                .isBetween(1L, 20L * tables.size());
    }

    @Test
    void manyTablesThatWaitForASiteDoNotFloodTheCatalog() {
        int[] sentAgain = {0};
        store.world()
                .listen((machine, event, subject, detail) -> sentAgain[0] += event == Event.FACTS_SENT_AGAIN ? 1 : 0);
        List<String> tables = IntStream.range(0, 500).mapToObj(it -> "t" + it).toList();
        store.world().backend().cutOff(1, true, true);

        store.ask(role ->
                Async.map(tables, table -> role.tables().create(table, "hot", 1, Optional.empty(), "operator")));
        store.world().runFor(ofMinutes(4));

        assertThat(sentAgain[0]).isBetween(tables.size(), 3 * tables.size());
    }

    @Test
    void aQuietTableIsNeitherLoggedNorCarried() {
        store.create("t", "hot", 2);
        IntStream.range(0, 100).forEach(it -> store.put("east", "t", "k" + it, "" + it));
        store.world().runFor(ofSeconds(5));
        watch();

        store.await(store.move("t", "cold", 4), Step.PURGED);

        List<TransferCalls.Load> loads = sent(TransferCalls.LOAD);
        assertThat(loads.stream().flatMap(it -> TransferCalls.Packed.unpack(it.unlogged()).stream()))
                .hasSize(100 * 6);
        assertThat(loads.stream().flatMap(it -> it.logged().stream())).isEmpty();
        assertThat(List.of(sent(TransferCalls.MEND), sent(TransferCalls.KEEP), sent(TransferCalls.HEADS)))
                .allMatch(List::isEmpty);
    }

    @Test
    void aRollbackCarriesEachChangedKeyOnceAndInFewCalls() {
        store.create("t", "hot", 16);
        MoveRequest request = new MoveRequest(
                Optional.of("cold"), Optional.of(64), Order.Terms.retaining(Duration.ofDays(1)), Optional.empty());
        MoveStatus move = store.ask(role -> role.moves().start(TableRef.named("t"), request, "operator"));
        store.await(move, Step.PROMOTED);
        store.world().runFor(ofSeconds(5));
        IntStream.range(0, 1000).forEach(it -> store.put("east", "t", "k" + it % 500, "" + it));
        store.world().runFor(ofSeconds(5));

        watch();
        store.await(store.ask(role -> role.moves().cancel("t", move.id(), false, "operator")), Step.PROMOTED);
        // Each of six replicas is written to, from each of three groups to each of three at most.
        assertThat(sent(TransferCalls.KEEP)).hasSizeBetween(1, 6 * 9);
        assertThat(sent(TransferCalls.KEEP).stream().flatMap(it -> it.rows().stream()))
                .hasSize(6 * 500);
    }

    @Test
    void aRangeIsVerifiedByAnotherReplicaThanLoadedIt() {
        store.create("t", "hot", 1);
        watch();

        store.await(store.move("t", "cold", 1), Step.MIRRORING);

        assertThat(senders(TransferCalls.LOAD)).hasSize(2).doesNotContainAnyElementsOf(senders(TransferCalls.VERIFY));
    }

    @Test
    void aMoveSaysThatItsDestinationIsFullAndGoesOnOnceThereIsRoom() {
        store.create("t", "hot", 1);
        store.put("east", "t", "k", "1");
        List<SimulatedNode> full = store.world().nodes().nodesOf("cold", 1);
        full.forEach(node -> node.drive().setFull(true));

        MoveStatus move = store.move("t", "cold", 1);
        store.world().runFor(ofSeconds(20));

        assertThat(store.ask(role -> role.moves().status("t", move.id()))
                        .waitingFor()
                        .orElseThrow())
                .contains("west-cold", "no room");
        full.forEach(node -> node.drive().setFull(false));
        store.await(move, Step.PURGED);
        store.end();
    }

    /** Or the group would be left with two replicas of the copy that stays. */
    @Test
    void aCopyWaitsForANearlyFullReplicaThoughAQuorumHasRoom() {
        store.create("t", "hot", 1);
        store.put("east", "t", "k", "1");
        SimulatedNode full = store.world().nodes().nodesOf("cold", 1).get(0);
        full.drive().setCrowded(true);

        MoveStatus move = store.move("t", "cold", 1);
        store.world().runFor(ofSeconds(60));

        assertThat(store.ask(role -> role.moves().status("t", move.id()))
                        .waitingFor()
                        .orElse(""))
                .contains(full.self().name(), "no room");
        full.drive().setCrowded(false);
        store.await(move, Step.PURGED);
        store.end();
    }

    @Test
    void anUrgentCopyDoesNotWaitBehindAPacedLoadOfItsShard() {
        store.create("t", "hot", 1);
        store.put("east", "t", "k", "1");
        store.world().runFor(ofSeconds(5));
        List<SimulatedNode> nodes = store.world().nodes().nodesOf("cold", 0);
        nodes.get(2)
                .workers()
                .follow(new BackgroundPolicy(0, 0, 1, ofMinutes(60).toMillis()));
        store.await(store.move("t", "cold", 1), Step.PROMOTED);

        nodes.get(0).die();
        store.world().runFor(ofSeconds(20));

        assertThat(store.get("east", "t", "k")).contains("1");
    }

    @Test
    void aRowWithABadChecksumIsNotCopiedAndItsMoveSaysWhatToDo() {
        store.create("t", "hot", 1);
        Row good = Row.document(Key.of("damaged"), new Version(1, 1), new byte[10]);
        byte[] cell = good.cell().clone();
        cell[cell.length - 1]++;
        Row bad = new Row(good.key(), good.micros(), cell);
        store.world().runFor(ofSeconds(10));
        for (SimulatedNode node : store.world().nodes().nodesOf("hot", 0)) {
            for (LocalReplica replica : node.node().replicas()) {
                replica.shards().stream()
                        .filter(it -> !Group.isCatalog(it.shard().group()))
                        .forEach(it -> replica.load(
                                List.of(new LocalReplica.Piece(it.shard(), List.of(bad))), Optional.empty()));
            }
        }
        store.world().runFor(ofSeconds(1));

        MoveStatus move = store.move("t", "cold", 1);
        store.world().runFor(ofSeconds(60));

        assertThat(store.ask(role -> role.moves().status("t", move.id()))
                        .waitingFor()
                        .orElse(""))
                .contains("bad checksum", "damaged");
        store.put("east", "t", "damaged", "1");
        store.await(move, Step.PURGED);
        assertThat(store.get("east", "t", "damaged")).contains("1");
    }

    @Test
    void theAgeOfTheAgreementGrowsInACutWhateverTheClocksShow() {
        store.world().runFor(ofSeconds(30));
        assertThat(agreement().age().orElseThrow()).isLessThan(ofSeconds(15));

        store.world().backend().cutOff(1, true, true);
        store.world().nodes().setClocksAhead(-Duration.ofDays(1).toNanos() / 1000);
        store.world().runFor(ofMinutes(2));

        RepairWatermark inTheCut = agreement();
        assertThat(inTheCut.age().orElseThrow()).isBetween(ofSeconds(115), ofSeconds(140));
        assertThat(inTheCut.upTo().orElseThrow())
                .isBetween(Instant.ofEpochSecond(1000 - 140), Instant.ofEpochSecond(1000 - 115));
        assertThat(inTheCut.waitingFor().orElseThrow()).contains("in west");

        store.world().backend().heal();
        store.world().runFor(ofSeconds(30));
        assertThat(agreement().age().orElseThrow()).isLessThan(ofSeconds(15));
    }

    private RepairWatermark agreement() {
        return store.ask(role -> role.repairs().agreementOf("west", Optional.of(Instant.ofEpochSecond(1000))));
    }

    private void watch() {
        store.world().nodes().network().intercept(call -> !calls.add(call));
    }

    private <Q extends Record> List<Q> sent(Call<Q, ?> kind) {
        return calls.stream()
                .map(SimulatedNetwork.Exchange::call)
                .filter(it -> it.kind().equals(kind))
                .map(it -> kind.request().cast(it.body()))
                .toList();
    }

    private List<String> senders(Call<?, ?> kind) {
        return calls.stream()
                .filter(it -> it.call().kind().equals(kind))
                .map(it -> it.caller().toString())
                .distinct()
                .toList();
    }
}
