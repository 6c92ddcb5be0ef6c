package dev.decant.node;

import dev.decant.node.bulk.ChangeRecorder;
import dev.decant.node.bulk.LogSegments;
import dev.decant.node.bulk.WriteHook;
import dev.decant.node.catchup.Disk;
import dev.decant.node.catchup.ReadGate;
import dev.decant.node.catchup.Witnesses;
import dev.decant.node.changes.ChangeLogFolder;
import dev.decant.node.hints.HintPacing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.apache.cassandra.config.Config.DiskFailurePolicy;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.SystemKeyspace;
import org.apache.cassandra.exceptions.StartupException;
import org.apache.cassandra.gms.Gossiper;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.service.CassandraDaemon;
import org.apache.cassandra.service.StorageProxy;
import org.apache.cassandra.utils.FBUtilities;

/** Stock Cassandra inside this process. No JMX port is named, so none is opened. */
final class Daemon extends CassandraDaemon {
    private static final long POLL_MILLIS = 50;

    private final NodeConfig config;
    private final Disk disk;
    private final ChangeLogFolder changeLog;
    private final ReadGate gate = new ReadGate();
    private DiskFailurePolicy configuredPolicy;
    private Witnesses witnesses;
    private ChangeRecorder changes;

    private Daemon(NodeConfig config, Disk disk, ChangeLogFolder changeLog) {
        super(true);
        this.changeLog = changeLog;
        this.config = config;
        this.disk = disk;
    }

    /** Replays the commit log and joins gossip. The node takes writes, but answers neither reads nor clients. */
    static Daemon joinRing(NodeConfig config, Disk disk, ChangeLogFolder changeLog) {
        Daemon daemon = new Daemon(config, disk, changeLog);
        daemon.activate();
        DatabaseDescriptor.setDiskFailurePolicy(daemon.configuredPolicy);
        // Past this count, hints for a site that is cut off would make the node refuse its own site's writes.
        StorageProxy.instance.setMaxHintsInProgress(Integer.MAX_VALUE);
        SpareReads.install();
        return daemon;
    }

    /** Cassandra's last step before it reads the disk or listens. */
    @Override
    public void runStartupChecks() {
        markRemoteWrites();
        gate.shut();
        becomeWitness();
        HintPacing.install();
        LogSegments.forgetLastRun();
        configuredPolicy = DatabaseDescriptor.getDiskFailurePolicy();
        if (disk != Disk.INTACT) {
            // Pass over the files that cannot be read: whatever they held is about to be pulled.
            DatabaseDescriptor.setDiskFailurePolicy(DiskFailurePolicy.ignore);
        }
        super.runStartupChecks();
        if (SystemKeyspace.getLocalHostId() == null) {
            // The same on every disk, so that an emptied node is still itself to drivers, and still gets its hints.
            String name = DatabaseDescriptor.getClusterName() + FBUtilities.getBroadcastAddressAndPort();
            SystemKeyspace.persistLocalMetadata(() -> UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8)));
        }
    }

    /** Cassandra's last step before it opens the tables and replays the commit log. */
    @Override
    public void scrubDataDirectories() throws StartupException {
        super.scrubDataDirectories();
        changes = ChangeRecorder.start(changeLog);
    }

    ChangeRecorder changes() {
        return changes;
    }

    private void markRemoteWrites() {
        try {
            WriteHook.markWritesOf(Set.copyOf(Peers.resolve(config.distant())));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void becomeWitness() {
        try {
            witnesses = new Witnesses(
                    config.dataDir(), Peers.resolve(config.neighbours()), Peers.resolve(config.distant()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Witnesses witnesses() {
        return witnesses;
    }

    void awaitAlive(List<InetAddressAndPort> peers, Duration atMost) throws InterruptedException {
        for (long left = atMost.toMillis(); left > 0; left -= POLL_MILLIS) {
            if (Gossiper.instance.getLiveTokenOwners().containsAll(peers)) {
                return;
            }
            Thread.sleep(POLL_MILLIS);
        }
    }

    void openToReplicas() {
        // Cassandra's first run of this comes some seconds later, and until then it would wait long for a silent
        // replica.
        SPECULATION_THRESHOLD_UPDATER.run();
        gate.open();
    }

    void openToClients() {
        startNativeTransport();
    }
}
