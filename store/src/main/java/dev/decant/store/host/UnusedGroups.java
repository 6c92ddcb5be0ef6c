package dev.decant.store.host;

import dev.decant.protocol.support.Async;
import dev.decant.store.catalog.Directory;
import dev.decant.store.format.Group;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Those of a node's groups that no placement offers to tables yet. One that is founded on a dying node votes in no site until an
 * operator gives that node up, and must not keep all its other nodes from being ready.
 */
final class UnusedGroups {
    private final Directory directory;
    private final Set<Long> unoffered = new HashSet<>();

    UnusedGroups(Directory directory) {
        this.directory = directory;
    }

    /** Whether nothing depends on the replica's join. */
    boolean canDoWithout(HostedReplica replica) {
        return unoffered.contains(replica.self().id().group()) && joinsWithNothing(replica);
    }

    /** An emptied disk looks like a new one, so only the catalog can tell. Without its answer, a group counts as used. */
    CompletableFuture<Void> look(Collection<HostedReplica> replicas) {
        List<Group> groups = replicas.stream()
                .filter(UnusedGroups::joinsWithNothing)
                .map(HostedReplica::group)
                .toList();
        List<String> placements =
                groups.stream().map(Group::placement).distinct().toList();
        return Async.bestEffort(Async.map(placements, directory::groupIdsFor).whenComplete((offered, failure) -> {
            unoffered.clear();
            if (failure == null) {
                groups.forEach(it -> unoffered.add(it.id()));
                offered.forEach(ids -> ids.forEach(unoffered::remove));
            }
        }));
    }

    private static boolean joinsWithNothing(HostedReplica replica) {
        return !Group.isCatalog(replica.self().id().group())
                && replica.replica()
                        .current()
                        .filter(run -> !run.voice().voting() && run.shards().isEmpty())
                        .isPresent();
    }
}
