package dev.decant.protocol.catchup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.protocol.ProtocolLimits;
import dev.decant.protocol.port.ReplicaPeers;
import dev.decant.protocol.port.ReplicaPeers.Status;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Gets back every write that a storage node may have acknowledged and forgotten.
 *
 * <p>Such a write is on one more replica of its site, and nobody knows which, so the node pulls from <em>all</em> of them.
 * That is enough unless the other replica forgot it too. So a damaged node beside one that is itself behind, like a node
 * that is alone in its site, pulls from the other sites as well. A node that may merely have lost its power need
 * not pull from them, but beside one that is behind it waits for their word that its disk is not an old one. Their silence
 * says nothing, however long it lasts.
 */
public final class ReplicaCatchUp {
    private record Source(String peer, Status status) {}

    private final ReplicaPeers peers;
    private final boolean damaged;

    /** @param damaged whether the node knows that it has lost something, rather than being unable to prove that it has not */
    public ReplicaCatchUp(ReplicaPeers peers, boolean damaged) {
        this.peers = peers;
        this.damaged = damaged;
    }

    /** Once this succeeds the node may answer reads. Until then it fails with what the node waits for. */
    public CompletableFuture<Void> attempt() {
        // The last run may have acknowledged a write that has yet to reach its other replica, and so would not be
        // pulled.
        if (peers.uptime().compareTo(peers.requestTimeout()) <= 0) {
            return CompletableFuture.failedFuture(new Unavailable("waiting for writes that were under way"));
        }
        return Async.call(() -> ask(peers.inThisSite()))
                .thenCompose(this::withOtherSitesIfNeeded)
                .thenCompose(sources -> Async.forEach(sources, 1, this::pull));
    }

    /** Before the pull: a peer that catches up during it may not yet have had everything to give. */
    private CompletableFuture<List<Source>> ask(List<String> names) {
        return Async.map(names, peer -> peers.status(peer).thenApply(status -> new Source(peer, status)));
    }

    private CompletableFuture<List<Source>> withOtherSitesIfNeeded(List<Source> near) {
        requireLeasesLapsed(near);
        boolean allCaughtUp = near.stream().allMatch(source -> source.status().caughtUp());
        if (!near.isEmpty() && !damaged) {
            return peers.hearWitnesses(allCaughtUp ? List.of() : peers.inOtherSites())
                    .thenApply(heard -> near);
        }
        if (!near.isEmpty() && allCaughtUp) {
            return completedFuture(near);
        }
        return ask(peers.inOtherSites())
                .thenApply(far -> Stream.concat(near.stream(), far.stream()).toList());
    }

    /**
     * No other site has this one's server registry and invalidation logs. If they may be lost, a mover would overlook a
     * server, or a server an announcement. So the site's catalog stays shut until every lease from before has lapsed.
     */
    private void requireLeasesLapsed(List<Source> near) {
        boolean mayBeLost = near.isEmpty()
                || (damaged && !near.stream().allMatch(source -> source.status().caughtUp()));
        if (mayBeLost && !ProtocolLimits.leaseEndsWithin(peers.lease(), peers.uptime())) {
            throw new Unavailable("waiting for the servers' leases to lapse");
        }
    }

    /** Asks again afterwards: a peer that has restarted meanwhile may have given from a disk that lacks things too. */
    private CompletableFuture<Void> pull(Source source) {
        return peers.pull(source.peer())
                .thenCompose(pulled -> peers.status(source.peer()))
                .thenAccept(after -> {
                    if (after.run() != source.status().run()) {
                        throw new Unavailable(source.peer() + " restarted during the pull");
                    }
                });
    }
}
