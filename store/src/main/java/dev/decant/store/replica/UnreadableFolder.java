package dev.decant.store.replica;

import dev.decant.store.format.Group;
import java.time.Duration;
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
        return context.askNeighbours().thenApply(heard -> {
            // Neighbours that have rebooted cannot vote before they have met this replica.
            long open = heard.stream().map(it -> it.from().seat()).distinct().count();
            isWaiting = open < group.seats() - 1 && ReplicaContext.votingSeats(heard) < needed;
            return !isWaiting;
        });
    }
}
