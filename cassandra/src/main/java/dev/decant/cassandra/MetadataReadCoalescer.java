package dev.decant.cassandra;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.protocol.internal.util.Bytes;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.ProtocolLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Reads partitions at one consistency level. Those of one group that are read from their start in one turn of the loop share
 * a statement. A read joins only a statement that has not been sent, so it sees all that was written before its call.
 */
final class MetadataReadCoalescer {
    private static final String COLUMNS = "SELECT sheet, key, writetime(value), value FROM %s.lines WHERE shelf = ?";
    private static final String ONE = COLUMNS + " AND sheet = ? AND key >= ? LIMIT ?";
    private static final String MANY = COLUMNS + " AND sheet IN ? LIMIT ?";

    private static final int MAX_PARTITIONS = 32;
    private static final int MAX_LINES = 4096;

    /** A shared read of this many partitions may take a while before another node is asked too. */
    private static final int HEAVY_PARTITIONS = 8;

    private record Read(MetadataPartition partition, int limit, CompletableFuture<List<MetadataRow>> result) {}

    private final KeyspaceClient keyspace;
    private final ProtocolLoop loop;
    private final ConsistencyLevel level;
    private Map<String, List<Read>> gathered = new LinkedHashMap<>();

    MetadataReadCoalescer(KeyspaceClient keyspace, ProtocolLoop loop, ConsistencyLevel level) {
        this.keyspace = keyspace;
        this.loop = loop;
        this.level = level;
    }

    CompletableFuture<List<MetadataRow>> read(MetadataPartition partition, String from, int limit) {
        if (!from.isEmpty() || partition.group().equals(partition.name())) {
            return alone(partition, from, limit);
        }
        if (gathered.isEmpty()) {
            loop.execute(this::flush);
        }
        Read read = new Read(partition, limit, new CompletableFuture<>());
        gathered.computeIfAbsent(partition.group(), unused -> new ArrayList<>()).add(read);
        return read.result();
    }

    private void flush() {
        Map<String, List<Read>> byGroup = gathered;
        gathered = new LinkedHashMap<>();
        byGroup.forEach((group, reads) -> {
            for (int from = 0; from < reads.size(); from += MAX_PARTITIONS) {
                together(group, reads.subList(from, Math.min(reads.size(), from + MAX_PARTITIONS)));
            }
        });
    }

    private void together(String group, List<Read> reads) {
        List<String> names =
                reads.stream().map(read -> read.partition().name()).distinct().toList();
        CompletableFuture<AsyncResultSet> answer = select(MANY, names.size(), group, names, MAX_LINES);
        CompletableFuture<Map<String, List<MetadataRow>>> found = answer.thenApply(MetadataReadCoalescer::byPartition);
        for (Read read : reads) {
            found.thenCompose(partitions ->
                            partitions.values().stream().mapToInt(List::size).sum() == MAX_LINES
                                    // The limit cut some partition short, or left it out.
                                    ? alone(read.partition(), "", read.limit())
                                    : CompletableFuture.completedFuture(
                                            linesOf(read.partition(), partitions, read.limit())))
                    .whenComplete((rows, failure) -> {
                        if (failure == null) {
                            read.result().complete(rows);
                        } else {
                            read.result().completeExceptionally(failure);
                        }
                    });
        }
    }

    private CompletableFuture<List<MetadataRow>> alone(MetadataPartition partition, String from, int limit) {
        return select(ONE, 1, partition.group(), partition.name(), from, limit)
                .thenApply(answer -> linesOf(partition, byPartition(answer), limit));
    }

    private CompletableFuture<AsyncResultSet> select(String template, int partitions, Object... values) {
        StatementProfile profile = !level.isDcLocal()
                ? StatementProfile.FAR
                : partitions < HEAVY_PARTITIONS ? StatementProfile.QUICK : StatementProfile.HEAVY;
        return keyspace.prepare(template)
                .thenCompose(read -> keyspace.execute(read.bind(values).setConsistencyLevel(level), profile));
    }

    private static Map<String, List<MetadataRow>> byPartition(AsyncResultSet answer) {
        Map<String, List<MetadataRow>> partitions = new HashMap<>();
        for (var found : answer.currentPage()) {
            partitions
                    .computeIfAbsent(found.getString(0), unused -> new ArrayList<>())
                    .add(new MetadataRow(
                            found.getString(1), found.getLong(2), Bytes.getArray(found.getBytesUnsafe(3))));
        }
        return partitions;
    }

    private static List<MetadataRow> linesOf(
            MetadataPartition partition, Map<String, List<MetadataRow>> partitions, int limit) {
        List<MetadataRow> rows = partitions.getOrDefault(partition.name(), List.of());
        return rows.subList(0, Math.min(limit, rows.size()));
    }
}
