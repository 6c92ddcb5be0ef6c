package dev.decant.store.quorum;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Answer;
import dev.decant.store.call.Call;
import dev.decant.store.call.LogCalls;
import dev.decant.store.call.ReplicaCalls;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One process's reads of groups' logs, for feeds. Any replica that votes will do, and the same one as before repeats the least. */
public final class GroupLogs {
    /** The next replica is asked too after this long. */
    private static final Duration HEDGE_AFTER = Duration.ofMillis(400);

    private final ProtocolLoop loop;
    private final Quorums quorums;
    private final StoreLimits limits;

    public GroupLogs(ProtocolLoop loop, Quorums quorums, StoreLimits limits) {
        this.loop = loop;
        this.quorums = quorums;
        this.limits = limits;
    }

    /** False once all sites that held the group are retired. */
    public CompletableFuture<Boolean> exists(long group) {
        return quorums.groups()
                .group(group)
                .thenCompose(view -> view.isIn(site())
                        ? completedFuture(true)
                        : quorums.groups().findHost(view, site()).thenApply(Optional::isPresent));
    }

    /** The marks of one replica, once it has all that this site's quorum had at the call. */
    public CompletableFuture<Answer<ReplicaCalls.Marks>> present(long group, int seat) {
        return quorums.askAll(group, site(), ReplicaCalls.MARKS, new ReplicaCalls.AskMarks(List.of()))
                .thenApply(quorum -> quorum.stream()
                        .filter(it -> Safeguard.FEED_COVERS_QUORUM.holds())
                        .map(it -> it.body().vector())
                        .reduce(LogVector.EMPTY, LogVector::raise))
                .thenCompose(had -> askAny(
                        group,
                        seat,
                        ReplicaCalls.COVER,
                        new ReplicaCalls.Cover(
                                had, List.of(), limits.callTimeout().dividedBy(2)),
                        any -> true));
    }

    /** The same, once a quorum has all that that replica has. A read that begins later shows whatever lies within those marks. */
    public CompletableFuture<Answer<ReplicaCalls.Marks>> readable(long group, int seat) {
        return present(group, seat)
                .thenCompose(marks -> quorums.askAll(
                                group,
                                site(),
                                ReplicaCalls.COVER,
                                new ReplicaCalls.Cover(
                                        marks.body().vector(),
                                        List.of(),
                                        limits.callTimeout().dividedBy(2)))
                        .thenApply(quorum -> marks));
    }

    /** The answer is {@linkplain LogCalls.Entries#isTooLate too late} only if all replicas that answer say so, and they are most of the site's. */
    public CompletableFuture<Answer<LogCalls.Entries>> entries(long group, int seat, LogCalls.AskEntries ask) {
        return askAny(group, seat, LogCalls.ENTRIES, ask, entries -> !entries.isTooLate());
    }

    /** A page of the rows behind entries, from the run that gave them. Another may have lost them, and not their copies elsewhere. */
    public CompletableFuture<ReplicaCalls.Found> rows(Answer<?> source, Shard shard, List<Key> keys) {
        return quorums.peers()
                .call(
                        source.from(),
                        LogCalls.LOGGED_ROWS,
                        new ReplicaCalls.Read(shard, keys, false),
                        limits.callTimeout())
                .thenApply(answer -> {
                    if (answer.voice().run() != source.voice().run()) {
                        throw new Unavailable(source.from() + " has started anew");
                    }
                    return answer.body();
                });
    }

    /** Any replica can answer, but only the one that the feed has read last knows its position exactly. */
    public CompletableFuture<LogCalls.Twins> twins(int seat, LogCalls.AskTwins ask) {
        return askAny(ask.shard().group(), seat, LogCalls.TWINS, ask, any -> true)
                .thenApply(Answer::body);
    }

    private String site() {
        return quorums.peers().site();
    }

    /** Those in that seat first. */
    CompletableFuture<List<Holder>> candidates(long group, int seat) {
        return quorums.groups()
                .usedBy(group, site())
                .thenApply(holders -> holders.stream()
                        .sorted(Comparator.comparingInt(it -> Math.floorMod(it.seat() - seat, Group.FULL_SEATS)))
                        .toList());
    }

    private <Q extends Record, A extends Record> CompletableFuture<Answer<A>> askAny(
            long group, int seat, Call<Q, A> call, Q request, Predicate<A> willDo) {
        return candidates(group, seat).thenCompose(holders -> {
            if (holders.isEmpty()) {
                quorums.groups().doubt(group);
                throw new Unavailable("this site's replicas of group " + Group.nameOf(group) + " to be named");
            }
            Search<A> search = new Search<>(
                    group,
                    holders,
                    holder -> quorums.patient().call(holder, call, request, limits.callTimeout()),
                    willDo);
            search.askNext();
            return search.found;
        });
    }

    /** Asks one replica after another until an answer will do. If none will and most have answered, one of theirs is the result. */
    private final class Search<A> {
        final CompletableFuture<Answer<A>> found = new CompletableFuture<>();
        final long group;
        final List<Holder> holders;
        final Function<Holder, CompletableFuture<Answer<A>>> ask;
        final Predicate<A> willDo;
        final List<Throwable> failures = new ArrayList<>();
        int asked;
        final List<Answer<A>> useless = new ArrayList<>();

        Search(
                long group,
                List<Holder> holders,
                Function<Holder, CompletableFuture<Answer<A>>> ask,
                Predicate<A> willDo) {
            this.group = group;
            this.holders = holders;
            this.ask = ask;
            this.willDo = willDo;
        }

        void askNext() {
            if (!found.isDone() && asked < holders.size()) {
                Holder holder = holders.get(asked++);
                loop.after(HEDGE_AFTER, this::askNext);
                Async.whenEnded(Async.call(() -> ask.apply(holder)), this::hear);
            }
        }

        void hear(Answer<A> answer, @Nullable Throwable failure) {
            if (failure != null) {
                failures.add(failure);
                quorums.groups().doubt(group);
            } else if (willDo.test(answer.body())) {
                found.complete(answer);
                return;
            } else {
                useless.add(answer);
            }
            if (useless.size() + failures.size() < holders.size()) {
                askNext();
            } else if (failures.isEmpty() || useless.size() > Group.FULL_SEATS / 2) {
                found.complete(useless.get(0));
            } else {
                found.completeExceptionally(failures.get(0));
            }
        }
    }
}
