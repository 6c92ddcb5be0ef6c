package dev.decant.sim;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.mover.config.Limits;
import dev.decant.operations.feeds.Feed;
import dev.decant.operations.feeds.FeedPage;
import dev.decant.operations.feeds.FeedQuery;
import dev.decant.operations.role.MoverRole;
import dev.decant.operations.role.ServerRole;
import dev.decant.operations.tables.MoveRequest;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.support.Async;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** One site, and what tests of feeds do in it. */
abstract class FeedSite {
    final World world;
    final SimulatedProcess<ServerRole> server;
    final SimulatedProcess<MoverRole> mover;

    FeedSite(World world) {
        this.world = world;
        Deployment deployment =
                new Deployment(world, new Deployment.Shape(1, 1, Duration.ofSeconds(10), new Limits() {})).ready();
        this.server = deployment.servers().get(0);
        this.mover = deployment.movers().get(0);
    }

    /** The keys that a dozen calls give, some of which may fail. */
    Set<String> consume(Feed feed) {
        return new TreeSet<>(consume(feed, 12));
    }

    List<String> consume(Feed feed, int calls) {
        List<String> keys = new ArrayList<>();
        for (int call = 0; call < calls; call++) {
            world.await(Async.bestEffort(read(feed).thenCompose(page -> {
                page.changes().forEach(it -> keys.add(it.row().key().text()));
                return server.ask(role -> role.feeds().acknowledge(feed, page.ack()));
            })));
        }
        return keys;
    }

    /** Of a new table that is named as its placement. */
    Feed feedOf(String name) {
        world.await(server.ask(role -> role.tables().create(name, name, 1, Optional.empty(), "test")));
        world.runFor(Duration.ofMinutes(1));
        return world.await(server.ask(role -> role.feeds().create(name, name)));
    }

    MoveStatus move(String table, String placement, boolean isHeld) {
        return move(table, placement, new Order.Terms(Duration.ZERO, isHeld, 0, ""));
    }

    MoveStatus move(String table, String placement, Order.Terms terms) {
        MoveRequest request = new MoveRequest(Optional.of(placement), Optional.empty(), terms, Optional.empty());
        return world.await(server.ask(role -> role.moves().start(TableRef.named(table), request, "test")));
    }

    void put(String table, String key, int bytes) {
        byte[] text = ("{\"x\":\"" + "x".repeat(bytes) + "\"}").getBytes(UTF_8);
        world.await(server.ask(role -> role.documents().put(TableRef.named(table), Key.of(key), text)));
    }

    CompletableFuture<FeedPage> read(Feed feed) {
        return read(feed, feed.tablePrefix());
    }

    /** Each feed has a reader of its own. */
    CompletableFuture<FeedPage> read(Feed feed, String scope) {
        return server.ask(role ->
                role.feeds().read(feed, new FeedQuery(feed.name(), scope, 0, 1, 100, Duration.ZERO), () -> true));
    }
}
