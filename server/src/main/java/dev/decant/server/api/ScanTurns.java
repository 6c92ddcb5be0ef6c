package dev.decant.server.api;

import dev.decant.core.documents.Documents.Scanned;
import dev.decant.core.flow.Async;
import dev.decant.core.flow.Gate;
import dev.decant.core.port.Unavailable;
import dev.decant.core.row.Page;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Scans of one table take turns until a page has shown that its documents are small. A page of large ones is over ten
 * megabytes, and a few dozen of those at once fill a storage node's heap and end it.
 */
final class ScanTurns {
    private static final int SMALL_BYTES = 16 << 10;

    private final Map<String, Table> beingScanned = new HashMap<>();

    CompletableFuture<Scanned> take(String name, Supplier<CompletableFuture<Scanned>> scan) {
        Table table = beingScanned.computeIfAbsent(name, first -> new Table());
        table.scans++;
        return table.take(scan).whenComplete((page, failure) -> {
            if (--table.scans == 0) {
                beingScanned.remove(name);
            }
        });
    }

    private static final class Table {
        private boolean small;
        private final Gate gate = new Gate(() -> small ? Integer.MAX_VALUE : 1);
        private Unavailable lastFailure;
        private int scans;

        /** Those that waited behind a failure share it, or each would sit out its own timeout in turn. */
        CompletableFuture<Scanned> take(Supplier<CompletableFuture<Scanned>> scan) {
            Unavailable known = lastFailure;
            return gate.pass(() -> lastFailure == known
                    ? scan.get().whenComplete(this::learn)
                    : CompletableFuture.failedFuture(lastFailure));
        }

        private void learn(Scanned scanned, Throwable failure) {
            if (failure == null) {
                Page page = scanned.page();
                small = page.bytes() <= (long) SMALL_BYTES * page.rows().size();
            } else if (Async.cause(failure) instanceof Unavailable unavailable) {
                lastFailure = unavailable;
            }
        }
    }
}
