package dev.decant.node;

import static java.util.Objects.requireNonNull;

import dev.decant.node.bulk.ChangeRecorder;
import dev.decant.node.bulk.WriteHook;
import dev.decant.node.catchup.DiskState;
import dev.decant.node.catchup.MissingRows;
import dev.decant.node.catchup.ReadGate;
import dev.decant.node.catchup.RunStatus;
import dev.decant.node.catchup.StaleDiskDetector;
import dev.decant.node.changes.ChangeLogFolder;
import dev.decant.node.compaction.Compactor;
import dev.decant.node.fence.FenceKeeper;
import dev.decant.node.fence.RetiredSites;
import dev.decant.node.integrity.DiskErrorHandler;
import dev.decant.node.integrity.InventoryKeeper;
import dev.decant.node.integrity.SSTableVerifier;
import dev.decant.node.integrity.WrittenChecksums;
import dev.decant.node.internals.CommitLogInternals;
import dev.decant.node.internals.GroupCommit;
import dev.decant.node.internals.Overrides;
import dev.decant.node.internals.Patches;
import dev.decant.node.internals.PeerRequests;
import dev.decant.node.internals.Stages;
import dev.decant.node.reads.BoundedQueryHandler;
import dev.decant.node.repair.HintPolicy;
import dev.decant.node.repair.VersionQuery;
import dev.decant.node.replication.CrossSiteWrites;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.cassandra.concurrent.ScheduledExecutors;
import org.apache.cassandra.config.CassandraRelevantProperties;
import org.apache.cassandra.db.SystemKeyspace;
import org.apache.cassandra.exceptions.StartupException;
import org.apache.cassandra.gms.Gossiper;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.schema.Schema;
import org.apache.cassandra.schema.SchemaConstants;
import org.apache.cassandra.service.CassandraDaemon;
import org.apache.cassandra.service.StorageService;
import org.apache.cassandra.utils.FBUtilities;
import org.jspecify.annotations.Nullable;

/** Stock Cassandra inside this process. No JMX port is named, so none is opened. */
final class EmbeddedCassandra extends CassandraDaemon {
    private static final long POLL_MILLIS = 50;
    /** Two seconds in which it says goodbye, four in which its last requests may time out, and two to spare. */
    private static final long LAST_MESSAGES_SECONDS = 8;

    private final NodeConfig config;
    private final DiskState disk;
    private final DiskErrorHandler errors;
    private final ChangeLogFolder changeLog;
    private final InventoryKeeper inventory;
    private final ReadGate gate = new ReadGate();
    private @Nullable StaleDiskDetector staleDiskDetector;
    private @Nullable ChangeRecorder changes;
    private @Nullable RetiredSites retiredSites;
    private @Nullable FenceKeeper fence;

    private EmbeddedCassandra(
            NodeConfig config,
            DiskState disk,
            DiskErrorHandler errors,
            ChangeLogFolder changeLog,
            InventoryKeeper inventory) {
        super(true);
        this.inventory = inventory;
        this.changeLog = changeLog;
        this.config = config;
        this.disk = disk;
        this.errors = errors;
    }

    /** Replays the commit log and joins gossip. The node takes writes, but answers neither reads nor clients. */
    static EmbeddedCassandra joinRing(
            NodeConfig config,
            DiskState disk,
            DiskErrorHandler errors,
            ChangeLogFolder changeLog,
            InventoryKeeper inventory) {
        EmbeddedCassandra daemon = new EmbeddedCassandra(config, disk, errors, changeLog, inventory);
        daemon.activate();
        daemon.fence().start();
        // Past this count, hints for a site that is cut off would make the node refuse its own site's writes.
        Overrides.liftLimitOnHintsInProgress();
        HintPolicy.limitHints();
        VersionQuery.startAnswering();
        BoundedQueryHandler.install();
        StorageService.instance.addPreShutdownHook(() -> ScheduledExecutors.scheduledFastTasks.schedule(
                Overrides::abandonConnections, LAST_MESSAGES_SECONDS, TimeUnit.SECONDS));
        return daemon;
    }

    /** Cassandra's first step, before it starts the commit log. */
    @Override
    public void applyConfig() {
        super.applyConfig();
        CommitLogInternals.chooseWriter();
        GroupCommit.install();
    }

    /** Cassandra's last step before it reads the disk or listens. */
    @Override
    public void runStartupChecks() {
        retiredSites = RetiredSites.among(config.members());
        installWritePath();
        gate.shut();
        startRememberingPeersDisks();
        RunStatus.publish(gate);
        installFence();
        HintPolicy.install();
        Patches.filterStreams(MissingRows::new);
        Overrides.handleDiskErrorsWith(errors);
        WrittenChecksums.start(errors::restartIntact);
        super.runStartupChecks();
        if (SystemKeyspace.getLocalHostId() == null) {
            Overrides.saveHostId(SavedRing.hostIdOf(FBUtilities.getBroadcastAddressAndPort()));
        }
        completeSavedRing();
    }

    private void completeSavedRing() {
        try {
            SavedRing.complete(
                    config.members(),
                    Stream.concat(config.neighbours().stream(), config.distant().stream())
                            .toList());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Cassandra's last step before it opens the tables and replays the commit log. */
    @Override
    public void scrubDataDirectories() throws StartupException {
        super.scrubDataDirectories();
        changes = ChangeRecorder.start(changeLog);
        Compactor.takeOverTables();
        inventory.unopened().ifPresent(file -> errors.handleUnopened(file, disk));
        inventory.start();
        if (disk == DiskState.DAMAGED) {
            replayAllButSystem();
        }
        SSTableVerifier.start(config.dataDir(), errors, disk);
    }

    /** The commit log may be another node's, and would then bring that one's token. */
    private static void replayAllButSystem() {
        CassandraRelevantProperties.COMMIT_LOG_REPLAY_LIST.setString(Schema.instance.getKeyspaces().stream()
                .filter(name -> !name.equals(SchemaConstants.SYSTEM_KEYSPACE_NAME))
                .collect(Collectors.joining(",")));
    }

    ChangeRecorder changes() {
        return requireNonNull(changes);
    }

    private void installWritePath() {
        try {
            Set<InetAddressAndPort> otherSites = Set.copyOf(PeerRequests.resolve(config.distant()));
            WriteHook.markWritesOf(otherSites, retiredSites().arrivals());
            CrossSiteWrites crossSite =
                    new CrossSiteWrites(otherSites, retiredSites().arrivals());
            crossSite.install();
            Stages.replaceExecutors(crossSite::takes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void installFence() {
        try {
            fence = new FenceKeeper(
                    retiredSites(),
                    PeerRequests.resolve(config.neighbours()),
                    PeerRequests.resolve(config.distant()),
                    config.readFenceCopy(),
                    disk == DiskState.INTACT,
                    !config.lease().isZero());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    RetiredSites retiredSites() {
        return requireNonNull(retiredSites);
    }

    FenceKeeper fence() {
        return requireNonNull(fence);
    }

    private void startRememberingPeersDisks() {
        try {
            List<List<InetAddressAndPort>> otherSites = new ArrayList<>();
            for (List<String> site : config.distantBySite()) {
                otherSites.add(PeerRequests.resolve(site));
            }
            staleDiskDetector =
                    new StaleDiskDetector(config.dataDir(), PeerRequests.resolve(config.neighbours()), otherSites);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    StaleDiskDetector staleDiskDetector() {
        return requireNonNull(staleDiskDetector);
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
        Overrides.refreshSpeculationDelays();
        fence().caughtUp();
        gate.open();
    }

    void openToClients() {
        startNativeTransport();
    }
}
