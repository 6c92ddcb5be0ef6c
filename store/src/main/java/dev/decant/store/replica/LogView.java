package dev.decant.store.replica;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;

/** A replica's logs at one moment, with what else a {@link BatchReader} needs. */
interface LogView {
    LogVector vector();

    LogVector trimmed();

    List<Long> heldLogs();

    ShardRecord shard(Shard shard);

    /** The shards that had entries beyond the vector which the log has dropped. */
    List<ShardRecord> trimmedBeyond(LogVector since);

    /** Shows each chunk that ends beyond the position, with the position of its last entry. */
    void chunks(long log, long beyond, BiPredicate<Long, LogChunk> visitor);

    /** A row that covers all of the key's entries. */
    Optional<Row> get(Shard shard, Key key);
}
