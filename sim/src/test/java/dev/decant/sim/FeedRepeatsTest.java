package dev.decant.sim;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.operations.feeds.Feed;
import dev.decant.operations.feeds.FeedPage;
import dev.decant.operations.feeds.FeedQuery;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.rounds.Change;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.support.Async;
import dev.decant.sim.nodes.SimulatedNetwork;
import dev.decant.sim.nodes.SimulatedNode;
import dev.decant.sim.nodes.SimulatedStore;
import dev.decant.sim.nodes.StoreWorld;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Both copies of a moving table log a write, and a feed reports it once. */
class FeedRepeatsTest extends FeedSite {
    private static final int SEGMENTS = 8;
    private static final Order.Terms HELD = new Order.Terms(ofDays(1), true, 0, "");

    private final List<Row> given = new ArrayList<>();
    private final Set<String> written = new TreeSet<>();

    FeedRepeatsTest() {
        super(StoreWorld.founded(1, SimulatedStore.Shape.of(3, StoreLimits.STANDARD), "east"));
    }

    @Test
    void segmentsThatKeepUpGetEachWriteOfAMoveAndItsRollbackOnce() {
        Feed feed = feedOf("hot");
        traffic(feed, 10);
        String move = move("hot", "cold", HELD).id();
        traffic(feed, 30);
        world.await(server.ask(role -> role.moves().promote("hot", move)));
        traffic(feed, 30);
        world.runFor(ofMinutes(5));
        world.await(server.ask(role -> role.moves().cancel("hot", move, true, "test")));
        traffic(feed, 30);
        IntStream.range(0, 5).forEach(round -> readAllSegments(feed));

        assertThat(keysGiven()).isEqualTo(written);
        assertThat(given.stream().map(Row::head)).doesNotHaveDuplicates();
    }

    @Test
    void aSegmentWaitsForTheOthersAckAndSaysSoButNotForEver() {
        Feed feed = feedOf("hot");
        move("hot", "cold", HELD);
        world.runFor(ofMinutes(1));
        put("hot", "k", 1);

        List<FeedPage> early = world.await(pagesOf(feed));
        world.runFor(ofMinutes(3));
        List<FeedPage> late = world.await(pagesOf(feed));

        assertThat(early).filteredOn(it -> !it.changes().isEmpty()).hasSize(1);
        assertThat(early).filteredOn(it -> !it.isCaughtUp()).hasSize(2);
        assertThat(late).filteredOn(it -> !it.changes().isEmpty()).hasSize(2);
    }

    @Test
    void itAlsoWaitsForATwinThatHasYetToReachTheReplicaWhichItAsks() {
        Feed feed = feedOf("hot");
        move("hot", "cold", HELD);
        world.runFor(ofMinutes(1));
        for (SimulatedNode slow : world.nodes().nodesOf("hot", 0)) {
            List<SimulatedNetwork.Exchange> late = new ArrayList<>();
            world.nodes()
                    .network()
                    .intercept(exchange -> late.isEmpty()
                            && exchange.address().equals(slow.self().address())
                            && exchange.call().names().anyMatch("write"::equals)
                            && late.add(exchange));
            write("k" + written.size());
            List<FeedPage> first = world.await(pagesOf(feed));
            late.forEach(SimulatedNetwork.Exchange::serve);
            take(feed, first);
            world.runFor(ofMillis(500));
            readAllSegments(feed);
        }

        assertThat(keysGiven()).isEqualTo(written);
        assertThat(given).hasSameSizeAs(written);
    }

    /** The feed has passed all of the target's log, which has no entry for what the fill brought. */
    @Test
    void aRowThatAFillHasCopiedIsNoTwin() {
        Feed feed = feedOf("hot");
        put("hot", "k", 1);
        move("hot", "cold", Order.Terms.retaining(ofDays(1)));
        world.runFor(ofMinutes(1));

        assertThat(consume(feed, 5)).containsExactly("k");
    }

    @Test
    void anEntryThatHasWaitedIsNotPassedByItsSegmentsAcks() {
        Feed feed = feedOf("hot");
        move("hot", "cold", HELD);
        world.runFor(ofMinutes(1));
        put("hot", "k", 1);
        List<FeedPage> pages = world.await(pagesOf(feed));
        pages.stream().filter(it -> it.changes().isEmpty()).forEach(it -> acknowledge(feed, it));
        int waiting = IntStream.range(0, SEGMENTS)
                .filter(it ->
                        pages.get(it).changes().isEmpty() && !pages.get(it).isCaughtUp())
                .findFirst()
                .orElseThrow();
        world.runFor(ofMinutes(3));

        assertThat(world.await(pageOf(feed, waiting)).changes()).hasSize(1);
    }

    /** A simulated disk fails the run if one step loads more than two pages. */
    @Test
    void theTwinsOfTheLargestRowsAreSoughtAPageAtATime() {
        Feed feed = feedOf("hot");
        move("hot", "cold", HELD);
        world.runFor(ofMinutes(1));
        IntStream.range(0, 12).forEach(it -> put("hot", "k" + it, Change.DOCUMENT_BYTES - 8));

        assertThat(new TreeSet<>(consume(feed, 40))).hasSize(12);
    }

    /** Each round writes new keys and one busy key, which always has a later entry than the one in question. */
    private void traffic(Feed feed, int rounds) {
        for (int round = 0; round < rounds; round++) {
            write("k" + written.size());
            write("busy");
            List<FeedPage> pages = world.await(pagesOf(feed));
            write("busy");
            take(feed, pages);
            world.runFor(ofMillis(200));
        }
    }

    private void write(String key) {
        put("hot", key, 1);
        written.add(key);
    }

    private void readAllSegments(Feed feed) {
        take(feed, world.await(pagesOf(feed)));
    }

    private void take(Feed feed, List<FeedPage> pages) {
        for (FeedPage page : pages) {
            page.changes().forEach(it -> given.add(it.row()));
            acknowledge(feed, page);
        }
    }

    private void acknowledge(Feed feed, FeedPage page) {
        world.await(server.ask(role -> role.feeds().acknowledge(feed, page.ack())));
    }

    private CompletableFuture<List<FeedPage>> pagesOf(Feed feed) {
        return Async.map(IntStream.range(0, SEGMENTS).boxed().toList(), it -> pageOf(feed, it));
    }

    private CompletableFuture<FeedPage> pageOf(Feed feed, int segment) {
        FeedQuery query = new FeedQuery("reader" + segment, "hot", segment, SEGMENTS, 100, Duration.ZERO);
        return server.ask(role -> role.feeds().read(feed, query, () -> true));
    }

    private Set<String> keysGiven() {
        return new TreeSet<>(given.stream().map(it -> it.key().text()).toList());
    }
}
