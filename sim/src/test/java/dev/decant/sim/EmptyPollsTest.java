package dev.decant.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.operations.feeds.Feed;
import dev.decant.operations.feeds.FeedPage;
import dev.decant.operations.feeds.FeedQuery;
import dev.decant.sim.nodes.SimulatedStore;
import dev.decant.sim.nodes.WireCall;
import dev.decant.store.format.Group;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a feed with nothing to report costs in a ring of large disks, whose nodes have eight replicas each. */
class EmptyPollsTest extends FeedSite {
    private static final int NODES = Integer.getInteger("nodes", 24);

    private final Map<String, Integer> calls = new TreeMap<>();
    private Feed feed;
    private int groups;

    EmptyPollsTest() {
        super(ringOfLargeDisks());
    }

    private static World ringOfLargeDisks() {
        World world = new World(
                1,
                List.of("east"),
                new SimulatedStore.Shape(Map.of("catalog", 3, "hot", NODES), ofSeconds(10), StoreLimits.STANDARD));
        world.nodes().nodes().forEach(it -> it.drive().resize(5L << 40, 5L << 40));
        world.found();
        return world;
    }

    @BeforeEach
    void count() {
        world.await(server.ask(role -> role.tables().create("other", "hot", 256, Optional.empty(), "test")));
        feed = feedOf("hot");
        groups = world.await(world.nodes().clientIn(0).directory().groupIds()).size();
        assertThat(groups).isGreaterThanOrEqualTo(NODES * 8 / 3);
        world.await(read(feed));
        world.nodes().network().intercept(exchange -> {
            WireCall call = exchange.call();
            boolean isOfRows = call.names().anyMatch(List.of("read", "write")::contains);
            boolean isAtCatalog = call.head()
                    .replica()
                    .filter(it -> Group.hasLines(it.group()))
                    .isPresent();
            if (exchange.caller().equals(server.machine()) && !isOfRows && !isAtCatalog) {
                calls.merge(call.kind().name(), 1, Integer::sum);
            }
            return false;
        });
    }

    @Test
    void onePollTakesAFewCallsToEachNode() {
        assertThat(world.await(read(feed)).isCaughtUp()).isTrue();

        assertThat(total("a poll")).isLessThan(4 * NODES);
    }

    @Test
    void oneThatWaitsIsNotWokenByOtherTables() {
        CompletableFuture<FeedPage> page = await(ofSeconds(20));
        for (int key = 0; !page.isDone(); key++) {
            put("other", "k" + key, 1);
            world.runFor(ofMillis(10));
        }

        assertThat(world.await(page).isCaughtUp()).isTrue();
        assertThat(total("20 s beside other tables' writes")).isLessThan(25 * NODES);
    }

    @Test
    void butAtOnceByItsOwn() {
        CompletableFuture<FeedPage> page = await(ofSeconds(20));
        world.runFor(ofMillis(4500));

        put("hot", "k", 1);
        world.runFor(ofMillis(200));

        assertThat(page).isDone();
        assertThat(world.await(page).changes()).hasSize(1);
    }

    private CompletableFuture<FeedPage> await(Duration patience) {
        FeedQuery query = new FeedQuery("reader", "hot", 0, 1, 100, patience);
        return server.ask(role -> role.feeds().read(feed, query, () -> true));
    }

    private int total(String what) {
        int total = calls.values().stream().mapToInt(it -> it).sum();
        System.out.printf(">> %s, %d nodes, %d groups: %d calls %s%n", what, NODES, groups, total, calls);
        return total;
    }
}
