package dev.decant.store.replica;

import dev.decant.store.format.Group;
import dev.decant.store.format.LogVector;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What a replica's node knows of the cluster. A group of the catalog goes by the node's charter, and any other by the catalog. */
public interface Roster {
    long cluster();

    /** The replica's group, as last heard. */
    Group group();

    /** The same, by a read that begins after this call. */
    CompletableFuture<Group> readGroup();

    /** Done once the catalog has the fact that this holder is admitted. */
    CompletableFuture<Void> admit();

    /** Done once the catalog has the fact that the group may have lost writes. */
    CompletableFuture<Void> recordLoss();

    /** The group's other sites that are not known to be retired. */
    List<String> otherSites();

    /**
     * Whether what has come from that site may be applied now. It must be asked in the same turn of the loop in which the
     * write is queued, since a fence waits only for the writes that are queued. It is false for a retired site, and for all
     * other sites while the node cannot be sure who is retired.
     */
    boolean hears(String site);

    /** Whether an operator has said, during this join, that it shall do without the silent replicas of other sites. */
    boolean isToldToGoOn();

    /**
     * How long a replica waits before it votes, after a join beside one that did not vote: a lease for a site's own catalog,
     * which may have lost a server's registration, and otherwise zero. It becomes zero too once the replica is known to be in the first
     * run that it has ever had.
     */
    Duration shutAfterDoubt();

    /** Whether the replica is known to have had no run before this one, so that its empty disk has lost nothing. */
    default boolean isFirstRunEver() {
        return false;
    }

    /** Whether the replica is an empty first holder, its group was made while its node ran, and no placement has been seen to offer that to tables. */
    default boolean isNewAndUnused() {
        return false;
    }

    /** Whether that site's catalog shows that this site is being added, and has surely acknowledged nothing yet. */
    default CompletableFuture<Boolean> isSiteNewTo(String other) {
        return CompletableFuture.completedFuture(false);
    }

    /** Tells the node's witnesses of these positions, and gives the greatest that those which answer soon have heard. */
    default CompletableFuture<LogVector> callWitnesses(LogVector reached) {
        return CompletableFuture.completedFuture(reached);
    }

    /** Whether an operator has removed its node. It then votes no more, but still answers its neighbours. */
    default boolean isRemoved() {
        return false;
    }

    /** Whether an {@link #admit} has failed, so that the group may say more than has been kept. */
    default boolean owesAdmission() {
        return false;
    }
}
