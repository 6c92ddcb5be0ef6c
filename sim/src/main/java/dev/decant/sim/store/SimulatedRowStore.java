package dev.decant.sim.store;

import dev.decant.protocol.port.RowStore;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowPage;
import dev.decant.protocol.row.ShardId;
import dev.decant.protocol.row.Storage;
import dev.decant.sim.store.Call.Verb;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

record SimulatedRowStore(StoreConnection session) implements RowStore {
    /** How many rows of one hash a page can keep together. Tests make such keys; SHA-256 does not. */
    private static final int MOST_COLLISIONS = 8;

    @Override
    public CompletableFuture<Optional<Row>> read(Storage storage, Key key) {
        return session.read(
                new Call(session.machine, Verb.READ, storage, List.of(key.text())),
                session.ring(storage),
                session.partition(storage),
                new StoreConnection.Range<>(key, new Key(key.hash(), key.text() + '\0'), 1),
                rows -> rows.isEmpty() ? Optional.empty() : Optional.of(rows.get(0)));
    }

    @Override
    public CompletableFuture<Void> write(Storage storage, List<Row> rows) {
        Partition<Key, Row> partition = session.partition(storage);
        List<IntConsumer> parts = new ArrayList<>(rows.size());
        for (Row row : rows) {
            parts.add(partition.writing(Store.cell(row), session.site));
        }
        Call call = new Call(session.machine, Verb.WRITE, storage, rows);
        return session.write(call, session.ring(storage), partition.home(), parts);
    }

    @Override
    public CompletableFuture<RowPage> scan(Storage storage, HashRange range, int limit) {
        return scan(Verb.SCAN, storage, range, limit);
    }

    @Override
    public CompletableFuture<RowPage> settle(Storage storage, HashRange range, int limit) {
        return scan(Verb.SETTLE, storage, range, limit);
    }

    @Override
    public CompletableFuture<RowPage> settleAmongMost(Storage storage, HashRange range, int limit) {
        return scan(Verb.MEND, storage, range, limit);
    }

    @Override
    public CompletableFuture<RowPage> gather(Storage storage, HashRange range, int limit) {
        return scan(Verb.GATHER, storage, range, limit);
    }

    @Override
    public CompletableFuture<RowPage> peek(Storage storage, HashRange range, int limit) {
        return scan(Verb.PEEK, storage, range, limit);
    }

    @Override
    public CompletableFuture<List<Row>> lookUp(ShardId shard, List<Long> hashes) {
        return lookUp(Verb.SCAN, shard, hashes);
    }

    @Override
    public CompletableFuture<List<Row>> settle(ShardId shard, List<Long> hashes) {
        return lookUp(Verb.SETTLE, shard, hashes);
    }

    private CompletableFuture<List<Row>> lookUp(Verb verb, ShardId shard, List<Long> hashes) {
        Storage storage = session.store.storageOf(shard);
        if (hashes.isEmpty() || hashes.stream().anyMatch(hash -> storage.shardOf(hash) != shard.index())) {
            throw new IllegalArgumentException("not hashes of " + shard + ": " + hashes);
        }
        return session.readEach(
                new Call(session.machine, verb, storage),
                session.ring(storage),
                session.partition(storage),
                hashes.stream()
                        .sorted()
                        .distinct()
                        .map(hash -> new StoreConnection.Range<>(edge(hash), edge(hash + 1), Integer.MAX_VALUE))
                        .toList(),
                rows -> hashes.size() > 1 && isTooLarge(rows) ? null : rows);
    }

    private boolean isTooLarge(List<Row> rows) {
        return rows.size() > 1
                && rows.stream().mapToLong(Row::bytes).sum()
                        > session.store.faultRates().pageBytes();
    }

    /** Like the real store, it often stops at the end of a shard. */
    private CompletableFuture<RowPage> scan(Verb verb, Storage storage, HashRange range, int limit) {
        if (range.isEmpty() || limit < 1) {
            throw new IllegalArgumentException("nothing to scan: " + range + ", limit " + limit);
        }
        long shardEnd = storage.rangeOf(storage.shardOf(range.from())).to();
        long end = session.store.random.chance(0.5) ? Math.min(range.to(), shardEnd) : range.to();
        int asked = (int) Math.min(Integer.MAX_VALUE, (long) limit + MOST_COLLISIONS);
        return session.read(
                new Call(session.machine, verb, storage),
                session.ring(storage),
                session.partition(storage),
                new StoreConnection.Range<>(edge(range.from()), edge(end), asked),
                rows -> page(rows, limit, end));
    }

    /** Null if the page is too large. */
    private @Nullable RowPage page(List<Row> rows, int limit, long end) {
        RowPage page = new RowPage(rows, end);
        if (rows.size() >= limit) {
            long lastHash = rows.get(limit - 1).key().hash();
            page = new RowPage(
                    rows.stream().filter(row -> row.key().hash() <= lastHash).toList(), lastHash + 1);
        }
        return isTooLarge(page.rows()) ? null : page;
    }

    /** A tombstone for each half of the hashes stands for the real store's one for each shard: either can land alone. */
    @Override
    public CompletableFuture<Void> purge(Storage storage, long micros) {
        Partition<Key, Row> partition = session.partition(storage);
        int pieces = Math.min(2, storage.shards());
        List<IntConsumer> parts = new ArrayList<>();
        for (int piece = 0; piece < pieces; piece++) {
            HashRange range = HashRange.slice(piece, pieces);
            parts.add(partition
                    .erasing(edge(range.from()), edge(range.to()), micros, Partition.NEVER)
                    .andThen(replicas -> session.store.purged(storage)));
        }
        Call call = new Call(session.machine, Verb.PURGE, storage, List.of(micros));
        return session.write(call, session.ring(storage), partition.home(), parts);
    }

    /** Sorts before every key of this hash. */
    static Key edge(long hash) {
        return new Key(hash, "");
    }
}
