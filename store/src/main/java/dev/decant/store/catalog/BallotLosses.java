package dev.decant.store.catalog;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.ReplicaCalls;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.LogVector;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.quorum.Quorums;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * <em>Settles</em> the tables' groups after a loss of ballots. The row of a round that failed may be on its way to a replica, or lie on
 * just one, and only its ballot told later rounds of it. That one may be in any site, as the replica that passed the row on may have lost
 * its disk since. So every replica in the remaining sites is told to refuse such rows, and the quorum that this site uses then takes all
 * that any of them has.
 */
final class BallotLosses {
    private static final int GROUPS_AT_ONCE = 64;

    private record Task(long group, ReplicaCalls.Epoch lost) {}

    private final Quorums quorums;
    private final CharterSource charters;
    private final StoreLimits limits;
    private final String site;

    /** What the replicas had when they first all answered. Behind a lasting backlog between sites, no later vector would be covered in time. */
    private final Map<Task, LogVector> firstAnswers = new HashMap<>();

    BallotLosses(Quorums quorums, CharterSource charters, StoreLimits limits) {
        this.quorums = quorums;
        this.charters = charters;
        this.limits = limits;
        this.site = quorums.peers().site();
    }

    /** Gives the groups that it could not settle. It never fails. */
    CompletableFuture<List<Long>> settle(List<Long> groups, ReplicaCalls.Epoch lost) {
        Set<Long> left = new LinkedHashSet<>(groups);
        return Async.forEach(
                        groups,
                        GROUPS_AT_ONCE,
                        group -> Async.bestEffort(settle(new Task(group, lost)).thenRun(() -> left.remove(group))))
                .thenApply(tried -> List.copyOf(left));
    }

    private CompletableFuture<?> settle(Task task) {
        return holdersOf(task.group)
                .thenCompose(holders -> Async.map(
                        holders,
                        holder -> quorums.patient()
                                .call(holder, ReplicaCalls.END_BALLOTS, task.lost, limits.callTimeout())))
                .thenCompose(told -> coverLatestOrFirst(
                        task, told.stream().map(it -> it.body().vector()).reduce(LogVector.EMPTY, LogVector::raise)))
                .whenComplete((settled, failure) -> {
                    if (failure == null) {
                        firstAnswers.remove(task);
                    } else {
                        quorums.groups().doubt(task.group);
                    }
                });
    }

    /** The charter names the sites, since this process may have heard of the group before one of them was added. */
    private CompletableFuture<List<Holder>> holdersOf(long group) {
        return charters.get()
                .thenCombine(quorums.groups().group(group), (charter, view) -> sitesToAsk(charter.sites(), view))
                .thenCompose(sites -> Async.map(sites, it -> quorums.groups().usedBy(group, it)))
                .thenApply(all -> all.stream().flatMap(List::stream).distinct().toList());
    }

    private List<String> sitesToAsk(List<String> all, Group view) {
        Stream<String> others = all.stream()
                .filter(it ->
                        !it.equals(site) && view.isIn(it) && !quorums.peers().isRetired(it))
                .filter(it -> Safeguard.SETTLING_ASKS_EVERY_SITE.holds());
        return Stream.concat(Stream.of(site), others).toList();
    }

    /** Either will do. The first alone would not: it may name entries that have since been lost with their only disk. */
    private CompletableFuture<Void> coverLatestOrFirst(Task task, LogVector latest) {
        LogVector first = firstAnswers.computeIfAbsent(task, none -> latest);
        return cover(task.group, latest)
                .exceptionallyCompose(failure ->
                        first.equals(latest) ? CompletableFuture.failedFuture(failure) : cover(task.group, first));
    }

    private CompletableFuture<Void> cover(long group, LogVector vector) {
        ReplicaCalls.Cover cover =
                new ReplicaCalls.Cover(vector, List.of(), limits.callTimeout().dividedBy(2));
        return quorums.askAll(group, site, ReplicaCalls.COVER, cover).thenAccept(quorum -> {});
    }
}
