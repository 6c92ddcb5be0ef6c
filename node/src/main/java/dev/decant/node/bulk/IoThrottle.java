package dev.decant.node.bulk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.transform.Transformation;
import org.apache.cassandra.io.util.File;

/**
 * Spreads one compaction or flush out. Left alone it writes hundreds of megabytes into the page cache and syncs them at
 * its end, with the commit log waiting behind: {@code trickle_fsync} skips compressed files.
 */
final class IoThrottle {
    private static final int PIECE_BYTES = 512 << 10;
    private static final int PIECES_A_LOOK = 8;

    private static final long LONGEST_REST_NANOS = 200_000_000;
    private static final String DATA = "Data.db";

    private final ColumnFamilyStore store;
    private final IntSupplier restForWork;
    private final CpuYielder yielder = new CpuYielder();
    private List<Path> unfinished = List.of();
    private long workingSince = System.nanoTime();
    private long bytes;
    private long pieces;

    /** @param restForWork how many times as long as it worked it should rest */
    IoThrottle(ColumnFamilyStore store, IntSupplier restForWork) {
        this.store = store;
        this.restForWork = restForWork;
    }

    UnfilteredRowIterator watch(UnfilteredRowIterator partition) {
        return Transformation.apply(partition, new Transformation<UnfilteredRowIterator>() {
            @Override
            protected Row applyToRow(Row row) {
                passed(row.dataSize());
                return row;
            }
        });
    }

    private void passed(int rowBytes) {
        yielder.offerCore();
        bytes += rowBytes;
        if (bytes >= PIECE_BYTES) {
            bytes = 0;
            unfinished = pieces++ % PIECES_A_LOOK == 0 ? findUnfinished() : unfinished;
            unfinished.forEach(IoThrottle::sync);
            LockSupport.parkNanos(
                    Math.min(LONGEST_REST_NANOS, restForWork.getAsInt() * (System.nanoTime() - workingSince)));
            workingSince = System.nanoTime();
        }
    }

    /** Neither tells what it writes to, but an SSTable gets its table of contents last. */
    private List<Path> findUnfinished() {
        List<Path> found = new ArrayList<>();
        for (File folder : store.getDirectories().getCFDirectories()) {
            String[] listed = folder.toJavaIOFile().list();
            Set<String> names = listed == null ? Set.of() : Set.copyOf(List.of(listed));
            names.stream()
                    .filter(name -> name.endsWith(DATA) && !names.contains(name.replace(DATA, "TOC.txt")))
                    .forEach(name -> found.add(folder.toPath().resolve(name)));
        }
        return found;
    }

    private static void sync(Path path) {
        try (FileChannel file = FileChannel.open(path)) {
            LinuxCalls.writeOut(file);
        } catch (IOException gone) {
            // Only smoothness rests on this. The file's writer syncs it too, and hears of any error itself.
        }
    }
}
