package dev.decant.cassandra;

import dev.decant.protocol.ProtocolLimits;
import dev.decant.protocol.port.Unavailable;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Distrusts the server registry for a lease after it may have been lost, as Decant's own nodes do by staying shut.
 *
 * <p>No other site has the registry, so it is lost if a site's only node loses its disk, or two do at once. A stock node
 * does not tell whether it has. So every such restart counts, and so does the time before this process first looked.
 *
 * @param <N> a node
 */
final class CatalogRestarts<N> {
    static final long DOWN = -1;

    private record Seen(long connection, long sinceNanos) {}

    private final Duration lease;
    private final LongSupplier nanos;
    private final Map<N, Seen> seen = new HashMap<>();

    CatalogRestarts(Duration lease, LongSupplier nanos) {
        this.lease = lease;
        this.nanos = nanos;
    }

    /**
     * Call it after the registry has been read.
     *
     * @param connections for each node of this site a number that changes whenever it is connected anew, or {@link #DOWN}
     */
    void requireLeasesLapsed(Map<N, Long> connections) {
        long now = nanos.getAsLong();
        seen.keySet().retainAll(connections.keySet());
        connections.forEach((node, connection) -> seen.merge(
                node, new Seen(connection, now), (last, next) -> last.connection() == connection ? last : next));
        long changed = seen.values().stream().filter(it -> isRecent(it, now)).count();
        long away = seen.values().stream()
                .filter(it -> isRecent(it, now) || it.connection() == DOWN)
                .count();
        if (changed > 0 && away >= Math.min(2, seen.size())) {
            throw new Unavailable("the catalog's nodes may have restarted: waiting for the servers' leases to lapse");
        }
    }

    private boolean isRecent(Seen change, long now) {
        return !ProtocolLimits.leaseEndsWithin(lease, Duration.ofNanos(now - change.sinceNanos()));
    }
}
