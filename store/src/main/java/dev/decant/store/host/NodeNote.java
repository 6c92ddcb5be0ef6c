package dev.decant.store.host;

import dev.decant.store.format.Charter;
import dev.decant.store.format.Group;
import dev.decant.store.format.Tag;
import java.util.List;

/**
 * What a node keeps beside its replicas, so that after a restart they vote without waiting for the catalog.
 *
 * @param isWhole whether the node has ever read the whole list of its groups
 * @param level the field of the format level that the node has heard of
 */
record NodeNote(
        @Tag(1) String node,
        @Tag(2) Charter charter,
        @Tag(3) List<Group> groups,
        @Tag(4) boolean isWhole,
        @Tag(5) boolean isRemoved,
        @Tag(6) int level) {}
