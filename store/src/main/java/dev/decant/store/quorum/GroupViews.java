package dev.decant.store.quorum;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.PlacementName;
import dev.decant.store.format.Group;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Where a group's replicas are. */
public interface GroupViews {
    /** As last heard, and at once if it has been heard of. */
    CompletableFuture<Group> group(long id);

    /** One of the group's holders has failed a call, so it may have a successor. */
    void doubt(long id);

    /** The site whose replicas that one uses. Empty if all that held the group are retired. */
    default CompletableFuture<Optional<String>> findHost(Group group, String site) {
        return CompletableFuture.completedFuture(Optional.of(site));
    }

    /** The same, for a caller that cannot do without one. */
    default CompletableFuture<String> hostOf(Group group, String site) {
        return findHost(group, site)
                .thenApply(host -> host.orElseThrow(() -> new Unavailable("placement %s, whose sites are all retired"
                        .formatted(PlacementName.shorten(group.placement())))));
    }

    /** The holders in this view have given no quorum. It gives a later one if that can be had soon, and never fails. */
    default CompletableFuture<Group> fresh(Group known) {
        return CompletableFuture.completedFuture(known);
    }
}
