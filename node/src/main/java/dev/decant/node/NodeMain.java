package dev.decant.node;

import dev.decant.node.bulk.BulkPort;
import dev.decant.node.bulk.BulkService;
import dev.decant.node.bulk.StatusGossip;
import dev.decant.node.catchup.CatchUp;
import dev.decant.node.catchup.DiskContinuityMarker;
import dev.decant.node.catchup.DiskState;
import dev.decant.node.catchup.GossipGeneration;
import dev.decant.node.catchup.OrderToGoOn;
import dev.decant.node.changes.ChangeLogFolder;
import dev.decant.node.changes.ChangeLogFolder.History;
import dev.decant.node.compaction.Compactor;
import dev.decant.node.integrity.CommitLogProgress;
import dev.decant.node.integrity.CommitLogReach;
import dev.decant.node.integrity.DiskCheck;
import dev.decant.node.integrity.DiskErrorHandler;
import dev.decant.node.integrity.DiskOwner;
import dev.decant.node.integrity.DiskWatchdog;
import dev.decant.node.integrity.Inventory;
import dev.decant.node.integrity.InventoryKeeper;
import dev.decant.node.integrity.Quarantine;
import dev.decant.node.internals.Patches;
import dev.decant.node.internals.PeerRequests;
import dev.decant.os.FolderLock;
import dev.decant.os.ProcessRestart;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.cassandra.db.commitlog.CommitLog;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.utils.JVMStabilityInspector;

/** One storage node: {@code NodeMain CONFIG_FOLDER [--founding]}. Its CQL port opens last, so open means ready. */
public final class NodeMain {
    private static final String FOUNDING = "--founding";
    private static final Duration A_FEW_GOSSIP_ROUNDS = Duration.ofSeconds(3);
    private static final Duration UNTIL_A_KILLED_RUN_IS_GONE = Duration.ofSeconds(10);
    private static final Duration FOR_EVER = Duration.ofMillis(Long.MAX_VALUE);

    private NodeMain() {}

    public static void main(String[] args) {
        try {
            start(NodeConfig.read(Path.of(args[0]), List.of(args).contains(FOUNDING)));
        } catch (Throwable failure) {
            // Cassandra's threads would keep a half-started node alive, and its shutdown hook can hang on one.
            failure.printStackTrace();
            Runtime.getRuntime().halt(1);
        }
    }

    private static void start(NodeConfig config) throws IOException, InterruptedException {
        // First: a second process would replay and delete the commit log that the first is writing.
        FolderLock.take(config.dataDir(), UNTIL_A_KILLED_RUN_IS_GONE);
        FolderLock.take(config.runDir(), UNTIL_A_KILLED_RUN_IS_GONE);
        // Early, or it would delete an order that is given while the node starts.
        OrderToGoOn goOn = new OrderToGoOn(config.runDir());
        VersionCheck.require(VersionCheck.cassandraVersion(), config.dataDir());
        Patches.install();
        DiskOwner owner = new DiskOwner(config.dataDir(), config.name());
        owner.refuseAnothersDisk();
        DiskContinuityMarker marker = DiskContinuityMarker.of(config.name(), config.dataDir(), config.runDir());
        CommitLogProgress progress = new CommitLogProgress(config.runDir());
        Inventory inventory = new Inventory(config.dataDir(), config.runDir());
        DiskCheck check = new DiskCheck(config.dataDir(), marker, progress, inventory, config.hasPeers());
        boolean isFounding = config.founding() && isEmpty(config.dataDir());
        if (isFounding) {
            // Before anything is on the disk, as the next start is then no founding.
            config.readFenceCopy().clear();
        }
        DiskState disk = isFounding ? DiskState.INTACT : check.run(marker.judge());
        owner.claim();
        VersionCheck.mark(config.dataDir());
        StartupProperties.prepare(config, disk);
        // A later run that thought it was founding would believe an empty disk.
        ProcessRestart restart = new ProcessRestart(FOUNDING);
        Quarantine quarantine = new Quarantine(config.dataDir());
        DiskErrorHandler errors = new DiskErrorHandler(marker, quarantine, restart, config.hasPeers());
        EmbeddedCassandra daemon;
        try {
            daemon = EmbeddedCassandra.joinRing(
                    config,
                    disk,
                    errors,
                    openChangeLog(config, isFounding, disk),
                    new InventoryKeeper(config.dataDir(), inventory));
        } catch (RuntimeException failure) {
            // Damage in a system table comes out here, and this hands it to the handler.
            JVMStabilityInspector.inspectThrowable(failure);
            errors.handleFailedStart(failure, config.dataDir());
            if (disk != DiskState.DAMAGED && check.hasUnfinishedCompactions()) {
                errors.restartDamaged("the log of a compaction may be damaged: " + failure);
            }
            throw failure;
        }

        List<InetAddressAndPort> neighbours = PeerRequests.resolve(config.neighbours());
        DiskWatchdog.NODE.start(neighbours);
        Compactor compactor = new Compactor();
        compactor.start();
        StatusGossip status = new StatusGossip(config.members(), quarantine::size, compactor::pending);
        List<InetAddressAndPort> distant = PeerRequests.resolve(config.distant());
        // Before the catch-up, which may wait for a lost site until a mover fences that, or for word of who is retired.
        BulkPort bulk = BulkPort.open(config.bulkPort(), config.secrets(), daemon.fence());
        GossipGeneration.keepAheadOfEarlierRuns();
        daemon.staleDiskDetector().start(disk, errors::restartDamaged);
        if (isFounding) {
            daemon.staleDiskDetector().awaitEveryWitness();
        } else if (disk == DiskState.INTACT) {
            daemon.staleDiskDetector().askBriefly();
        }
        daemon.fence().passOverSilentSitesIf(goOn::isGiven);
        new CatchUp(
                        daemon.staleDiskDetector(),
                        goOn,
                        neighbours,
                        distant,
                        config.lease(),
                        daemon.retiredSites(),
                        daemon.fence()::isFencedBy)
                .run(disk);
        progress.follow(CommitLog.instance, marker::countNote);
        inventory.afterEachNote(marker::countNote);
        CommitLogReach.follow(CommitLog.instance, config.dataDir());
        marker.start();
        daemon.staleDiskDetector().caughtUp();
        daemon.openToReplicas();

        // Until it has seen its neighbours, the node could only refuse its clients.
        daemon.awaitAlive(neighbours, config.founding() ? FOR_EVER : A_FEW_GOSSIP_ROUNDS);
        if (config.founding()) {
            daemon.awaitAlive(distant, FOR_EVER);
        }
        BulkService.start(bulk, daemon.changes(), status);
        status.sayUp();
        daemon.openToClients();
    }

    private static ChangeLogFolder openChangeLog(NodeConfig config, boolean isFounding, DiskState disk)
            throws IOException {
        History history =
                switch (disk) {
                    case INTACT -> isFounding ? History.FOUNDING : History.UNTOUCHED;
                    case UNPROVEN, DAMAGED -> History.ALTERED;
                };
        return new ChangeLogFolder(config.dataDir().resolve("changes"), config.changeLogBytes(), history);
    }

    private static boolean isEmpty(Path folder) throws IOException {
        try (Stream<Path> files = Files.find(folder, Integer.MAX_VALUE, (path, is) -> is.isRegularFile())) {
            return files.findAny().isEmpty();
        }
    }
}
