package dev.decant.store.catalog;

import dev.decant.protocol.row.Row;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongUnaryOperator;

/** The small pages that a catalog's replica has read lately. Every server and node reads the same few for each lease, and they hardly ever change. */
final class KeptPages {
    private static final int MOST_PAGES = 256;
    private static final int MOST_ROWS = 32;
    private static final int MOST_BYTES = 8 << 10;

    /** What a read must note before it asks for its snapshot. */
    record Start(long hash, long version, long micros) {}

    private record Kept(Start start, long endMicros, Lines.Page page) {}

    private final LongUnaryOperator versions;
    private final Map<Lines.Read, Kept> kept = new LinkedHashMap<>(16, 0.75f, true);

    KeptPages(LongUnaryOperator versions) {
        this.versions = versions;
    }

    Start start(Lines.Read read, long micros) {
        long hash = Lines.start(read.partition()).hash();
        return new Start(hash, versions.applyAsLong(hash), micros);
    }

    void keep(Lines.Read read, Start start, Lines.Page page) {
        if (page.rows().size() <= MOST_ROWS
                && page.rows().stream().mapToLong(Row::bytes).sum() <= MOST_BYTES) {
            long end = page.rows().stream().mapToLong(Row::lineEndMicros).min().orElse(Lines.FOR_EVER);
            kept.put(read, new Kept(start, end, page));
            if (kept.size() > MOST_PAGES) {
                kept.remove(kept.keySet().iterator().next());
            }
        }
    }

    /** What the disk would give now. A clock that has gone back would show rows that had ended. */
    Optional<Lines.Page> find(Lines.Read read, long micros) {
        Kept found = kept.get(read);
        return found != null
                        && found.start.version == versions.applyAsLong(found.start.hash)
                        && found.start.micros <= micros
                        && micros < found.endMicros
                ? Optional.of(found.page)
                : Optional.empty();
    }
}
