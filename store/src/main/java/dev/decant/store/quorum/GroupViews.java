package dev.decant.store.quorum;

import dev.decant.store.format.Group;
import java.util.concurrent.CompletableFuture;

/** Where a group's replicas are. */
public interface GroupViews {
    /** As last heard, and at once if it has been heard of. */
    CompletableFuture<Group> group(long id);

    /** One of the group's holders has failed a call, so it may have a successor. */
    void doubt(long id);
}
