package dev.decant.storage.disk;

/**
 * Empties the write buffers once a burst of writes is over. A start reads the whole write-ahead log, which would otherwise keep the
 * end of that burst for as long as later writes are few. Under steady, heavy writes it does nothing, so files get no smaller.
 */
final class CalmFlush {
    private static final long LEAST_BYTES = 4 << 20;

    /** It is calm if the writes since the last look are no more than one part in so many of the buffers. */
    private static final int CALM_SHARE = 10;

    private final Database database;
    private long lastBytes;

    CalmFlush(Database database) {
        this.database = database;
    }

    /** Blocks while it flushes. One thread calls it, every ten seconds or so. */
    void look() {
        long bytes = database.use(rocks -> rocks.getAggregatedLongProperty("rocksdb.cur-size-active-mem-table"));
        boolean isCalm = bytes >= lastBytes && bytes - lastBytes <= bytes / CALM_SHARE;
        lastBytes = bytes;
        if (isCalm && bytes >= LEAST_BYTES) {
            database.flush();
            lastBytes = 0;
        }
    }
}
