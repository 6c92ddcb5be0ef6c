package dev.decant.node.catchup;

import com.google.common.primitives.Longs;
import dev.decant.node.internals.EchoQuery;
import dev.decant.node.internals.Heartbeats;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.apache.cassandra.concurrent.ScheduledExecutors;
import org.apache.cassandra.gms.Gossiper;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.service.StorageService;
import org.apache.cassandra.utils.FBUtilities;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gossip ignores a node whose heartbeat is behind one that it has heard from that address. On an emptied, old or damaged
 * disk the heartbeat's generation comes from the clock, which may show any time. So the node asks what its peers have heard.
 */
public final class GossipGeneration {
    private static final Logger LOG = LoggerFactory.getLogger(GossipGeneration.class);
    private static final EchoQuery HEARTBEAT = new EchoQuery("decant.heartbeat");

    private GossipGeneration() {}

    /** Once the node gossips. It never stops asking, since the peer that heard an earlier run may be away for long. */
    public static void keepAheadOfEarlierRuns() {
        HEARTBEAT.answerWith((from, question) -> Longs.toByteArray(Heartbeats.of(from)));
        ScheduledExecutors.optionalTasks.scheduleWithFixedDelay(GossipGeneration::askAPeer, 0, 1, TimeUnit.SECONDS);
    }

    private static void askAPeer() {
        List<InetAddressAndPort> peers = Gossiper.instance.getLiveMembers().stream()
                .filter(peer -> !peer.equals(FBUtilities.getBroadcastAddressAndPort()))
                .toList();
        if (!peers.isEmpty()) {
            HEARTBEAT
                    .ask(peers.get(ThreadLocalRandom.current().nextInt(peers.size())), new byte[1])
                    .thenAcceptAsync(
                            answer -> answer.map(Longs::fromByteArray).ifPresent(GossipGeneration::overtake),
                            ScheduledExecutors.optionalTasks);
        }
    }

    private static void overtake(long heard) {
        InetAddressAndPort self = FBUtilities.getBroadcastAddressAndPort();
        if (heard > Heartbeats.of(self) && !StorageService.instance.isShutdown()) {
            LOG.warn("The other nodes have heard a later heartbeat from this address: taking a later generation");
            while (heard >>> Integer.SIZE >= Gossiper.instance.getCurrentGenerationNumber(self)) {
                Gossiper.instance.forceNewerGeneration();
            }
        }
    }
}
