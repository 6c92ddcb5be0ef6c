package dev.decant.storage.disk;

import dev.decant.store.port.Disk.Column;
import java.lang.reflect.Constructor;
import java.util.concurrent.atomic.AtomicLong;
import org.rocksdb.MutableColumnFamilyOptions;

/**
 * Has a flush leave its rows in the block cache while rows are being read. Else each flush sends the reads of all busy keys to
 * other threads and the files. An import finds no rows, and so pushes none out of the cache. Journal 2300.
 */
final class WarmFlush {
    static final int FEWEST_ROWS = 1024;

    /** A block has several rows, and one that must be read again costs over ten that are kept in vain. */
    private static final int WRITTEN_FOR_EACH_FOUND = 16;

    private final Database database;
    private final AtomicLong found = new AtomicLong();
    private final AtomicLong written = new AtomicLong();
    private boolean isOn;

    WarmFlush(Database database) {
        this.database = database;
    }

    void countFound(int rows) {
        found.addAndGet(rows);
    }

    void countWritten(int rows) {
        written.addAndGet(rows);
    }

    /** Blocks while it changes the option. One thread calls it, every ten seconds or so. */
    void look() {
        if (written.get() < FEWEST_ROWS) {
            return;
        }
        boolean isWanted = found.getAndSet(0) * WRITTEN_FOR_EACH_FOUND >= written.getAndSet(0);
        if (isWanted != isOn) {
            isOn = isWanted;
            MutableColumnFamilyOptions option =
                    tableOption("prepopulate_block_cache=" + (isWanted ? "kFlushOnly" : "kDisable"));
            database.run(rocks -> rocks.setOptions(database.handle(Column.ROWS), option));
        }
    }

    /** Java's builder knows no option of tables. */
    private static MutableColumnFamilyOptions tableOption(String setting) {
        try {
            Constructor<MutableColumnFamilyOptions> make =
                    MutableColumnFamilyOptions.class.getDeclaredConstructor(String[].class, String[].class);
            make.setAccessible(true);
            return make.newInstance(new String[] {"block_based_table_factory"}, new String[] {"{" + setting + "}"});
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("this release of RocksDB makes its options otherwise", e);
        }
    }
}
