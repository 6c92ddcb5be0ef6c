package dev.decant.cassandra;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.protocol.internal.util.Bytes;
import dev.decant.core.port.Line;
import dev.decant.core.port.Loop;
import dev.decant.core.port.Sheet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Reads sheets at one consistency level. Those of one shelf that are read from their start in one turn of the loop share
 * a statement. A read joins only a statement that has not been sent, so it sees all that was written before its call.
 */
final class SheetReads {
    private static final String COLUMNS = "SELECT sheet, key, writetime(value), value FROM %s.lines WHERE shelf = ?";
    private static final String ONE = COLUMNS + " AND sheet = ? AND key >= ? LIMIT ?";
    private static final String MANY = COLUMNS + " AND sheet IN ? LIMIT ?";

    private static final int MAX_SHEETS = 32;
    private static final int MAX_LINES = 4096;

    /** A shared read of this many sheets may take a while before another node is asked too. */
    private static final int HEAVY_SHEETS = 8;

    private record Read(Sheet sheet, int limit, CompletableFuture<List<Line>> result) {}

    private final Keyspace keyspace;
    private final Loop loop;
    private final ConsistencyLevel level;
    private Map<String, List<Read>> gathered = new LinkedHashMap<>();

    SheetReads(Keyspace keyspace, Loop loop, ConsistencyLevel level) {
        this.keyspace = keyspace;
        this.loop = loop;
        this.level = level;
    }

    CompletableFuture<List<Line>> read(Sheet sheet, String from, int limit) {
        if (!from.isEmpty() || sheet.shelf().equals(sheet.name())) {
            return alone(sheet, from, limit);
        }
        if (gathered.isEmpty()) {
            loop.execute(this::flush);
        }
        Read read = new Read(sheet, limit, new CompletableFuture<>());
        gathered.computeIfAbsent(sheet.shelf(), unused -> new ArrayList<>()).add(read);
        return read.result();
    }

    private void flush() {
        Map<String, List<Read>> shelves = gathered;
        gathered = new LinkedHashMap<>();
        shelves.forEach((shelf, reads) -> {
            for (int from = 0; from < reads.size(); from += MAX_SHEETS) {
                together(shelf, reads.subList(from, Math.min(reads.size(), from + MAX_SHEETS)));
            }
        });
    }

    private void together(String shelf, List<Read> reads) {
        List<String> names =
                reads.stream().map(read -> read.sheet().name()).distinct().toList();
        CompletableFuture<AsyncResultSet> answer = select(MANY, names.size(), shelf, names, MAX_LINES);
        CompletableFuture<Map<String, List<Line>>> found = answer.thenApply(SheetReads::bySheet);
        for (Read read : reads) {
            found.thenCompose(sheets ->
                            sheets.values().stream().mapToInt(List::size).sum() == MAX_LINES
                                    // The limit cut some sheet short, or left it out.
                                    ? alone(read.sheet(), "", read.limit())
                                    : CompletableFuture.completedFuture(linesOf(read.sheet(), sheets, read.limit())))
                    .whenComplete((lines, failure) -> {
                        if (failure == null) {
                            read.result().complete(lines);
                        } else {
                            read.result().completeExceptionally(failure);
                        }
                    });
        }
    }

    private CompletableFuture<List<Line>> alone(Sheet sheet, String from, int limit) {
        return select(ONE, 1, sheet.shelf(), sheet.name(), from, limit)
                .thenApply(answer -> linesOf(sheet, bySheet(answer), limit));
    }

    private CompletableFuture<AsyncResultSet> select(String template, int sheets, Object... values) {
        Pace pace = !level.isDcLocal() ? Pace.FAR : sheets < HEAVY_SHEETS ? Pace.QUICK : Pace.HEAVY;
        return keyspace.prepare(template)
                .thenCompose(read -> keyspace.execute(read.bind(values).setConsistencyLevel(level), pace));
    }

    private static Map<String, List<Line>> bySheet(AsyncResultSet answer) {
        Map<String, List<Line>> sheets = new HashMap<>();
        for (var found : answer.currentPage()) {
            sheets.computeIfAbsent(found.getString(0), unused -> new ArrayList<>())
                    .add(new Line(found.getString(1), found.getLong(2), Bytes.getArray(found.getBytesUnsafe(3))));
        }
        return sheets;
    }

    private static List<Line> linesOf(Sheet sheet, Map<String, List<Line>> sheets, int limit) {
        List<Line> lines = sheets.getOrDefault(sheet.name(), List.of());
        return lines.subList(0, Math.min(limit, lines.size()));
    }
}
