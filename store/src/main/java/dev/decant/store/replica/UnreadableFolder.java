package dev.decant.store.replica;

import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.store.call.Answer;
import dev.decant.store.call.Call;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Decides when a folder whose reads keep failing is set aside. It may be intact, and the errors that pass often strike a whole
 * site. So it stays in its place, and is tried again, unless the other replicas can do without it.
 */
final class UnreadableFolder {
    /** After so long, two replicas that cannot read are rebuilt from the third. */
    private static final Duration PATIENCE = Duration.ofMinutes(15);

    private final ReplicaContext context;
    private boolean isWaiting;
    private long firstFailedAt;
    private long lastFailedAt;

    UnreadableFolder(ReplicaContext context) {
        this.context = context;
    }

    /** Only once the folder is closed, or two replicas could each count on the other's vote. */
    CompletableFuture<Boolean> mayBeSetAside() {
        long now = context.ports().loop().nanos();
        if (!isWaiting || now - lastFailedAt > PATIENCE.toNanos()) {
            firstFailedAt = now;
        }
        lastFailedAt = now;
        Group group = context.roster().group();
        int needed = Math.min(group.seats() - 1, now - firstFailedAt < PATIENCE.toNanos() ? group.quorum() : 1);
        Set<Integer> withRows = new HashSet<>();
        return context.askNeighbours()
                .thenCompose(heard -> Async.map(
                        heard,
                        it -> hasItsRows(it)
                                .thenApply(has -> has && withRows.add(it.from().seat()))))
                .thenApply(asked -> {
                    isWaiting = withRows.size() < needed;
                    return !isWaiting;
                });
    }

    /** Neighbours that have rebooted cannot vote before they have met this replica. */
    private CompletableFuture<Boolean> hasItsRows(Answer<?> neighbour) {
        Holder holder = neighbour.from();
        if (neighbour.voice().voting()
                || !holder.admitted()
                || holder.seat() == context.self().seat()) {
            return CompletableFuture.completedFuture(neighbour.voice().voting());
        }
        return context.quorums()
                .peers()
                .call(
                        holder,
                        PeerCalls.SIGNS,
                        Call.NOTHING,
                        context.limits().callTimeout().plus(context.limits().probeEvery()))
                .thenApply(signs -> !signs.body().isCertain() && !signs.body().wasEmpty())
                .exceptionally(failure -> {
                    PeriodicTask.reportIfBug(context.ports().events(), "", failure);
                    return false;
                });
    }
}
