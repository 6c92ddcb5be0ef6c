package dev.decant.sim.nodes;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.mover.config.Limits;
import dev.decant.operations.feeds.Feed;
import dev.decant.operations.feeds.FeedPage;
import dev.decant.operations.feeds.FeedQuery;
import dev.decant.operations.tables.MoveRequest;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.Unavailable;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The first three nodes of a ring fill up, and nobody asks the other three to help. */
class FullNodesTest {
    private static final long TB = 1L << 40;
    private static final int KEYS = 24;

    private final StoreWorld store = new StoreWorld(
            1,
            new SimulatedStore.Shape(Map.of("catalog", 3, "hot", 6, "cold", 3), ofSeconds(10), StoreLimits.STANDARD),
            Limits.STANDARD,
            "east",
            "west");
    private final SimulatedNode first = store.node("east-hot1");
    private final List<SimulatedNode> two = List.of(first, store.node("east-hot2"));

    @Test
    void aNodeIsRelievedBeforeItRefusesAWrite() {
        fill("hot");
        first.drive().resize(TB, TB / 11);

        for (int round = 0; round < 40; round++) {
            putAll("east", "round " + round);
            store.world().runFor(ofSeconds(1));
        }

        assertThat(first.node().report().replicas()).isEmpty();
        assertThat(first.node().report().replaced()).isEmpty();
        store.end();
    }

    @Test
    void itKeepsItsVoteIfNoOtherDiskWouldStayUnderEightyFivePercent() {
        fill("hot");
        store.world().nodes().nodesOf("hot", 0).forEach(it -> it.drive().resize(TB, TB / 7));
        first.drive().resize(TB, TB / 11);

        waitAMinute();
        store.node("east-hot2").kill();

        assertThat(first.node().report().replicas()).hasSize(2).allMatch(it -> it.votes());
        putAll("east", "2");
    }

    @Test
    void aNodesDeathFailsNoReadBesideOneThatWasTooFullForAFill() {
        fill("cold");
        first.kill();
        store.await(store.move("t", "hot", 8), Step.PURGED);
        first.drive().leaveOnlyTheReserve();
        first.restart();

        waitAMinute();
        store.node("east-hot2").kill();

        readAll("1");
        store.end();
    }

    @Test
    void twoThatRebootWhileBehindServeAgain() {
        fill("hot");
        two.forEach(SimulatedNode::cutPower);
        putAll("west", "2");
        two.forEach(it -> it.drive().leaveOnlyTheReserve());
        two.forEach(SimulatedNode::restart);

        waitAMinute();

        readAll("2");
        store.end();
    }

    @Test
    void twoThatAreDamagedAndHaveNoRoomForACopyServeAgain() {
        fill("hot");
        for (SimulatedNode node : two) {
            node.kill();
            node.drive().folders().forEach(folder -> folder.rot(true));
            node.drive().leaveOnlyTheReserve();
            node.restart();
        }
        store.world().nodes().network().intercept(call -> {
            boolean hasNoRoom = call.call().kind().name().equals("clone")
                    && two.stream().anyMatch(it -> it.machine().equals(call.caller()));
            if (hasNoRoom) {
                call.fail("the disk has no room for it");
            }
            return hasNoRoom;
        });

        store.world().runFor(ofMinutes(3));

        readAll("1");
        putAll("east", "2");
        store.end();
    }

    @Test
    void aFeedGoesOnPastAWriteThatAFullPrimaryRefused() {
        fill("hot");
        Feed feed = store.ask(role -> role.feeds().create("f", "t"));
        refuseWritesAmidAMove();

        waitAMinute();

        FeedQuery query = new FeedQuery("reader", "", 0, 1, 1000, Duration.ZERO);
        Set<String> keys = new HashSet<>();
        for (int call = 0; call < 6; call++) {
            FeedPage page = store.ask(role -> role.feeds().read(feed, query, () -> true));
            page.changes().forEach(it -> keys.add(it.row().key().text()));
            store.ask(role -> role.feeds().acknowledge(feed, page.ack()));
        }
        assertThat(keys).hasSize(KEYS);
    }

    @Test
    void aTableThatIsPromotedInACutIsReadAgainBeforeTheHealing() {
        fill("hot");
        MoveStatus move = refuseWritesAmidAMove();
        store.world().nodes().setCut(0, 1, true);
        store.world().nodes().setCut(1, 0, true);
        store.ask(role -> role.moves().promote(move.table(), move.id()));

        waitAMinute();

        readAll("2");
    }

    private MoveStatus refuseWritesAmidAMove() {
        MoveRequest held = new MoveRequest(
                Optional.of("cold"), Optional.empty(), new Order.Terms(Duration.ZERO, true, 0, ""), Optional.empty());
        MoveStatus move = store.ask(role -> role.moves().start(TableRef.named("t"), held, "test"));
        store.await(move, Step.CONSISTENT);
        two.forEach(it -> it.drive().leaveOnlyTheReserve());
        assertThatThrownBy(() -> putAll("east", "2")).hasRootCauseInstanceOf(Unavailable.class);
        return move;
    }

    /** With a shard in every group. */
    private void fill(String placement) {
        store.create("t", placement, 8);
        putAll("east", "1");
    }

    /** It tries every key, and then fails if any has. */
    private void putAll(String site, String document) {
        RuntimeException failure = null;
        for (int key = 0; key < KEYS; key++) {
            try {
                store.put(site, "t", "k" + key, document + "/" + key);
            } catch (RuntimeException refused) {
                failure = refused;
            }
        }
        if (failure != null) {
            throw failure;
        }
    }

    private void readAll(String document) {
        IntStream.range(0, KEYS)
                .forEach(key -> assertThat(store.get("east", "t", "k" + key)).contains(document + "/" + key));
    }

    private void waitAMinute() {
        store.world().runFor(ofMinutes(1));
    }
}
