package dev.decant.store.replica;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.store.call.Handlers;
import dev.decant.store.format.Holder;
import dev.decant.store.format.Lineage;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Provenance;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.Voice;
import dev.decant.store.port.FileImages;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * One run of a replica, from the opening of its disk to the closing, as the other parts of its node see it. All that it
 * shows is synced. Once the run has ended, its calls fail with {@link Unavailable}, as they do when its disk fails.
 */
public interface LocalReplica {
    /** Rows of one shard, in key order. */
    record Piece(Shard shard, List<Row> rows) {}

    Holder self();

    Roster roster();

    Handlers handlers();

    boolean isOpen();

    Voice voice();

    /** Its machine may just have been resumed from a snapshot. Its voice is unsure until it has what its neighbours have now. */
    void doubt();

    LogVector vector();

    /** The next position of the log that it writes. */
    LogVector unwritten();

    /** It may refuse for a moment, if the shard is from before the {@link Horizon}. */
    ShardRecord shard(Shard shard);

    /** All that it has heard of and not purged, in order. */
    List<ShardRecord> shards();

    /** Those that are wanted, in order. It may leave out those that were purged long ago. */
    List<ShardRecord> shards(Predicate<ShardRecord> wanted);

    /** The same, with those too. */
    CompletableFuture<List<ShardRecord>> shardsEver(Predicate<ShardRecord> wanted);

    /** The positions of the shard's last entries, trimmed or not. Nothing is logged for it beyond a vector that covers them. */
    LogVector lastLogged(Shard shard);

    /** About how many bytes the shard's rows have, before compression, at a cost that does not grow with them. */
    /** Before compression, in their order. */
    CompletableFuture<List<Long>> sizesOf(List<Shard> shards);

    /** What {@link #sizesOf} last gave, however long ago. */
    OptionalLong lastSizeOf(Shard shard);

    /** What it takes of the disk. */
    long usedBytes();

    /** Whether its disk has room for rows. */
    boolean hasRoom();

    /** Done once its vector covers that one. It hurries its streams, and fails once its patience has run out. */
    CompletableFuture<Void> cover(LogVector wanted, Duration patience);

    /** Done once its vector covers what the other's was at some moment after this call. */
    CompletableFuture<Void> follow(Holder other);

    /** Tells the listener, after each sync, which keys that has logged. */
    void onLogged(Consumer<List<Key>> listener);

    /** Of the folders that it had set aside when this run began. */
    CompletableFuture<List<RemainsSnapshot>> remains();

    /** Of those that are in {@code aside/} now, which are only to be read. */
    CompletableFuture<List<RemainsSnapshot>> remainsNow();

    /** When its folder was made, by the wall clock, or 0 if that is not known. A disk that is put back brings its own. */
    long bornMicros();

    /** While this stays the same, every snapshot that is asked for has the same rows of that hash. */
    long versionOf(long hash);

    /** The {@linkplain #versionOf version} of a hash passes this one when its rows next change, and not before. */
    long latestVersion();

    /** The caller closes it. */
    CompletableFuture<ReplicaSnapshot> snapshot();

    /** Merges the rows, and logs those that change anything or meet an unlogged row. Refused only if the shard is sealed. */
    CompletableFuture<Void> write(Shard shard, List<Row> rows, boolean original);

    /**
     * Merges the rows without logging them, through one file if they are many. It hides no newer row. A row that it changes
     * is unlogged from then on. The pieces of sealed shards are dropped.
     */
    CompletableFuture<Void> load(List<Piece> pieces, Optional<WorkPriority> pace);

    /** The same for rows that are files already. Gives them if it has had to take the files apart, and else none. */
    CompletableFuture<List<Row>> load(Shard shard, Parcel parcel, Optional<WorkPriority> pace, Runnable onIngested);

    FillsUnderWay fillsUnderWay();

    /** Until then, loads wait neither for the budget nor for a hold. */
    void hurryLoadsUntil(CompletableFuture<?> end);

    /** Of the node's room. It is empty at first, and must be closed. */
    RowRoom.Share shareForCarry(WorkPriority pace, boolean isFar);

    FileImages images();

    Traces traces();

    /** Empty unless its group keeps the rows of fills in a bucket. */
    Optional<Archive> archive();

    /** For a shard that is not filled, before it gets rows. */
    CompletableFuture<Void> learn(Shard shard, Provenance provenance);

    /** Raises the shard's lineage and marks it filled. The rows must be there first. Refused if the shard is sealed. */
    CompletableFuture<Void> markFilled(Shard shard, String table, Lineage lineage);

    CompletableFuture<Void> seal(Shard shard);

    /** Deletes a sealed shard's rows, and gives their space back. The seal stays. */
    CompletableFuture<Void> purge(Shard shard);

    /** For the catalog: deletes, without logging it, those of these rows that have not changed since. */
    CompletableFuture<Void> forget(Shard shard, List<RowHead> rows);

    /** For the catalog: from now on it fetches none of the rows that this finds to be erased here. */
    void passOver(Function<List<RowHead>, CompletableFuture<Set<RowHead>>> erasedAmong);

    /** Done once every change that was queued before is synced, or has failed. */
    CompletableFuture<Void> drain();
}
