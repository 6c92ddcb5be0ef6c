package dev.decant.cassandra;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.protocol.internal.util.Bytes;
import dev.decant.core.port.Ledger;
import dev.decant.core.port.Line;
import dev.decant.core.port.Loop;
import dev.decant.core.port.Sheet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** {@link Ledger} over two {@code lines} tables: one replicated to every site, and one to this site alone. */
final class CqlLedger implements Ledger {
    private static final String WRITE =
            "UPDATE %s.lines USING TIMESTAMP ? AND TTL ? SET value = ? WHERE sheet = ? AND key = ?";
    /** A row's tombstone is half the size of a range's, and overwrites the row in the memtable. */
    private static final String ERASE_ONE = "DELETE FROM %s.lines USING TIMESTAMP ? WHERE sheet = ? AND key = ?";

    private static final String ERASE_RANGE =
            "DELETE FROM %s.lines USING TIMESTAMP ? WHERE sheet = ? AND key >= ? AND key <= ?";
    private static final String READ =
            "SELECT key, writetime(value), value FROM %s.lines WHERE sheet = ? AND key >= ? LIMIT ?";

    private record Table(Keyspace keyspace, SharedWrites writes) {}

    private final Table everywhere;
    private final Table ofSite;

    CqlLedger(Loop loop, Keyspace everywhere, Keyspace ofSite) {
        this.everywhere = new Table(everywhere, new SharedWrites(everywhere, loop));
        this.ofSite = new Table(ofSite, new SharedWrites(ofSite, loop));
    }

    @Override
    public CompletableFuture<Void> write(Sheet sheet, List<Line> lines) {
        Table table = tableOf(sheet);
        return table.keyspace()
                .prepare(WRITE)
                .thenCompose(write -> table.writes()
                        .send(lines.stream()
                                .map(line -> update(write, sheet, line))
                                .toList()));
    }

    private static SharedWrites.Write update(PreparedStatement write, Sheet sheet, Line line) {
        int seconds = Math.toIntExact(sheet.keep().plusNanos(999_999_999).toSeconds());
        return new SharedWrites.Write(
                sheet.name(),
                write.bind(line.stamp(), seconds, ByteBuffer.wrap(line.value()), sheet.name(), line.key()),
                line.key().length() + line.value().length);
    }

    @Override
    public CompletableFuture<Void> erase(Sheet sheet, String first, String last, long stamp) {
        Table table = tableOf(sheet);
        var statement = first.equals(last)
                ? table.keyspace().prepare(ERASE_ONE).thenApply(erase -> erase.bind(stamp, sheet.name(), first))
                : table.keyspace()
                        .prepare(ERASE_RANGE)
                        .thenApply(erase -> erase.bind(stamp, sheet.name(), first, last));
        return statement.thenCompose(bound -> table.writes()
                .send(List.of(new SharedWrites.Write(sheet.name(), bound, first.length() + last.length()))));
    }

    @Override
    public CompletableFuture<List<Line>> read(Sheet sheet, String from, int limit) {
        return select(sheet, from, limit, ConsistencyLevel.LOCAL_QUORUM);
    }

    @Override
    public CompletableFuture<List<Line>> settle(Sheet sheet, String from, int limit) {
        return select(sheet, from, limit, ConsistencyLevel.EACH_QUORUM);
    }

    private CompletableFuture<List<Line>> select(Sheet sheet, String from, int limit, ConsistencyLevel level) {
        Keyspace keyspace = tableOf(sheet).keyspace();
        return keyspace.prepare(READ)
                .thenApply(read -> read.bind(sheet.name(), from, limit).setConsistencyLevel(level))
                .thenCompose(bound -> keyspace.execute(bound, level.isDcLocal() ? Pace.QUICK : Pace.FAR))
                .thenApply(CqlLedger::linesOf);
    }

    private static List<Line> linesOf(AsyncResultSet answer) {
        List<Line> lines = new ArrayList<>(answer.remaining());
        for (var found : answer.currentPage()) {
            lines.add(new Line(found.getString(0), found.getLong(1), Bytes.getArray(found.getBytesUnsafe(2))));
        }
        return lines;
    }

    private Table tableOf(Sheet sheet) {
        return sheet.scope() == Sheet.Scope.SITE ? ofSite : everywhere;
    }
}
