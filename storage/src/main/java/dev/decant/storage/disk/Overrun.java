package dev.decant.storage.disk;

import dev.decant.store.port.Disk.Column;
import org.rocksdb.ColumnFamilyHandle;

/** What a compaction still writes once it has been aborted. RocksDB looks for that only after so many keys, whatever their size. */
final class Overrun {
    private static final int KEYS = 1024;

    private Overrun() {}

    /** An estimate in bytes. It stays within what replicas leave free, or a full disk could never compact. */
    static long of(Database database, long nodeBytes) {
        ColumnFamilyHandle rows = database.handle(Column.ROWS);
        long bytes = database.use(rocks -> rocks.getLongProperty(rows, "rocksdb.live-sst-files-size"));
        long keys = database.use(rocks -> rocks.getLongProperty(rows, "rocksdb.estimate-num-keys"));
        return Math.min(KEYS * bytes / Math.max(KEYS, keys), Math.min(RocksEngine.FILE_BYTES, nodeBytes / 4));
    }
}
