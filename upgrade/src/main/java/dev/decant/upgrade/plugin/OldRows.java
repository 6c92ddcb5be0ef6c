package dev.decant.upgrade.plugin;

import dev.decant.protocol.port.LatestVersion;
import dev.decant.protocol.port.RowStore;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeyPage;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.upgrade.cql.CqlRowStore;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The rings behind the port for rows. They keep no claims and tell no clocks, so versions are chosen as the earlier release did. */
record OldRows(CqlRowStore rings) implements RowStore {
    @Override
    public CompletableFuture<Optional<Row>> read(Storage storage, Key key) {
        return rings.read(storage, key);
    }

    @Override
    public CompletableFuture<LatestVersion> latest(Storage storage, Key key) {
        return read(storage, key)
                .thenApply(row -> new LatestVersion(row.map(Row::micros).orElse(0L), List.of()));
    }

    /** A row that is only a claim has no version. */
    @Override
    public CompletableFuture<Void> write(Storage storage, List<Row> rows) {
        return rings.write(
                storage, rows.stream().filter(row -> row.micros() >= 0).toList());
    }

    /** No table on a ring has ordered keys, so the span ascends, and the rows of one hash fit a page. */
    @Override
    public CompletableFuture<KeyPage> scan(Storage storage, KeySpan span, int limit) {
        return rings.scan(storage, span.hashes(), limit)
                .thenApply(page -> new KeyPage(
                        page.rows().stream()
                                .filter(row -> span.contains(row.key()))
                                .toList(),
                        span.before(Key.first(page.end())).end()));
    }
}
