package dev.decant.protocol.catchup;

import dev.decant.protocol.ProtocolLimits;
import dev.decant.protocol.port.ReplicaPeers;
import dev.decant.protocol.port.ReplicaPeers.Status;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Gets back every write that a storage node may have acknowledged and forgotten.
 *
 * <p>Such a write is on one more replica of its site, and nobody knows which, so the node pulls from <em>all</em> of them.
 * That is enough unless the other replica forgot it too. So a node beside one that is itself behind, like a node
 * that is alone in its site, pulls from the other sites as well. That holds also if both may merely have lost their power:
 * witnesses can show that a disk is an old one, but never that it is not.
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
        return Async.call(() -> ask(peers.inThisSite())).thenCompose(this::catchUpBeside);
    }

    /** Before the pull: a peer that catches up during it may not yet have had everything to give. */
    private CompletableFuture<List<Source>> ask(List<String> names) {
        return Async.map(names, peer -> peers.status(peer).thenApply(status -> new Source(peer, status)));
    }

    private CompletableFuture<Void> catchUpBeside(List<Source> near) {
        if (!near.isEmpty() && near.stream().allMatch(source -> source.status().caughtUp())) {
            return hearWitnesses(List.of()).thenCompose(heard -> Async.forEach(near, 1, this::pull));
        }
        requireLeasesLapsed();
        List<String> far = peers.inOtherSites();
        // An operator vouches for disks that have only lost their power, and those need no other site.
        BooleanSupplier isExcused = () -> !damaged && !near.isEmpty() && peers.isToldToGoOn();
        return (near.isEmpty() ? Async.done() : hearWitnesses(far))
                .thenCompose(heard -> ask(isExcused.getAsBoolean() ? List.of() : far))
                .thenCompose(distant -> Async.forEach(near, 1, this::pull)
                        .thenCompose(pulled -> Async.forEach(
                                distant, 1, source -> isExcused.getAsBoolean() ? Async.done() : pull(source))));
    }

    /** No row rests on them. But a disk that they know to be old must begin a new change log, and be read in full. */
    private CompletableFuture<Void> hearWitnesses(List<String> inTheSitesOf) {
        return damaged ? Async.done() : peers.hearWitnesses(inTheSitesOf);
    }

    /**
     * No other site has this one's server registry and invalidation logs. If they may be lost, a mover would overlook a
     * server, or a server an announcement. So the site's catalog stays shut until every lease from before has lapsed.
     */
    private void requireLeasesLapsed() {
        if (!ProtocolLimits.leaseEndsWithin(peers.lease(), peers.uptime())) {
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
