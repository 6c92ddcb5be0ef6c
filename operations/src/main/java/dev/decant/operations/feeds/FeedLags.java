package dev.decant.operations.feeds;

import dev.decant.mover.config.Limits;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.LogCalls;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.quorum.GroupLogs;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * How far each of this site's feeds is behind: the age of the oldest entry of any log that its widest readers have not passed. Other
 * tables' entries count too, since a reader passes them with every call. It goes by wall clocks, and is only for an alert.
 */
public final class FeedLags {
    private static final int GROUPS_AT_ONCE = 8;
    private static final Duration LEAST_REST = Duration.ofSeconds(15);

    /** A look costs a call for each feed and group. This keeps it under a hundred a second. */
    private static final Duration REST_PER_CALL = Duration.ofMillis(10);

    private final StoreClient client;
    private final FeedStore store;
    private final GroupLogs logs;
    private long calls;

    public FeedLags(StoreClient client, Limits limits) {
        this.client = client;
        this.store = new FeedStore(client.metadata(), limits.partitionPageLines());
        this.logs = new GroupLogs(client.loop(), client.quorums(), client.limits());
    }

    /** How long to wait before the next look. */
    public Duration rest() {
        return LEAST_REST.plus(REST_PER_CALL.multipliedBy(calls));
    }

    /** By the feed's name. One that has expired shows the age at which logs end. A group that does not answer shows no lag. */
    public CompletableFuture<Map<String, Duration>> look() {
        Map<String, Duration> lags = new TreeMap<>();
        calls = 0;
        return store.all()
                .thenCompose(feeds ->
                        Async.forEach(feeds, 1, feed -> lagOf(feed).thenAccept(lag -> lags.put(feed.name(), lag))))
                .thenApply(looked -> lags);
    }

    private CompletableFuture<Duration> lagOf(Feed feed) {
        long[] micros = {0};
        return client.directory()
                .groupIds()
                .thenCompose(groups -> store.positions(feed.id(), feed.tablePrefix(), groups))
                .thenCompose(positions -> Async.forEach(
                        owed(positions),
                        GROUPS_AT_ONCE,
                        it -> Async.bestEffort(microsBehind(it, feed.tablePrefix())
                                .thenAccept(behind -> micros[0] = Math.max(micros[0], behind)))))
                .thenApply(asked -> Duration.ofMillis(micros[0] / 1000));
    }

    private static List<FeedPosition> owed(List<FeedPosition> positions) {
        return positions.stream()
                .filter(it -> !it.vector().covers(LogEnds.AFTER_RETIREMENT))
                .toList();
    }

    private CompletableFuture<Long> microsBehind(FeedPosition at, String scope) {
        long expired = client.limits().logLasts().toNanos() / 1000;
        if (at.vector().covers(FeedProgress.GIVEN_UP)) {
            return CompletableFuture.completedFuture(expired);
        }
        calls++;
        return logs.entries(at.group(), at.seat(), new LogCalls.AskEntries(at.vector(), scope, 1))
                .thenApply(page -> page.body().isTooLate()
                        ? expired
                        : page.body().oldestMicros() == 0
                                ? 0
                                : client.loop().wallMicros() - page.body().oldestMicros());
    }
}
