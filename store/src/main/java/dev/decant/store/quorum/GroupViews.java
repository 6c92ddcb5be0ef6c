package dev.decant.store.quorum;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.PlacementName;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import java.util.List;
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

    /** The candidates that the site's processes ask, of which there is at least one. A new site may have none for a moment. */
    default CompletableFuture<List<Holder>> usedBy(long id, String site) {
        return group(id)
                .thenCompose(view -> (view.isIn(site) ? CompletableFuture.completedFuture(site) : hostOf(view, site))
                        .thenApply(view::candidatesIn))
                .thenApply(holders -> {
                    if (holders.isEmpty()) {
                        doubt(id);
                        throw new Unavailable("group " + Group.nameOf(id) + " to get its replicas in " + site);
                    }
                    return holders;
                });
    }
}
