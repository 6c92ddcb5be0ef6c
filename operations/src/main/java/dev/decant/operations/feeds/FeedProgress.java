package dev.decant.operations.feeds;

import dev.decant.mover.config.Limits;
import dev.decant.mover.groups.Departures;
import dev.decant.mover.groups.Erasures;
import dev.decant.mover.groups.LeftLogs;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.LogCalls;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.LogVector;
import dev.decant.store.quorum.GroupLogs;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Tells an erasure how far this site's feeds have come for their widest readers. An ack of a narrower scope does not count, since
 * a wider reader is still owed those changes, and no narrower one is further behind.
 */
public final class FeedProgress implements Erasures.FeedPositions {
    /** In a position, it says that an erasure has not waited for the feed. No real log has this id, and no ack outweighs it. */
    static final LogVector GIVEN_UP = LogVector.of(Long.MIN_VALUE + 2, 1L << 50);

    private static final int GROUPS_AT_ONCE = 32;

    /** A reader's largest page. A gap that another log has echoed shows only in a page that reaches it. */
    private static final int ENTRIES_AHEAD = 1000;

    private final StoreClient client;
    private final Limits limits;
    private final FeedStore store;
    private final GroupLogs logs;
    private final Departures departures;
    private final LostLogs lostLogs;
    /** By the feed's id, for a while: all erasures would else ask every group at each try. */
    private final Map<Long, CompletableFuture<Boolean>> expiries = new HashMap<>();

    public FeedProgress(MetadataStore metadata, StoreClient client, Limits limits) {
        this.client = client;
        this.limits = limits;
        this.store = new FeedStore(metadata, limits.partitionPageLines());
        this.logs = new GroupLogs(client.loop(), client.quorums(), client.limits());
        this.departures = new Departures(metadata, limits.partitionPageLines());
        this.lostLogs =
                new LostLogs(client.loop(), logs, new LeftLogs(metadata, limits.partitionPageLines()), departures);
    }

    @Override
    public CompletableFuture<Map<String, LogVector>> of(String table, long group) {
        Map<String, LogVector> positions = new TreeMap<>();
        return store.all()
                .thenCompose(feeds -> Async.forEach(
                        feeds.stream()
                                .filter(it -> table.startsWith(it.tablePrefix()))
                                .toList(),
                        1,
                        feed -> store.positions(feed.id(), feed.tablePrefix(), List.of(group))
                                .thenAccept(found ->
                                        positions.put(feed.name(), found.get(0).vector()))))
                .thenApply(read -> positions);
    }

    /** The mark comes first, as a replica that returns may have a longer log, and the feed would then miss the deletions unawares. */
    @Override
    public CompletableFuture<Boolean> giveUpIfExpired(String name, long group) {
        return store.find(name)
                .thenCompose(named -> named.feed()
                        .map(feed -> hasExpired(feed)
                                .thenCompose(has -> !has
                                        ? CompletableFuture.completedFuture(false)
                                        : store.save(new FeedAck(
                                                        feed.id(),
                                                        feed.tablePrefix(),
                                                        List.of(new FeedPosition(group, GIVEN_UP, 0))))
                                                .thenApply(saved -> true)))
                        .orElseGet(() -> CompletableFuture.completedFuture(true)));
    }

    /** For its widest readers, and for every narrower one that has acknowledged anything. */
    private CompletableFuture<Boolean> hasExpired(Feed feed) {
        return expiries.computeIfAbsent(feed.id(), id -> {
            client.loop().after(limits.slowPoll(), () -> expiries.remove(id));
            return store.scopes(feed)
                    .thenCompose(scopes -> Async.map(scopes, scope -> hasExpired(feed, scope)))
                    .thenApply(each -> !each.contains(false));
        });
    }

    /** A group that does not answer shows no expiry. */
    private CompletableFuture<Boolean> hasExpired(Feed feed, String scope) {
        boolean[] has = {false};
        return client.directory()
                .groupIds()
                .thenCompose(groups -> store.positions(feed.id(), scope, groups))
                .thenCompose(positions -> Async.forEach(
                        positions,
                        GROUPS_AT_ONCE,
                        position -> has[0]
                                ? Async.done()
                                : Async.bestEffort(isTooLate(position, scope).thenAccept(is -> has[0] |= is))))
                .thenApply(asked -> has[0]);
    }

    private CompletableFuture<Boolean> isTooLate(FeedPosition at, String scope) {
        if (at.vector().covers(GIVEN_UP) || at.vector().covers(LogEnds.AFTER_RETIREMENT)) {
            return CompletableFuture.completedFuture(at.vector().covers(GIVEN_UP));
        }
        return logs.exists(at.group())
                .thenCompose(
                        exists -> exists ? lacksALog(at, scope) : departures.anyBeyond(at.group(), scope, at.vector()));
    }

    /** A log that was lost with its disks leaves no gap, and expires a feed all the same. */
    private CompletableFuture<Boolean> lacksALog(FeedPosition at, String scope) {
        return meetsAGap(at, scope)
                .thenCompose(meets -> meets ? CompletableFuture.completedFuture(true) : lostLogs.hasMissed(at, scope));
    }

    /** Whether a reader's next call would. Like that call, it goes on past other tables' entries until it has a page of the feed's own. */
    private CompletableFuture<Boolean> meetsAGap(FeedPosition at, String scope) {
        var walk = new Object() {
            LogVector reached = at.vector();
            int wanted = ENTRIES_AHEAD;
            boolean hasMore = true;
            boolean isTooLate;
        };
        return Async.repeatWhile(
                        () -> walk.hasMore && walk.wanted > 0,
                        () -> logs.entries(
                                        at.group(),
                                        at.seat(),
                                        new LogCalls.AskEntries(walk.reached, scope, walk.wanted))
                                .thenAccept(page -> {
                                    walk.reached =
                                            walk.reached.raise(page.body().reached());
                                    walk.wanted -= page.body().series().stream()
                                            .mapToInt(it -> it.heads().size())
                                            .sum();
                                    walk.hasMore = page.body().hasMore();
                                    walk.isTooLate = page.body().isTooLate();
                                }))
                .thenApply(walked -> walk.isTooLate);
    }
}
