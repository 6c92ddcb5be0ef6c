package dev.decant.storage.disk;

import dev.decant.store.port.Disk.Column;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.LevelMetaData;
import org.rocksdb.SstFileMetaData;

/**
 * Merges neighbouring small files of rows, once a database has many. Each ingest leaves one in the last level, where RocksDB
 * leaves it alone until rows from above are merged into it, and the more files there are, the longer each later ingest stops all writers.
 */
final class SmallFiles {
    static final int MANY = 1000;

    private static final int LEAST_MERGED = 3;

    private final Database database;
    private final int many;
    private volatile long filesWhenDone;

    SmallFiles(Database database, int many) {
        this.database = database;
        this.many = many;
    }

    /** Blocks while it compacts. One thread calls it, every second or so. */
    void merge(BooleanSupplier isHeld) {
        long files = count();
        if (files < filesWhenDone) {
            filesWhenDone = files;
        }
        if (!areMany() || isHeld.getAsBoolean()) {
            return;
        }
        // Only some at a time, since the space of purges waits for the same thread.
        int saved = 0;
        for (List<SstFileMetaData> run : longestRunsFirst()) {
            KeyRange range = new KeyRange(
                    Column.ROWS,
                    run.get(0).smallestKey(),
                    run.get(run.size() - 1).largestKey());
            if (saved > many / 10 || isHeld.getAsBoolean() || !range.compact(database)) {
                return;
            }
            saved += run.size() - 1;
        }
        filesWhenDone = count();
    }

    boolean areMany() {
        long files = count();
        return files >= many && files > filesWhenDone + many / 10;
    }

    private long count() {
        ColumnFamilyHandle rows = database.handle(Column.ROWS);
        return Long.parseLong(database.use(
                rocks -> rocks.getProperty(rows, "rocksdb.num-files-at-level" + (rocks.numberLevels(rows) - 1))));
    }

    /** Neighbours that would fit in one file. */
    private List<List<SstFileMetaData>> longestRunsFirst() {
        List<LevelMetaData> levels = database.use(rocks ->
                rocks.getColumnFamilyMetaData(database.handle(Column.ROWS)).levels());
        List<List<SstFileMetaData>> runs = new ArrayList<>();
        long bytes = 0;
        for (SstFileMetaData file : levels.get(levels.size() - 1).files()) {
            if (runs.isEmpty() || bytes + file.size() > RocksEngine.FILE_BYTES) {
                runs.add(new ArrayList<>());
                bytes = 0;
            }
            runs.get(runs.size() - 1).add(file);
            bytes += file.size();
        }
        return runs.stream()
                .filter(run -> run.size() >= LEAST_MERGED)
                .sorted(Comparator.comparingInt(run -> -run.size()))
                .toList();
    }
}
