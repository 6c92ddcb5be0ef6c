package dev.decant.node.bulk;

import dev.decant.core.port.Bulk.Disk;
import dev.decant.core.port.Unavailable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileStore;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.Directories;

/** The room on the disks of a table. */
final class Disks {
    /** What loads leave for clients' writes and for compaction: a twentieth of the disks, but no more than this. */
    private static final long MOST_RESERVE = 8L << 30;

    private Disks() {}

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

    static Disk of(ColumnFamilyStore store) {
        return new Disk(store.metric.totalDiskSpaceUsed.getCount(), sum(store, FileStore::getUsableSpace));
    }

    static void requireRoom(ColumnFamilyStore store, long bytes) {
        long free = sum(store, FileStore::getUsableSpace);
        long reserve = Math.min(MOST_RESERVE, sum(store, FileStore::getTotalSpace) / 20);
        if (free - bytes < reserve) {
            throw new Unavailable("its disk is nearly full: %d MiB are free, and moves must leave %d MiB"
                    .formatted(free >> 20, reserve >> 20));
        }
    }

    private interface Measure {
        long of(FileStore disk) throws IOException;
    }

    private static long sum(ColumnFamilyStore store, Measure measure) {
        try {
            long sum = 0;
            for (FileStore disk : store.getDirectories().allFileStores(Directories::getFileStore)) {
                sum += measure.of(disk);
            }
            return sum;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
