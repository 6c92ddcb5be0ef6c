package dev.decant.upgrade.plugin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.mover.config.Settings;
import dev.decant.mover.copy.ChunkCopier;
import dev.decant.mover.pacing.Chunk;
import dev.decant.protocol.move.RangePass;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.CorruptRow;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowPage;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.ConcurrencyLimiter;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.transfer.Barriers;
import dev.decant.upgrade.cql.CqlRowStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Copies a storage from its ring, a chunk at a time. Each chunk is read at every replica of every site, so a write that only one of
 * them has is copied too. It is written in this site, and counts once every other site has it.
 */
final class RingChunks {
    private static final String LABEL = "upgrade";
    private static final int PAGE_ROWS = 2000;
    private static final long CHUNK_BYTES = 4 << 20;

    /** A node cannot tell these writes from clients', who would wait behind all that is under way. */
    private static final int WRITES_AT_ONCE = 2;

    /** Bounds a chunk of tiny rows. */
    private static final int MOST_PAGES = 16;

    private final StoreClient store;
    private final Settings settings;
    private final CqlRowStore rings;
    private final Barriers barriers;
    private final ConcurrencyLimiter writes = new ConcurrencyLimiter(() -> WRITES_AT_ONCE);

    RingChunks(StoreClient store, Settings settings, CqlRowStore rings) {
        this.store = store;
        this.settings = settings;
        this.rings = rings;
        this.barriers = new Barriers(store.quorums(), store.limits());
    }

    static RangePass passOf(OldStorages.Entry entry) {
        return new RangePass(
                entry.table(),
                LABEL + "-" + entry.storage().id(),
                LABEL,
                RangePass.Kind.SWEEP,
                entry.onRing(),
                entry.storage(),
                HashRange.ALL);
    }

    Optional<ChunkCopier> of(RangePass pass) {
        return Optional.of(pass).filter(it -> it.label().equals(LABEL)).map(it -> new ChunkCopier() {
            @Override
            public long reach(boolean first) {
                return first ? 1 : CHUNK_BYTES;
            }

            @Override
            public boolean copies() {
                return true;
            }

            @Override
            public CompletableFuture<Chunk> next(HashRange rest, long reach, WorkPriority priority) {
                return gather(pass.from(), rest, reach)
                        .thenCompose(page -> copy(pass, rest.endingAt(page.end()), page));
            }
        });
    }

    private CompletableFuture<RowPage> gather(Storage from, HashRange range, long bytes) {
        List<Row> rows = new ArrayList<>();
        var at = new Object() {
            HashRange rest = range;
            long bytes;
            int pages;
        };
        return Async.repeatWhile(
                        () -> !at.rest.isEmpty() && at.bytes < bytes && at.pages++ < MOST_PAGES,
                        () -> rings.gather(from, at.rest, PAGE_ROWS).thenAccept(page -> {
                            rows.addAll(page.rows());
                            at.bytes += page.bytes();
                            at.rest = at.rest.startingAt(page.end());
                        }))
                .thenApply(read -> new RowPage(rows, at.rest.from()));
    }

    /** The read comes after the barrier, which says nothing of rows that this site had lost before it. */
    private CompletableFuture<Chunk> copy(RangePass pass, HashRange range, RowPage page) {
        Chunk chunk = new Chunk(page.end(), page.rows().size(), page.bytes());
        if (page.rows().isEmpty()) {
            return completedFuture(chunk);
        }
        Storage to = pass.to();
        return writes.pass(() -> store.rows()
                        .write(to, page.rows().stream().filter(Row::isIntact).toList(), true))
                .thenCompose(written -> spread(to, range))
                .thenCompose(everywhere -> readBack(to, range))
                .thenApply(held -> {
                    page.rows().forEach(row -> requireHeld(pass, row, held.get(row.key())));
                    return chunk;
                });
    }

    private CompletableFuture<?> spread(Storage storage, HashRange range) {
        List<Long> groups =
                storage.runs().subList(storage.runOf(range.from()), storage.runOf(range.to() - 1) + 1).stream()
                        .map(Storage.Run::group)
                        .distinct()
                        .toList();
        return Async.map(
                settings.sites(), site -> Async.map(groups, group -> barriers.pass(group, settings.site(), site)));
    }

    private CompletableFuture<Map<Key, Row>> readBack(Storage storage, HashRange range) {
        Map<Key, Row> held = new HashMap<>();
        KeySpan[] rest = {KeySpan.of(range)};
        return Async.repeatWhile(
                        () -> !rest[0].isEmpty(),
                        () -> store.rows().scan(storage, rest[0], PAGE_ROWS).thenAccept(page -> {
                            page.rows().forEach(row -> held.put(row.key(), row));
                            rest[0] = rest[0].beyond(page.end());
                        }))
                .thenApply(read -> held);
    }

    /** A damaged row stops the copy until a client has replaced it, or its key would read as absent or as older. */
    private static void requireHeld(RangePass pass, Row row, @Nullable Row held) {
        if (held == null || held.version().compareTo(row.version()) < 0) {
            CorruptRow.check(pass.from(), row);
            throw new Unavailable("rows that " + pass.to() + " has lost to be copied again");
        }
    }
}
