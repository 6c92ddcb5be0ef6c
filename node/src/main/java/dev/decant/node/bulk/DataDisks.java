package dev.decant.node.bulk;

import dev.decant.node.bulk.DiskSpace.Reservation;
import dev.decant.protocol.port.BulkTransfer.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileStore;
import java.util.List;
import java.util.stream.Stream;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.Directories;
import org.apache.cassandra.db.memtable.Memtable;
import org.apache.cassandra.io.util.File;
import org.apache.cassandra.locator.NetworkTopologyStrategy;
import org.apache.cassandra.metrics.StorageMetrics;

/** The room on this node's disks, and how much of it each kind of work must leave. */
public final class DataDisks {
    /** Loads leave a twentieth of the disks for clients' writes, but no more than this. */
    private static final long MOST_RESERVE = 8L << 30;

    /** Three segments of the commit log, and hints. */
    private static final long LEAST_RESERVE = 112 << 20;

    private static final List<FileStore> DISKS = Stream.of(DatabaseDescriptor.getAllDataFileLocations())
            .map(folder -> Directories.getFileStore(new File(folder)))
            .distinct()
            .toList();
    private static final DiskSpace SPACE = new DiskSpace(DataDisks::freeBytes);

    private DataDisks() {}

    @FunctionalInterface
    interface Action {
        void run() throws IOException;
    }

    static void unchecked(Action action) {
        try {
            action.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** What the files of all tables take. */
    public static long usedBytes() {
        return StorageMetrics.load.getCount();
    }

    static Disk of(ColumnFamilyStore store) {
        int copies = ((NetworkTopologyStrategy) store.keyspace.getReplicationStrategy())
                .getReplicationFactor(DatabaseDescriptor.getLocalDataCenter())
                .allReplicas;
        return new Disk(store.metric.totalDiskSpaceUsed.getCount(), freeBytes(), copies);
    }

    public static long freeBytes() {
        return sum(FileStore::getUsableSpace);
    }

    /** How much more moves may bring. */
    static long roomForMoves() {
        return Math.max(0, SPACE.unpromised() - leftByMoves());
    }

    static Reservation reserveForMove(long bytes) {
        return SPACE.reserve(bytes, DataDisks::leftByMoves);
    }

    /** A rewrite gives back more than it takes, so it may use the room that moves leave. */
    public static Reservation reserveForRewrite(long bytes) {
        return SPACE.reserve(bytes, DataDisks::neededToFlush);
    }

    private static long leftByMoves() {
        return Math.max(Math.min(MOST_RESERVE, sum(FileStore::getTotalSpace) / 20), LEAST_RESERVE + neededToFlush());
    }

    /** Cassandra ends at a flush that would leave less than its own minimum. */
    private static long neededToFlush() {
        long bytes = DatabaseDescriptor.getMinFreeSpacePerDriveInBytes();
        for (ColumnFamilyStore store : ColumnFamilyStore.all()) {
            for (Memtable memtable : store.getTracker().getView().getAllMemtables()) {
                bytes += memtable.getLiveDataSize();
            }
        }
        return bytes;
    }

    private interface Measure {
        long of(FileStore disk) throws IOException;
    }

    private static long sum(Measure measure) {
        try {
            long sum = 0;
            for (FileStore disk : DISKS) {
                sum += measure.of(disk);
            }
            return sum;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
