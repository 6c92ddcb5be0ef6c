package dev.decant.sim.nodes;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.port.Disk;
import dev.decant.store.port.DiskBatch;
import dev.decant.store.port.DiskSnapshot;
import dev.decant.store.replica.ReplicaSnapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * All that a folder holds at one moment.
 *
 * @param syncs how many writes have made it, as RocksDB's sequence number counts them
 * @param bucket if it is an archive's
 */
public record DiskImage(
        ByteTree rows,
        ByteTree log,
        ByteTree state,
        long syncs,
        @Nullable SimulatedBucket bucket) implements DiskSnapshot {
    public static final DiskImage EMPTY = new DiskImage(ByteTree.EMPTY, ByteTree.EMPTY, ByteTree.EMPTY, 0, null);

    /** Sorts after every key. */
    static final byte[] END = HexFormat.of().parseHex("ff".repeat(32));

    DiskImage after(List<DiskBatch.Change> changes) {
        DiskImage image = new DiskImage(rows, log, state, syncs + 1, bucket);
        for (DiskBatch.Change change : changes) {
            if (change instanceof DiskBatch.Put it) {
                image = image.with(it.column(), tree -> tree.put(it.key(), it.value()));
            } else if (change instanceof DiskBatch.Delete it) {
                image = image.with(
                        it.column(), tree -> tree.without(it.key(), Arrays.copyOf(it.key(), it.key().length + 1)));
            } else if (change instanceof DiskBatch.DeleteRange it) {
                image = image.with(it.column(), tree -> tree.without(it.from(), it.to()));
            }
        }
        return image;
    }

    DiskImage over(@Nullable SimulatedBucket objects) {
        return new DiskImage(rows, log, state, syncs, objects);
    }

    private DiskSnapshot whole() {
        return bucket == null ? this : bucket.withBlocks(this);
    }

    /** A bare claim is no row to a client. */
    public Optional<Row> row(Shard shard, Key key) {
        return ReplicaSnapshot.rowOf(whole(), shard, key).filter(row -> row.micros() >= 0);
    }

    /** Of a damaged folder, in which a row's head may have outlived its document. */
    public Optional<Row> wholeRow(Shard shard, Key key) {
        try {
            return row(shard, key);
        } catch (Unavailable documentIsMissing) {
            return Optional.empty();
        }
    }

    Optional<Row> loggedRow(Shard shard, Key key) {
        return row(shard, key).filter(row -> ReplicaSnapshot.isLogged(whole(), shard, key));
    }

    public List<Row> rows(Shard shard, HashRange range) {
        return ReplicaSnapshot.rowsOf(whole(), shard, range).stream()
                .filter(row -> row.micros() >= 0)
                .toList();
    }

    /** All that it has heard of. */
    public List<ShardRecord> shards() {
        List<ShardRecord> records = new ArrayList<>();
        state.scan(new byte[0], END, (key, value) -> {
            ReplicaSnapshot.recordIn(key, value).ifPresent(records::add);
            return true;
        });
        return records;
    }

    private DiskImage with(Disk.Column column, UnaryOperator<ByteTree> change) {
        return switch (column) {
            case ROWS -> new DiskImage(change.apply(rows), log, state, syncs, bucket);
            case LOG -> new DiskImage(rows, change.apply(log), state, syncs, bucket);
            case STATE -> new DiskImage(rows, log, change.apply(state), syncs, bucket);
        };
    }

    private ByteTree tree(Disk.Column column) {
        return switch (column) {
            case ROWS -> rows;
            case LOG -> log;
            case STATE -> state;
        };
    }

    @Override
    public Optional<byte[]> get(Disk.Column column, byte[] key) {
        return tree(column).get(key);
    }

    @Override
    public void scanDown(Disk.Column column, byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
        tree(column).scanDown(from, to, visitor);
    }

    @Override
    public void scan(Disk.Column column, byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
        tree(column).scan(from, to, visitor);
    }

    @Override
    public void close() {}
}
