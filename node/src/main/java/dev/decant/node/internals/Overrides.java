package dev.decant.node.internals;

import io.netty.util.concurrent.Promise;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.cql3.QueryProcessor;
import org.apache.cassandra.db.Keyspace;
import org.apache.cassandra.db.SystemKeyspace;
import org.apache.cassandra.gms.ApplicationState;
import org.apache.cassandra.gms.Gossiper;
import org.apache.cassandra.gms.VersionGenerator;
import org.apache.cassandra.gms.VersionedValue;
import org.apache.cassandra.io.FSErrorHandler;
import org.apache.cassandra.io.util.FileUtils;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.net.OutboundConnection;
import org.apache.cassandra.net.OutboundConnections;
import org.apache.cassandra.schema.SchemaConstants;
import org.apache.cassandra.service.CassandraDaemon;
import org.apache.cassandra.service.StorageProxy;
import org.apache.cassandra.utils.FBUtilities;

/** Sets what Cassandra means to set by itself, and has no setting for. */
public final class Overrides {
    private Overrides() {}

    /** In the place of the handler that follows {@code disk_failure_policy}. Call it after Cassandra has installed that one. */
    public static void handleDiskErrorsWith(FSErrorHandler handler) {
        FileUtils.setFSErrorHandler(handler);
    }

    /** Only on a disk that has no host id yet, and before Cassandra draws a random one. */
    public static void saveHostId(UUID id) {
        SystemKeyspace.persistLocalMetadata(() -> id);
        // That leaves the id out if there is a commit log to replay.
        SystemKeyspace.setLocalHostId(id);
    }

    /** As gossip would, with all that a driver needs to count the peer. It shares this node's rack and ports. */
    public static void savePeer(InetAddressAndPort peer, UUID hostId, String site, long token) {
        QueryProcessor.executeInternal(
                "INSERT INTO system.peers_v2 (peer, peer_port, host_id, data_center, rack, tokens, native_address,"
                        + " native_port, release_version, schema_version) VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
                peer.getAddress(),
                peer.getPort(),
                hostId,
                site,
                DatabaseDescriptor.getEndpointSnitch().getLocalRack(),
                Set.of(Long.toString(token)),
                peer.getAddress(),
                DatabaseDescriptor.getNativeTransportPort(),
                FBUtilities.getReleaseVersionString(),
                SchemaConstants.emptyVersion);
    }

    /** Cassandra allows it a moment later, just before it replays the commit log. */
    public static void allowKeyspacesToOpen() {
        Keyspace.setInitialized();
    }

    /**
     * A node that stops tries to deliver its last messages, and waits up to a minute for a peer that is silent. This ends
     * that wait. What was not sent is lost, as in a kill, and its writes have become hints.
     */
    public static void abandonConnections() {
        for (OutboundConnections peer :
                MessagingService.instance().channelManagers.values()) {
            for (OutboundConnection connection : List.of(peer.urgent, peer.small, peer.large)) {
                ((Promise<Void>) connection.close(/* flushQueue= */ false)).trySuccess(null);
            }
        }
    }

    public static void liftLimitOnHintsInProgress() {
        StorageProxy.instance.setMaxHintsInProgress(Integer.MAX_VALUE);
    }

    public static void liftHintThrottle() {
        DatabaseDescriptor.setHintedHandoffThrottleInKiB(0);
    }

    /** Has Cassandra work out now, for every table, how long a read waits before a spare replica is asked. */
    public static void refreshSpeculationDelays() {
        CassandraDaemon.SPECULATION_THRESHOLD_UPDATER.run();
    }

    /** For the states that Cassandra leaves to others, whose values it has no factory for. */
    public static void gossip(ApplicationState key, String value) {
        Gossiper.instance.addLocalApplicationState(
                key, VersionedValue.unsafeMakeVersionedValue(value, VersionGenerator.getNextVersion()));
    }
}
