package dev.decant.sim;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.operations.feeds.Feed;
import dev.decant.operations.tables.MoveRequest;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.sim.nodes.SimulatedNode;
import dev.decant.sim.nodes.SimulatedStore;
import dev.decant.sim.nodes.StoreWorld;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A replica that was away has over a page of another table's entries, and then a gap. Its neighbours have dropped both. */
class ErasureBesideFeedTest extends FeedSite {
    private record SmallLogs(long logBytes, int pageBytes) implements StoreLimits {}

    ErasureBesideFeedTest() {
        super(StoreWorld.founded(1, SimulatedStore.Shape.of(3, new SmallLogs(4000, 1000)), "east"));
    }

    @Test
    void anErasureDoesNotWaitForAFeedThatExpiresBeyondItsFirstPage() {
        world.await(server.ask(role -> role.tables().create("other", "hot", 8, Optional.empty(), "test")));
        Feed feed = feedOf("hot");
        SimulatedNode away = world.nodes().node("east-hot3");
        away.kill();
        world.runFor(ofSeconds(10));
        put("hot", "k", 1);
        world.runFor(ofSeconds(10));
        move(2, Optional.empty());
        IntStream.range(0, 300).forEach(key -> put("other", "k" + key, 1));
        world.runFor(ofSeconds(10));
        away.restart();
        world.runFor(ofMinutes(1));
        put("hot", "k", 2);
        world.runFor(ofSeconds(10));

        MoveStatus collection = move(4, Optional.of(ofSeconds(5)));
        assertThatThrownBy(() -> world.await(read(feed))).hasMessageContaining("no longer reach back");
        world.runFor(ofMinutes(3));

        MoveStatus status = world.await(server.ask(role -> role.moves().status("hot", collection.id())));
        assertThat(status.erased()).isTrue();
    }

    private MoveStatus move(int shards, Optional<Duration> collect) {
        MoveRequest request = new MoveRequest(
                Optional.empty(),
                Optional.of(shards),
                new Order.Terms(Duration.ZERO, false, 0, "", collect),
                Optional.empty());
        MoveStatus move = world.await(server.ask(role -> role.moves().start(TableRef.named("hot"), request, "test")));
        world.runFor(ofMinutes(1));
        return move;
    }
}
