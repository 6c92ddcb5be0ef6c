package dev.decant.store.quorum;

import static java.util.Objects.requireNonNull;

import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Answer;
import dev.decant.store.call.Bundles;
import dev.decant.store.call.Call;
import dev.decant.store.call.Gathering;
import dev.decant.store.call.LogCalls;
import dev.decant.store.format.Holder;
import dev.decant.store.format.LogVector;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the groups that have nothing for a feed, which in a large site are most of thousands. The requests for one node travel in one
 * call. Each result is how far the feed may go on without a change, or empty if the group has to be read: it has an entry, or did not
 * answer in time. None fails.
 */
public final class QuietGroups {
    /** It is short, as a read of the group follows, which does without a silent replica. */
    private static final Duration GLANCE_LASTS = Duration.ofSeconds(1);

    /** A silent replica holds up a feed that waits for at most twice this. */
    private static final Duration WATCH_LASTS = Duration.ofSeconds(2);

    private record Subject(long group, String tablePrefix) {}

    private record Watch(LogVector since, CompletableFuture<Optional<LogVector>> ended) {}

    private final Quorums quorums;
    private final GroupLogs logs;
    private final Bundles bundles;
    private final Map<Subject, Watch> watches = new HashMap<>();

    public QuietGroups(ProtocolLoop loop, Quorums quorums, GroupLogs logs) {
        this.quorums = quorums;
        this.logs = logs;
        this.bundles = new Bundles(loop, new Gathering(loop), quorums.peers());
    }

    /** By one replica, which may lag. */
    public CompletableFuture<Optional<LogVector>> glance(long group, int seat, LogVector since, String tablePrefix) {
        LogCalls.AskEntries ask = new LogCalls.AskEntries(since, tablePrefix, 1);
        return reachedIfQuiet(
                askOne(group, seat, LogCalls.ENTRIES, ask, GLANCE_LASTS).thenApply(List::of));
    }

    /** By a quorum. Every acknowledged write is in the log of one of those, so a group that is quiet has none left to report. */
    public CompletableFuture<Optional<LogVector>> makeSure(long group, LogVector since, String tablePrefix) {
        LogCalls.AskEntries ask = new LogCalls.AskEntries(since, tablePrefix, 1);
        return reachedIfQuiet(
                quorums.askAll(group, quorums.peers().site(), to -> call(to, LogCalls.ENTRIES, ask, GLANCE_LASTS)));
    }

    /** Whether a replica is being watched, and has not told of anything beyond the vector. It only saves calls. */
    public boolean seemsQuiet(long group, LogVector since, String tablePrefix) {
        Watch watch = watches.get(new Subject(group, tablePrefix));
        return watch != null && since.covers(watch.since);
    }

    /** Like a glance that waits a little for an entry. All who wait share one request. */
    public CompletableFuture<Optional<LogVector>> watch(long group, int seat, LogVector since, String tablePrefix) {
        Subject subject = new Subject(group, tablePrefix);
        if (seemsQuiet(group, since, tablePrefix)) {
            return requireNonNull(watches.get(subject)).ended;
        }
        Watch watch = new Watch(since, new CompletableFuture<>());
        watches.put(subject, watch);
        Async.detach(await(subject, seat, since).thenAccept(reached -> {
            watches.remove(subject, watch);
            watch.ended.complete(reached);
        }));
        return watch.ended;
    }

    private CompletableFuture<Optional<LogVector>> await(Subject subject, int seat, LogVector since) {
        Duration timeout = WATCH_LASTS.multipliedBy(2);
        if (!quorums.level().hasReached(FormatLevel.V6)) {
            LogCalls.AwaitEntries await = new LogCalls.AwaitEntries(since, WATCH_LASTS);
            return askOne(subject.group, seat, LogCalls.AWAIT_ENTRIES, await, timeout)
                    .handle((answer, failure) -> Optional.empty());
        }
        LogCalls.Watch watch = new LogCalls.Watch(since, subject.tablePrefix, WATCH_LASTS);
        return reachedIfQuiet(
                askOne(subject.group, seat, LogCalls.WATCH, watch, timeout).thenApply(List::of));
    }

    private <Q extends Record, A extends Record> CompletableFuture<Answer<A>> askOne(
            long group, int seat, Call<Q, A> call, Q request, Duration timeout) {
        return logs.candidates(group, seat).thenCompose(holders -> call(holders.get(0), call, request, timeout));
    }

    private <Q extends Record, A extends Record> CompletableFuture<Answer<A>> call(
            Holder to, Call<Q, A> call, Q request, Duration timeout) {
        return quorums.level().hasReached(FormatLevel.V5)
                        && to.site().equals(quorums.peers().site())
                ? bundles.call(to, call, request, timeout)
                : quorums.peers().call(to, call, request, timeout);
    }

    private static CompletableFuture<Optional<LogVector>> reachedIfQuiet(
            CompletableFuture<List<Answer<LogCalls.Entries>>> asked) {
        return asked.handle((answers, failure) ->
                failure == null && answers.stream().allMatch(it -> it.body().isQuiet())
                        ? answers.stream().map(it -> it.body().reached()).reduce(LogVector::raise)
                        : Optional.empty());
    }
}
