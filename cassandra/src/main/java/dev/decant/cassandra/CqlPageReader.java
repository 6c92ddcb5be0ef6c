package dev.decant.cassandra;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowPage;
import dev.decant.protocol.row.Storage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Reads pages of one keyspace's storages. A shard may hold a million rows or none, and a row 20 bytes or 1 MiB, so
 * each statement is sized by what the storage's last one found. That is only a guess: where a node refuses a statement,
 * the next asks for a quarter as much, and each that succeeds doubles that again.
 */
final class CqlPageReader {
    private static final String SELECT = "SELECT " + CqlRowStore.COLUMNS + " FROM %s.rows"
            + " WHERE storage = ? AND shard IN ? AND hash >= ? AND hash < ? PER PARTITION LIMIT ?";

    /** A page with this much takes in no further statement. */
    private static final int PAGE_BYTES = 1 << 20;

    private static final int STATEMENT_BYTES = ReadRefusals.LIMIT_BYTES / 2;
    /** Until a storage's rows have been seen, they may be large. */
    private static final int ASSUMED_ROW_BYTES = 256 << 10;

    /** So many bring any statement down to one row of one shard. */
    private static final int MAX_HALVINGS = 10;

    private static final int MAX_SHARDS = 256;
    private static final int MAX_STATEMENTS = 8;
    private static final int REMEMBERED_STORAGES = 1024;

    private record Sample(double rowsPerShard, long rowBytes, int halvings) {
        Sample refused() {
            return new Sample(rowsPerShard, rowBytes, Math.min(MAX_HALVINGS, halvings + 2));
        }
    }

    private final KeyspaceClient keyspace;
    private final ProtocolLoop loop;
    private final Map<String, Sample> samples = new LinkedHashMap<>(16, 0.75f, true) {
        @Override
        protected boolean removeEldestEntry(Map.Entry<String, Sample> eldest) {
            return size() > REMEMBERED_STORAGES;
        }
    };

    CqlPageReader(KeyspaceClient keyspace, ProtocolLoop loop) {
        this.keyspace = keyspace;
        this.loop = loop;
    }

    CompletableFuture<RowPage> page(Storage storage, HashRange range, int limit, ConsistencyLevel level) {
        return new Scan(storage, range, limit, level).next();
    }

    private final class Scan {
        final Storage storage;
        final int limit;
        final ConsistencyLevel level;
        final List<Row> rows = new ArrayList<>();
        final long startedAt = loop.nanos();
        Sample sample;
        HashRange rest;
        long bytes;
        int statements;

        Scan(Storage storage, HashRange range, int limit, ConsistencyLevel level) {
            this.storage = storage;
            this.rest = range;
            this.limit = limit;
            this.level = level;
            this.sample = samples.getOrDefault(storage.id(), new Sample(1, ASSUMED_ROW_BYTES, 0));
        }

        CompletableFuture<RowPage> next() {
            if (rest.isEmpty() || rows.size() >= limit || bytes >= PAGE_BYTES || statements == MAX_STATEMENTS) {
                return CompletableFuture.completedFuture(trimmed(new RowPage(rows, rest.from()), limit));
            }
            int fitting = (int) Math.min(limit - rows.size(), Math.max(1, STATEMENT_BYTES / sample.rowBytes()));
            int wanted = halved(fitting);
            int first = storage.shardOf(rest.from());
            int shards = halved((int) Math.min(Math.ceil(fitting / sample.rowsPerShard()), MAX_SHARDS));
            int last = Math.min(first + shards - 1, storage.shardOf(rest.to() - 1));
            HashRange asked =
                    rest.endingAt(Math.min(rest.to(), storage.rangeOf(last).to()));
            // One row more than is wanted shows where the page ends. Of several shards, any may hold twice its share.
            int perShard = shards == 1 ? wanted + 1 : Math.min(wanted + 1, 2 * wanted / (last - first + 1) + 4);
            return fetch(asked, perShard)
                    .thenAccept(page -> add(asked.endingAt(page.end()), page))
                    .exceptionallyCompose(this::shrink)
                    .thenCompose(ready -> next());
        }

        private int halved(int count) {
            return Math.max(1, count >> sample.halvings());
        }

        private CompletableFuture<Void> shrink(Throwable failure) {
            return ReadRefusals.beforeRetry(loop, failure, startedAt).thenRun(() -> sample = sample.refused());
        }

        private CompletableFuture<RowPage> fetch(HashRange range, int perShard) {
            List<Integer> shards = IntStream.rangeClosed(storage.shardOf(range.from()), storage.shardOf(range.to() - 1))
                    .boxed()
                    .toList();
            return keyspace.prepare(SELECT)
                    .thenApply(select -> select.bind(
                                    PartitionKey.idBytes(storage.id()), shards, range.from(), range.to(), perShard)
                            .setConsistencyLevel(level)
                            .setPageSize(pageSize(shards.size()))
                            .setRoutingKey(PartitionKey.routingKey(storage.id(), shards.get(0))))
                    .thenCompose(bound ->
                            keyspace.execute(bound, level.isDcLocal() ? StatementProfile.HEAVY : StatementProfile.FAR))
                    .thenApply(answer -> complete(CqlRowStore.rowsOf(answer), range, perShard))
                    // Only keys that share the range's first hash can fill a shard's limit and get nowhere.
                    .thenCompose(page -> page.end() > range.from()
                            ? CompletableFuture.completedFuture(page)
                            : fetch(range.endingAt(range.from() + 1), Integer.MAX_VALUE - 1));
        }

        /**
         * There is never a second page. But with paging on, a stock node reads the shards one by one and stops at its {@code
         * coordinator_read_size_fail_threshold}, instead of holding them all. Across sites that would take too long.
         */
        private int pageSize(int shards) {
            return shards > 1 && level.isDcLocal() ? Integer.MAX_VALUE - 1 : 0;
        }

        /** What is known to be whole: up to the last hash of the first shard that reached its limit. */
        private RowPage complete(List<Row> found, HashRange range, int perShard) {
            found.sort(Comparator.comparing(Row::key));
            for (int last = perShard - 1; last < found.size(); last++) {
                long hash = found.get(last).key().hash();
                if (storage.shardOf(hash)
                        == storage.shardOf(found.get(last - perShard + 1).key().hash())) {
                    return below(found, hash);
                }
            }
            return new RowPage(found, range.to());
        }

        private void add(HashRange covered, RowPage page) {
            rows.addAll(page.rows());
            bytes += page.bytes();
            rest = rest.startingAt(page.end());
            statements++;

            int count = page.rows().size();
            double rowsPerShard = (count + 0.25) / (covered.fraction() * storage.shards());
            long rowBytes = count == 0 ? sample.rowBytes() : page.bytes() / count + Row.HEADER_BYTES;
            sample = new Sample(rowsPerShard, rowBytes, Math.max(0, sample.halvings() - 1));
            samples.put(storage.id(), sample);
        }
    }

    /** Cuts a page down to the limit, keeping the rows of one hash together. */
    private static RowPage trimmed(RowPage page, int limit) {
        List<Row> rows = page.rows();
        return rows.size() <= limit
                ? page
                : below(rows, rows.get(limit - 1).key().hash() + 1);
    }

    private static RowPage below(List<Row> rows, long end) {
        return new RowPage(
                rows.stream().takeWhile(row -> row.key().hash() < end).toList(), end);
    }
}
