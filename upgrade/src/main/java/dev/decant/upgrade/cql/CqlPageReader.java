package dev.decant.upgrade.cql;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.DriverTimeoutException;
import com.datastax.oss.driver.api.core.servererrors.ReadTimeoutException;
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
import org.jspecify.annotations.Nullable;

/**
 * Reads pages of one keyspace's storages. A shard may hold a million rows or none, and a row 20 bytes or 1 MiB, so
 * each statement is sized by what the storage's last one found. That is only a guess: after a refusal or a timeout,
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

    /** One statement, which gives up to so many rows of each shard in the range. */
    interface Select {
        CompletableFuture<List<Row>> run(Storage storage, HashRange range, int perShard, ConsistencyLevel level);
    }

    private final Select select;
    private final ProtocolLoop loop;
    private final Map<String, Sample> samples = new LinkedHashMap<>(16, 0.75f, true) {
        @Override
        protected boolean removeEldestEntry(Map.Entry<String, Sample> eldest) {
            return size() > REMEMBERED_STORAGES;
        }
    };

    CqlPageReader(KeyspaceClient keyspace, ProtocolLoop loop) {
        this((storage, range, perShard, level) -> select(keyspace, storage, range, perShard, level), loop);
    }

    CqlPageReader(Select select, ProtocolLoop loop) {
        this.select = select;
        this.loop = loop;
    }

    CompletableFuture<RowPage> page(Storage storage, HashRange range, int limit, ConsistencyLevel level) {
        return new Scan(storage, range, limit, level).next();
    }

    private static CompletableFuture<List<Row>> select(
            KeyspaceClient keyspace, Storage storage, HashRange range, int perShard, ConsistencyLevel level) {
        List<Integer> shards = IntStream.rangeClosed(storage.shardOf(range.from()), storage.shardOf(range.to() - 1))
                .boxed()
                .toList();
        // There is never a second page. But with paging on, a stock node reads the shards one by one and stops at its
        // coordinator_read_size_fail_threshold, instead of holding them all. Across sites that would take too long.
        int pageSize = shards.size() > 1 && level.isDcLocal() ? Integer.MAX_VALUE - 1 : 0;
        return keyspace.prepare(SELECT)
                .thenApply(select -> select.bind(
                                PartitionKey.idBytes(storage.id()), shards, range.from(), range.to(), perShard)
                        .setConsistencyLevel(level)
                        .setPageSize(pageSize)
                        .setRoutingKey(PartitionKey.routingKey(storage.id(), shards.get(0))))
                .thenCompose(bound ->
                        keyspace.execute(bound, level.isDcLocal() ? StatementProfile.HEAVY : StatementProfile.FAR))
                .thenApply(CqlRowStore::rowsOf);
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
                return soFar();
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
                    .handle((added, failure) -> failure == null ? next() : shrink(failure))
                    .thenCompose(page -> page);
        }

        private CompletableFuture<RowPage> soFar() {
            return CompletableFuture.completedFuture(trimmed(new RowPage(rows, rest.from()), limit));
        }

        private int halved(int count) {
            return Math.max(1, count >> sample.halvings());
        }

        private CompletableFuture<RowPage> shrink(Throwable failure) {
            sample = sample.refused();
            if (!isTimeout(failure)) {
                return ReadRefusals.beforeRetry(loop, failure, startedAt).thenCompose(ready -> next());
            }
            // The caller has waited long enough, so the smaller statement is left to its next page. What was read is
            // kept, or statements that grow again would end every page in a timeout.
            samples.put(storage.id(), sample);
            return statements > 0 ? soFar() : CompletableFuture.failedFuture(failure);
        }

        private CompletableFuture<RowPage> fetch(HashRange range, int perShard) {
            return select.run(storage, range, perShard, level)
                    .thenApply(found -> complete(found, range, perShard))
                    // Only keys that share the range's first hash can fill a shard's limit and get nowhere.
                    .thenCompose(page -> page.end() > range.from()
                            ? CompletableFuture.completedFuture(page)
                            : fetch(range.endingAt(range.from() + 1), Integer.MAX_VALUE - 1));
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

    private static boolean isTimeout(@Nullable Throwable failure) {
        return failure instanceof DriverTimeoutException
                || failure instanceof ReadTimeoutException
                || (failure != null && isTimeout(failure.getCause()));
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
