package dev.decant.protocol.port;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The other replicas, as one run of a storage node sees them while it catches up. Any call may fail with
 * {@link Unavailable}, whose message says what the node waits for.
 */
public interface ReplicaPeers {
    /**
     * What a peer says of itself, at some moment during the call.
     *
     * @param run differs at each start of the peer. A peer forgets nothing within one run: it starts again as soon as it
     *     finds damage, and never answers from a damaged file
     * @param caughtUp whether it answers reads, which it then does until the run ends
     */
    record Status(long run, boolean caughtUp) {}

    /** Every other node of this site that shares data with this one. */
    List<String> inThisSite();

    /** The same for all other sites. */
    List<String> inOtherSites();

    CompletableFuture<Status> status(String peer);

    /** Brings here, for good, all that this node should hold and that the peer held throughout the call. */
    CompletableFuture<Void> pull(String peer);

    /**
     * Asks the peers that remember how far this node's disk had got. It succeeds once those of this site that are up have
     * answered, and most of those in each site of these peers. If any has seen a later disk, this run ends instead, and
     * every later run knows that the disk is damaged.
     */
    CompletableFuture<Void> hearWitnesses(List<String> inTheSitesOf);

    /** Whether an operator has said that no disk of this site was put back. It then holds until the run ends. */
    boolean isToldToGoOn();

    /** How long this run has lasted. */
    Duration uptime();

    /** The longest lease of this site's servers, if this node's ring holds the catalog. Otherwise zero. */
    Duration lease();

    /** No write is acknowledged, and no read answered, later than this after it first reached a replica. */
    Duration requestTimeout();
}
