package dev.decant.cassandra;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import dev.decant.core.port.Ledger;
import dev.decant.core.port.Line;
import dev.decant.core.port.Loop;
import dev.decant.core.port.Sheet;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** {@link Ledger} over two {@code lines} tables: one replicated to every site, and one to this site alone. */
final class CqlLedger implements Ledger {
    private static final String WRITE =
            "UPDATE %s.lines USING TIMESTAMP ? AND TTL ? SET value = ? WHERE shelf = ? AND sheet = ? AND key = ?";
    /** A row's tombstone is half the size of a range's, and overwrites the row in the memtable. */
    private static final String ERASE_ONE =
            "DELETE FROM %s.lines USING TIMESTAMP ? WHERE shelf = ? AND sheet = ? AND key = ?";

    private static final String ERASE_RANGE =
            "DELETE FROM %s.lines USING TIMESTAMP ? WHERE shelf = ? AND sheet = ? AND key >= ? AND key <= ?";

    private record Table(Keyspace keyspace, SharedWrites writes, SheetReads here, SheetReads everywhere) {
        Table(Keyspace keyspace, Loop loop) {
            this(
                    keyspace,
                    new SharedWrites(keyspace, loop),
                    new SheetReads(keyspace, loop, ConsistencyLevel.LOCAL_QUORUM),
                    new SheetReads(keyspace, loop, ConsistencyLevel.EACH_QUORUM));
        }
    }

    private final Table everywhere;
    private final Table ofSite;

    CqlLedger(Loop loop, Keyspace everywhere, Keyspace ofSite) {
        this.everywhere = new Table(everywhere, loop);
        this.ofSite = new Table(ofSite, loop);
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
                sheet.shelf(),
                write.bind(
                        line.stamp(), seconds, ByteBuffer.wrap(line.value()), sheet.shelf(), sheet.name(), line.key()),
                line.key().length() + line.value().length);
    }

    @Override
    public CompletableFuture<Void> erase(Sheet sheet, String first, String last, long stamp) {
        Table table = tableOf(sheet);
        var statement = first.equals(last)
                ? table.keyspace()
                        .prepare(ERASE_ONE)
                        .thenApply(erase -> erase.bind(stamp, sheet.shelf(), sheet.name(), first))
                : table.keyspace()
                        .prepare(ERASE_RANGE)
                        .thenApply(erase -> erase.bind(stamp, sheet.shelf(), sheet.name(), first, last));
        return statement.thenCompose(bound -> table.writes()
                .send(List.of(new SharedWrites.Write(sheet.shelf(), bound, first.length() + last.length()))));
    }

    @Override
    public CompletableFuture<List<Line>> read(Sheet sheet, String from, int limit) {
        return tableOf(sheet).here().read(sheet, from, limit);
    }

    @Override
    public CompletableFuture<List<Line>> settle(Sheet sheet, String from, int limit) {
        return tableOf(sheet).everywhere().read(sheet, from, limit);
    }

    private Table tableOf(Sheet sheet) {
        return sheet.scope() == Sheet.Scope.SITE ? ofSite : everywhere;
    }
}
