package dev.decant.store.replica;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** A replica at one moment: rows, log, vector and shards all agree. Reading it blocks, so that belongs inside {@link Workers}. */
public interface ReplicaSnapshot extends AutoCloseable {
    /**
     * @param keys in order, each once. A later page may have one again
     * @param next what to ask beyond for the next page, unless this is the last
     */
    record LoggedKeys(List<Key> keys, Optional<LogVector> next) {}

    LogVector vector();

    ShardRecord shard(Shard shard);

    Optional<Row> get(Shard shard, Key key);

    /** Shows the visitor each row from that key up to, and without, the hash {@code to}, while it returns true. */
    void scan(Shard shard, Key from, long to, Predicate<Row> visitor);

    /**
     * The keys of about {@code limit} of the shard's entries beyond a vector. Any row of the shard is then among those keys, or
     * came by a fill, or is one that every replica which covers the vector has. Empty if the log does not reach back so far.
     */
    Optional<LoggedKeys> loggedBeyond(Shard shard, LogVector since, int limit);

    @Override
    void close();
}
