package dev.decant.store.replica;

import java.time.Duration;

/**
 * Whether a client is waiting in this site for other sites' writes to the group: a feed, or a get with {@code atLeast}. While one is, the
 * streams from other sites do not space their batches. No promise rests on it. Journal 4460.
 */
final class Audience {
    /** Several times the longest that a waiting client goes without a call. */
    private static final long STAYS_NANOS = Duration.ofSeconds(10).toNanos();

    private final Core core;
    private final Runnable onArrival;
    private long ownUntil;
    private long neighboursUntil;

    /** @param onArrival runs when somebody begins to wait, here or at a neighbour */
    Audience(Core core, Runnable onArrival) {
        this.core = core;
        this.onArrival = onArrival;
        this.ownUntil = core.nanos();
        this.neighboursUntil = ownUntil;
    }

    void waitsHere() {
        boolean isNew = !isHere();
        ownUntil = core.nanos() + STAYS_NANOS;
        if (isNew) {
            onArrival.run();
        }
    }

    /** The client asks any replica, and another may be the one that follows the writer's site. */
    void waitsAtNeighbour() {
        boolean isNew = !isInSite();
        neighboursUntil = core.nanos() + 2 * core.limits().streamSilence().toNanos();
        if (isNew) {
            onArrival.run();
        }
    }

    /** Only this is told to the neighbours, or they would keep each other waiting for good. */
    boolean isHere() {
        return core.nanos() - ownUntil < 0;
    }

    boolean isInSite() {
        return isHere() || core.nanos() - neighboursUntil < 0;
    }
}
