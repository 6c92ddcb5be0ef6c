package dev.decant.cassandra;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.protocol.internal.util.Bytes;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.ProtocolLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Reads partitions at one consistency level. Those of one group that are read from their start in one turn of the loop share
 * a statement, and so do equal reads. A read joins only a statement that has not been sent, so it sees all that was written before its call.
 */
final class MetadataReadCoalescer {
    private static final String COLUMNS = "SELECT sheet, key, writetime(value), value FROM %s.lines WHERE shelf = ?";
    private static final String ONE = COLUMNS + " AND sheet = ? AND key >= ? LIMIT ?";
    private static final String MANY = COLUMNS + " AND sheet IN ? LIMIT ?";

    private static final int MAX_PARTITIONS = 32;
    private static final int MAX_LINES = 4096;

    /** A shared read of this many partitions may take a while before another node is asked too. */
    private static final int HEAVY_PARTITIONS = 8;

    private record Read(MetadataPartition partition, String from, int limit) {
        boolean canShare() {
            return from.isEmpty() && !partition.group().equals(partition.name());
        }
    }

    private final KeyspaceClient keyspace;
    private final ProtocolLoop loop;
    private final ConsistencyLevel level;
    private Set<Read> gathered = new LinkedHashSet<>();
    private CompletableFuture<Map<Read, CompletableFuture<List<MetadataRow>>>> sent = new CompletableFuture<>();

    MetadataReadCoalescer(KeyspaceClient keyspace, ProtocolLoop loop, ConsistencyLevel level) {
        this.keyspace = keyspace;
        this.loop = loop;
        this.level = level;
    }

    CompletableFuture<List<MetadataRow>> read(MetadataPartition partition, String from, int limit) {
        if (gathered.isEmpty()) {
            loop.execute(this::flush);
        }
        Read read = new Read(partition, from, limit);
        gathered.add(read);
        return sent.thenCompose(answers -> requireNonNull(answers.get(read)));
    }

    private void flush() {
        Set<Read> reads = gathered;
        var waiting = sent;
        gathered = new LinkedHashSet<>();
        sent = new CompletableFuture<>();
        Map<Read, CompletableFuture<List<MetadataRow>>> answers = new HashMap<>();
        reads.stream()
                .filter(Read::canShare)
                .collect(groupingBy(read -> read.partition().group()))
                .forEach((group, ofGroup) -> {
                    for (int first = 0; first < ofGroup.size(); first += MAX_PARTITIONS) {
                        int end = Math.min(ofGroup.size(), first + MAX_PARTITIONS);
                        together(group, ofGroup.subList(first, end), answers);
                    }
                });
        reads.forEach(read -> answers.computeIfAbsent(read, this::alone));
        waiting.complete(answers);
    }

    private void together(String group, List<Read> reads, Map<Read, CompletableFuture<List<MetadataRow>>> answers) {
        List<String> names =
                reads.stream().map(read -> read.partition().name()).distinct().toList();
        CompletableFuture<Map<String, List<MetadataRow>>> found =
                select(MANY, names.size(), group, names, MAX_LINES).thenApply(MetadataReadCoalescer::byPartition);
        for (Read read : reads) {
            answers.put(
                    read,
                    found.thenCompose(partitions ->
                            partitions.values().stream().mapToInt(List::size).sum() == MAX_LINES
                                    // The limit cut some partition short, or left it out.
                                    ? alone(read)
                                    : CompletableFuture.completedFuture(linesOf(read, partitions))));
        }
    }

    private CompletableFuture<List<MetadataRow>> alone(Read read) {
        return select(ONE, 1, read.partition().group(), read.partition().name(), read.from(), read.limit())
                .thenApply(answer -> linesOf(read, byPartition(answer)));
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

    private static List<MetadataRow> linesOf(Read read, Map<String, List<MetadataRow>> partitions) {
        List<MetadataRow> rows = partitions.getOrDefault(read.partition().name(), List.of());
        return rows.subList(0, Math.min(read.limit(), rows.size()));
    }
}
