package dev.decant.protocol.level;

import java.util.concurrent.CompletableFuture;

/**
 * The cluster's format level, as one process knows it.
 *
 * <p>Once any process says that a level is reached, no program that does not know it can be heard any more, for good. What such
 * programs wrote earlier stays, and a write of theirs that failed may still surface.
 *
 * <p>Processes hear of a rise at different times. So the level decides only what a process writes and sends: it must accept and obey
 * every record and call that its release knows, whether or not it has heard.
 *
 * <p>A process that has heard never goes back, even after a restart in a cut. A node keeps the level on its disk. A server or mover
 * reads it from its site's quorum before it serves or works on any table.
 */
public interface ClusterLevel {
    /** What this process has heard, which may be some seconds late. It asks nobody. */
    FormatLevel heard();

    /** The level that the cluster began with. A process that has not read any level yet may say the oldest. */
    default FormatLevel founded() {
        return FormatLevel.OLDEST;
    }

    /** The level that this site's catalog has at some moment after this call. It asks nobody if no higher one is known. */
    CompletableFuture<FormatLevel> read();

    /**
     * Fails with a {@code RequestRefused} that names the processes which lag, unless {@link #check} says yes.
     *
     * @param what begins the refusal, such as "giving a table a home"
     */
    CompletableFuture<Void> require(FormatLevel level, String what);

    default boolean hasReached(FormatLevel level) {
        return heard().code() >= level.code();
    }

    /** For a caller that must not get a late no. */
    default CompletableFuture<Boolean> check(FormatLevel level) {
        return hasReached(level)
                ? CompletableFuture.completedFuture(true)
                : read().thenApply(it -> it.code() >= level.code());
    }
}
