package dev.decant.protocol.support;

import dev.decant.protocol.ProtocolLimits;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.EventListener;
import dev.decant.protocol.row.KeyPage;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * How many rows to ask for, so that pages stay near a size in bytes. Rows lie in hash order, so each page is a fair
 * sample of the next. A page too large for the store fails every time, so a failure halves the next.
 */
public final class AdaptivePageSize {
    private static final int GROWTH = 8;
    private static final int ATTEMPTS = 4;

    /** Or every page would first be asked for at the size that has just failed. */
    private static final int PAGES_WITHOUT_GROWTH = 16;

    private final ProtocolLimits limits;
    private final EventListener events;
    private final int mostRows;
    private int rows;
    private int pagesUntilGrowth;

    public AdaptivePageSize(ProtocolLimits limits, EventListener events) {
        this(limits, events, limits.pageRows());
    }

    public AdaptivePageSize(ProtocolLimits limits, EventListener events, int mostRows) {
        this.mostRows = mostRows;
        this.limits = limits;
        this.events = events;
        this.rows = limits.firstPageRows();
    }

    public CompletableFuture<KeyPage> read(IntFunction<CompletableFuture<KeyPage>> scan) {
        return read(scan, 1);
    }

    private CompletableFuture<KeyPage> read(IntFunction<CompletableFuture<KeyPage>> scan, int attempt) {
        int asked = rows;
        return scan.apply(asked).thenApply(this::learn).exceptionallyCompose(failure -> {
            if (asked == 1) {
                return CompletableFuture.failedFuture(failure);
            }
            rows = Math.max(1, asked >> attempt);
            pagesUntilGrowth = PAGES_WITHOUT_GROWTH;
            events.record(Event.PAGE_HALVED, "", asked + " rows");
            return attempt == ATTEMPTS ? CompletableFuture.failedFuture(failure) : read(scan, attempt + 1);
        });
    }

    private KeyPage learn(KeyPage page) {
        int seen = page.rows().size();
        if (seen > 0) {
            long fit = limits.pageBytes() * seen / Math.max(1, page.bytes());
            long trusted = pagesUntilGrowth > 0 ? rows : Math.max(rows, (long) seen * GROWTH);
            pagesUntilGrowth = Math.max(0, pagesUntilGrowth - 1);
            rows = (int) Math.max(1, Math.min(Math.min(fit, trusted), mostRows));
        }
        return page;
    }
}
