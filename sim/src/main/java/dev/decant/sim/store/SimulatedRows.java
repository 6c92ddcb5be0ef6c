package dev.decant.sim.store;

import dev.decant.core.port.Rows;
import dev.decant.core.row.Key;
import dev.decant.core.row.Page;
import dev.decant.core.row.Row;
import dev.decant.core.row.ShardId;
import dev.decant.core.row.Span;
import dev.decant.core.row.Storage;
import dev.decant.sim.store.Call.Verb;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

record SimulatedRows(Session session) implements Rows {
    /** How many rows of one hash a page can keep together. Tests make such keys; SHA-256 does not. */
    private static final int MOST_COLLISIONS = 8;

    @Override
    public CompletableFuture<Optional<Row>> read(Storage storage, Key key) {
        return session.read(
                new Call(session.machine, Verb.READ, storage, List.of(key.text())),
                session.ring(storage),
                session.partition(storage),
                new Session.Range<>(key, new Key(key.hash(), key.text() + '\0'), 1),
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
    public CompletableFuture<Page> scan(Storage storage, Span span, int limit) {
        return scan(Verb.SCAN, storage, span, limit);
    }

    @Override
    public CompletableFuture<Page> settle(Storage storage, Span span, int limit) {
        return scan(Verb.SETTLE, storage, span, limit);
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
                        .map(hash -> new Session.Range<>(edge(hash), edge(hash + 1), Integer.MAX_VALUE))
                        .toList(),
                rows -> hashes.size() > 1 && isTooLarge(rows) ? null : rows);
    }

    private boolean isTooLarge(List<Row> rows) {
        return rows.size() > 1
                && rows.stream().mapToLong(Row::bytes).sum()
                        > session.store.weather().pageBytes();
    }

    /** Like the real store, it often stops at the end of a shard. */
    private CompletableFuture<Page> scan(Verb verb, Storage storage, Span span, int limit) {
        if (span.isEmpty() || limit < 1) {
            throw new IllegalArgumentException("nothing to scan: " + span + ", limit " + limit);
        }
        long shardEnd = storage.spanOf(storage.shardOf(span.from())).to();
        long end = session.store.dice.chance(0.5) ? Math.min(span.to(), shardEnd) : span.to();
        int asked = (int) Math.min(Integer.MAX_VALUE, (long) limit + MOST_COLLISIONS);
        return session.read(
                new Call(session.machine, verb, storage),
                session.ring(storage),
                session.partition(storage),
                new Session.Range<>(edge(span.from()), edge(end), asked),
                rows -> page(rows, limit, end));
    }

    /** Null if the page is too large. */
    private Page page(List<Row> rows, int limit, long end) {
        Page page = new Page(rows, end);
        if (rows.size() >= limit) {
            long lastHash = rows.get(limit - 1).key().hash();
            page = new Page(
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
            Span span = Span.slice(piece, pieces);
            parts.add(partition
                    .erasing(edge(span.from()), edge(span.to()), micros, Partition.NEVER)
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
