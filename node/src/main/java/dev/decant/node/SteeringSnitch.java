package dev.decant.node;

import dev.decant.node.internals.MessageHooks;
import dev.decant.node.internals.PeerRequests;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.cassandra.concurrent.ScheduledExecutors;
import org.apache.cassandra.gms.Gossiper;
import org.apache.cassandra.locator.GossipingPropertyFileSnitch;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.locator.Replica;
import org.apache.cassandra.locator.ReplicaCollection;
import org.apache.cassandra.net.Verb;

/**
 * Sends reads past a replica that has stopped answering them, whether it is paused, dead or catching up. It knows within
 * milliseconds, where gossip takes about 20 seconds and the dynamic snitch learns nothing before a read has timed out.
 *
 * <p>A replica that answers again is stale and has a backlog to work off, so it is spared for twice as long as it was away.
 */
public final class SteeringSnitch extends GossipingPropertyFileSnitch {
    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long SPARED_AS_IF_SILENT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long PROBE_MILLIS = 250;

    private static final long MAX_SPARED_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final Map<InetAddressAndPort, Long> sparedUntil = new ConcurrentHashMap<>();
    /** When each replica was sent the first read since its last answer. */
    private final Map<InetAddressAndPort, Long> owingSince = new ConcurrentHashMap<>();

    @Override
    public void gossiperStarting() {
        super.gossiperStarting();
        MessageHooks.beforeSending(
                Verb.READ_REQ, (message, to) -> owingSince.computeIfAbsent(to, unused -> System.nanoTime()));
        MessageHooks.beforeHandling(Verb.READ_RSP, message -> answered(message.from()));
        ScheduledExecutors.scheduledFastTasks.scheduleWithFixedDelay(
                this::probeTheSilent, PROBE_MILLIS, PROBE_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void answered(InetAddressAndPort replica) {
        Long since = owingSince.remove(replica);
        long now = System.nanoTime();
        if (since != null && now - since > TimeUnit.MILLISECONDS.toNanos(PROBE_MILLIS)) {
            long until = now + Math.min(2 * (now - since), MAX_SPARED_NANOS);
            sparedUntil.merge(replica, until, (one, other) -> one - other > 0 ? one : other);
        }
    }

    /** A silent replica gets no more of the clients' reads, so it needs others to prove itself with. */
    private void probeTheSilent() {
        long now = System.nanoTime();
        sparedUntil.values().removeIf(until -> now - until > 0);
        owingSince.forEach((replica, since) -> {
            if (now - since > TimeUnit.MILLISECONDS.toNanos(PROBE_MILLIS) && Gossiper.instance.isAlive(replica)) {
                PeerRequests.answersReads(replica);
            }
        });
    }

    @Override
    public <C extends ReplicaCollection<? extends C>> C sortedByProximity(InetAddressAndPort self, C replicas) {
        // A snapshot, since a sort fails if the order changes under it.
        Map<InetAddressAndPort, Long> silence = new HashMap<>();
        long now = System.nanoTime();
        sparedUntil.keySet().forEach(replica -> silence.put(replica, SPARED_AS_IF_SILENT_NANOS));
        owingSince.forEach((replica, since) -> {
            if (now - since > PATIENCE_NANOS) {
                silence.merge(replica, now - since, Long::sum);
            }
        });
        C nearestFirst = super.sortedByProximity(self, replicas);
        return silence.isEmpty()
                ? nearestFirst
                : nearestFirst.sorted(
                        Comparator.comparingLong((Replica replica) -> silence.getOrDefault(replica.endpoint(), 0L)));
    }
}
