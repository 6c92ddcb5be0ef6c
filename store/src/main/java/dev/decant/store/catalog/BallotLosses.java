package dev.decant.store.catalog;

import dev.decant.protocol.support.Async;
import dev.decant.store.call.ReplicaCalls;
import dev.decant.store.format.Holder;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.quorum.Quorums;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * <em>Settles</em> the tables' groups after a loss of ballots. The row of a round that failed may be on its way to a replica, or lie on
 * just one, and only its ballot told later rounds of it. So every replica is told to refuse such rows, and a quorum then takes all that any
 * of them has.
 */
record BallotLosses(Quorums quorums, StoreLimits limits) {
    private static final int GROUPS_AT_ONCE = 64;

    /** Gives the groups that it could not settle. It never fails. */
    CompletableFuture<List<Long>> settle(List<Long> groups, ReplicaCalls.Epoch lost) {
        Set<Long> left = new LinkedHashSet<>(groups);
        return Async.forEach(
                        groups,
                        GROUPS_AT_ONCE,
                        group -> Async.bestEffort(settle(group, lost).thenRun(() -> left.remove(group))))
                .thenApply(tried -> List.copyOf(left));
    }

    private CompletableFuture<?> settle(long group, ReplicaCalls.Epoch lost) {
        return quorums.groups()
                .usedBy(group, quorums.peers().site())
                .thenCompose(holders -> Async.map(holders, holder -> settle(holder, lost)))
                .whenComplete((settled, failure) -> {
                    if (failure != null) {
                        quorums.groups().doubt(group);
                    }
                });
    }

    private CompletableFuture<?> settle(Holder holder, ReplicaCalls.Epoch lost) {
        return quorums.patient()
                .call(holder, ReplicaCalls.END_BALLOTS, lost, limits.callTimeout())
                .thenCompose(told -> quorums.askAll(
                        holder.id().group(),
                        holder.site(),
                        ReplicaCalls.COVER,
                        new ReplicaCalls.Cover(
                                told.body().vector(),
                                List.of(),
                                limits.callTimeout().dividedBy(2))));
    }
}
