package dev.decant.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.mover.config.Limits;
import dev.decant.operations.feeds.Feed;
import dev.decant.operations.feeds.FeedPage;
import dev.decant.operations.feeds.FeedPosition;
import dev.decant.operations.feeds.FeedProgress;
import dev.decant.operations.feeds.FeedQuery;
import dev.decant.operations.feeds.Feeds;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.port.Overloaded;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FeedsTest extends FeedSite {
    FeedsTest() {
        super(World.small(1, List.of("east")));
    }

    @Test
    void rowsOfOverAMebibyteAllCome() {
        Feed feed = feedOf("hot");
        Set<String> keys = new TreeSet<>(List.of("a", "b", "c"));
        keys.forEach(key -> put("hot", key, 3 << 20));

        for (int calls = 0; calls < 3; calls++) {
            FeedPage page = world.await(read(feed));
            page.changes().forEach(it -> keys.remove(it.row().key().text()));
            world.await(server.ask(role -> role.feeds().acknowledge(feed, page.ack())));
        }

        assertThat(keys).isEmpty();
    }

    @Test
    void aCollectionBesideARetainedCopyRepeatsNoChange() {
        Order.Terms collecting = new Order.Terms(Duration.ZERO, false, 0, "", Optional.of(Duration.ofSeconds(1)));

        Set<String> repeated = repeatsBesideARetainedCopy(earlier -> move("hot", "cold", collecting));

        assertThat(repeated).isEmpty();
    }

    @Test
    void norDoesARollback() {
        Set<String> repeated = repeatsBesideARetainedCopy(
                earlier -> world.await(server.ask(role -> role.moves().cancel("hot", earlier, true, "test"))));

        assertThat(repeated).isEmpty();
    }

    /** @param order gets the id of the move that retains the copy */
    private Set<String> repeatsBesideARetainedCopy(Consumer<String> order) {
        Feed feed = feedOf("hot");
        String earlier =
                move("hot", "cold", Order.Terms.retaining(Duration.ofDays(1))).id();
        world.runFor(Duration.ofMinutes(1));
        put("hot", "k", 1);
        world.runFor(Duration.ofMinutes(1));
        assertThat(consume(feed)).containsExactly("k");

        order.accept(earlier);
        world.runFor(Duration.ofMinutes(1));
        return consume(feed);
    }

    @Test
    void callsThatWaitForASilentGroupDoNotWaitForEachOther() {
        Feed cold = feedOf("cold");
        Feed hot = feedOf("hot");
        put("hot", "k", 1);
        world.nodes()
                .nodesOf("cold", 0)
                .forEach(it -> it.machine().pause(Duration.ofMinutes(10).toNanos()));
        List<CompletableFuture<FeedPage>> stuck =
                Stream.generate(() -> read(cold)).limit(100).toList();
        world.runFor(Duration.ofSeconds(1));
        long began = world.timeline().now();

        assertThat(world.await(read(hot)).changes()).hasSize(1);

        assertThat(Duration.ofNanos(world.timeline().now() - began)).isLessThan(Duration.ofSeconds(20));
        world.runFor(Duration.ofSeconds(20));
        assertThat(stuck).allMatch(CompletableFuture::isDone);
    }

    @Test
    void oneReaderTakesNotAllTurnsAndThoseWithoutOneAreRefusedInASecond() {
        Feed cold = feedOf("cold");
        Feed hot = feedOf("hot");
        put("hot", "k", 1);
        world.nodes()
                .nodesOf("cold", 0)
                .forEach(it -> it.machine().pause(Duration.ofMillis(1500).toNanos()));
        List<CompletableFuture<Boolean>> refused = Stream.generate(() -> server.ask(role -> role.feeds()
                        .read(cold, new FeedQuery("greedy", "cold", 0, 1, 100, Duration.ZERO), () -> true)
                        .handle((page, failure) -> failure != null && Async.cause(failure) instanceof Overloaded)))
                .limit(100)
                .toList();
        world.runFor(Duration.ofMillis(100));

        assertThat(world.await(read(hot)).changes()).hasSize(1);

        assertThat(refused.stream().filter(world::await).count()).isBetween(90L, 99L);
    }

    @Test
    void anErasureGoesByTheWidestReadersAcks() {
        feedOf("hot");
        Feed all = world.await(server.ask(role -> role.feeds().create("all", "")));
        put("hot", "k", 1);
        FeedProgress progress = new FeedProgress(
                world.ports(world.boot("eraser", "east"), (event, subject, detail) -> {})
                        .metadata(),
                world.nodes().clientIn(0),
                Limits.STANDARD);

        for (String scope : List.of("hot", "")) {
            FeedPage page = world.await(read(all, scope));
            world.await(server.ask(role -> role.feeds().acknowledge(all, page.ack())));
            FeedPosition acked = page.ack().positions().get(0);

            assertThat(world.await(progress.of("hot", acked.group())).get("all").covers(acked.vector()))
                    .isEqualTo(scope.isEmpty());
        }
    }

    @Test
    void aTableWhoseMirrorIsSilentHoldsUpNoOtherOfItsGroup() {
        world.await(server.ask(role -> role.tables().create("hot2", "hot", 16, Optional.empty(), "test")));
        Feed feed = feedOf("hot");
        put("hot", "stuck", 1);
        world.runFor(Duration.ofMinutes(1));
        move("hot", "cold", true);
        world.runFor(Duration.ofMinutes(1));
        world.nodes()
                .nodesOf("cold", 0)
                .forEach(it -> it.machine().pause(Duration.ofMinutes(10).toNanos()));
        List<String> keys = IntStream.range(0, 250).mapToObj(it -> "k" + it).toList();
        keys.forEach(key -> put("hot2", key, 1));

        assertThat(consume(feed)).containsExactlyInAnyOrderElementsOf(keys);
        assertThatThrownBy(() -> world.await(read(feed))).hasRootCauseInstanceOf(Unavailable.class);
        world.runFor(Duration.ofMinutes(11));
        assertThat(consume(feed)).containsExactly("stuck");
        assertThat(world.await(read(feed)).isCaughtUp()).isTrue();
    }

    @Test
    void aMendedTableDoesNotWaitForAnotherOfItsGroup() {
        world.await(server.ask(role -> role.tables().create("hot2", "hot", 16, Optional.empty(), "test")));
        Feed feed = feedOf("hot");
        put("hot", "stuck", 1);
        List<String> keys = IntStream.range(0, 50).mapToObj(it -> "k" + it).toList();
        keys.forEach(key -> put("hot2", key, 1));
        world.runFor(Duration.ofMinutes(1));
        move("hot", "cold", true);
        var move = move("hot2", "cold", true);
        world.runFor(Duration.ofMinutes(1));
        world.nodes()
                .nodesOf("cold", 0)
                .forEach(it -> it.machine().pause(Duration.ofMinutes(10).toNanos()));
        Set<String> given = consume(feed);
        world.await(server.ask(role -> role.moves().cancel("hot2", move.id(), true, "test")));
        world.runFor(Duration.ofMinutes(1));
        put("hot2", "mended", 1);
        given.addAll(consume(feed));

        assertThat(given).contains("mended").containsAll(keys);
        world.runFor(Duration.ofMinutes(11));
        assertThat(consume(feed)).containsExactly("stuck");
        assertThat(world.await(read(feed)).isCaughtUp()).isTrue();
    }

    @Test
    void aPageWithoutRoomIsRefusedBeforeItWaitsForTheCatalogAndComesAgain() {
        Feed feed = feedOf("hot");
        put("hot", "k", 1);
        FeedQuery query = new FeedQuery("crowded", "hot", 0, 1, 100, Duration.ZERO, step -> step.get(), bytes -> {
            world.nodes()
                    .nodesOf("catalog", 0)
                    .forEach(it -> it.machine().pause(Duration.ofSeconds(2).toNanos()));
            return false;
        });
        long began = world.timeline().now();

        boolean isRefused = world.await(server.ask(role -> role.feeds()
                .read(feed, query, () -> true)
                .handle((page, failure) -> failure != null && Async.cause(failure) instanceof Overloaded)));

        assertThat(isRefused).isTrue();
        assertThat(Duration.ofNanos(world.timeline().now() - began)).isLessThan(Duration.ofSeconds(1));
        world.runFor(Duration.ofSeconds(3));
        assertThat(world.await(read(feed)).changes()).hasSize(1);
    }

    @Test
    void aCallThatIsCutShortHasNotCaughtUp() {
        Feed feed = feedOf("hot");
        put("hot", "k", 1);

        FeedPage page = world.await(server.ask(role ->
                role.feeds().read(feed, new FeedQuery("stopping", "hot", 0, 1, 100, Duration.ZERO), () -> false)));

        assertThat(page.changes()).isEmpty();
        assertThat(page.isCaughtUp()).isFalse();
    }

    @Test
    void norHasOneThatReadsPastUnacknowledgedChanges() {
        Feed feed = feedOf("hot");
        put("hot", "k", 1);
        FeedPage first = world.await(read(feed));

        FeedPage ahead = world.await(server.ask(role -> role.feeds()
                .read(
                        feed,
                        new FeedQuery("ahead", "hot", 0, 1, 100, Duration.ZERO),
                        Optional.of(first.ack()),
                        () -> true)));

        assertThat(ahead.changes()).isEmpty();
        assertThat(ahead.isCaughtUp()).isFalse();
    }

    @Test
    void aLateTryOfACreationDoesNotReviveADeletedFeed() {
        Feeds feeds = server.role().feeds();
        long seen = world.await(feeds.generationOf("f"));
        Feed first = world.await(feeds.create("f", "", seen, () -> {}));
        assertThat(world.await(feeds.create("f", "", seen, () -> {}))).isEqualTo(first);
        world.await(feeds.delete("f", any -> true));

        assertThatThrownBy(() -> world.await(feeds.create("f", "", seen, () -> {})))
                .hasMessageContaining("has been deleted");
        assertThat(world.await(feeds.list())).isEmpty();
        Feed anew = world.await(feeds.create("f", "", world.await(feeds.generationOf("f")), () -> {}));
        assertThat(world.await(feeds.list())).containsExactly(anew);
    }
}
