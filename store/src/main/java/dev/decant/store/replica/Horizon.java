package dev.decant.store.replica;

import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.port.Unavailable;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import java.util.HexFormat;

/**
 * Which records of purged shards a replica may have only on its disk. See {@link OldRecords}.
 *
 * @param millis no such shard's storage was ordered later, by its id. It is negative while all records are in memory
 * @param trimmed covers what the logs have dropped of those shards
 * @param recall has them read into memory again. Any thread may run it
 */
record Horizon(long millis, LogVector trimmed, Runnable recall) {
    static final Horizon NONE = new Horizon(-1, LogVector.EMPTY, () -> {});

    static long millisOf(Shard shard) {
        return Layout.isStorageId(shard.storage())
                ? HexFormat.fromHexDigitsToLong(OrderRank.makerOf(shard.storage()), 0, 11)
                : Long.MAX_VALUE;
    }

    boolean hidesAny() {
        return millis >= 0;
    }

    Horizon hiding(ShardRecord record, Runnable newRecall) {
        return new Horizon(Math.max(millis, millisOf(record.shard())), trimmed.raise(record.trimmed()), newRecall);
    }

    /** For a shard that has no record in memory. To call it unknown while it is purged would let its rows come back. */
    void requireUnknown(Shard shard) {
        if (hidesAny() && millisOf(shard) <= millis) {
            recall.run();
            throw new Unavailable("it is reading its records of old copies");
        }
    }
}
