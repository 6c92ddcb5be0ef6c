package dev.decant.store.catalog;

import dev.decant.protocol.level.Release;
import java.time.Duration;
import java.util.List;

/**
 * What a process's configuration says of the store.
 *
 * @param site its own
 * @param seeds the addresses of some nodes, any of which tells where the catalog is. A node should have the catalog's nodes
 *     of every site, so that a site that has lost all of its disks finds its cluster again
 * @param cluster the id that {@code decant init} made, or 0 to take that of the first seed which has one
 * @param lease its own: see {@link dev.decant.store.call.LeaseLengths}
 * @param retired sites from which it takes nothing, even if the catalog's disks have all gone back to before their fence
 * @param release the one that it runs. Only the simulator gives any but this one
 */
public record StoreAccess(
        String site, List<String> seeds, long cluster, Duration lease, List<String> retired, Release release) {
    public StoreAccess(String site, List<String> seeds, long cluster, Duration lease, List<String> retired) {
        this(site, seeds, cluster, lease, retired, Release.THIS);
    }

    public StoreAccess(String site, List<String> seeds, long cluster, Duration lease) {
        this(site, seeds, cluster, lease, List.of());
    }
}
