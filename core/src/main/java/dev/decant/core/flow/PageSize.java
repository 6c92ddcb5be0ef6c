package dev.decant.core.flow;

import dev.decant.core.Event;
import dev.decant.core.ProtocolLimits;
import dev.decant.core.Safeguard;
import dev.decant.core.port.Witness;
import dev.decant.core.row.Page;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * How many rows to ask for, so that pages stay near a size in bytes. Rows lie in hash order, so each page is a fair
 * sample of the next. A page too large for the store fails every time, so a failure halves the next.
 */
public final class PageSize {
    private static final int GROWTH = 8;
    private static final int ATTEMPTS = 4;

    private final ProtocolLimits limits;
    private final Witness witness;
    private final int mostRows;
    private int rows;

    public PageSize(ProtocolLimits limits, Witness witness) {
        this(limits, witness, limits.pageRows());
    }

    public PageSize(ProtocolLimits limits, Witness witness, int mostRows) {
        this.mostRows = mostRows;
        this.limits = limits;
        this.witness = witness;
        this.rows = limits.firstPageRows();
    }

    public CompletableFuture<Page> read(IntFunction<CompletableFuture<Page>> scan) {
        return read(scan, 1);
    }

    private CompletableFuture<Page> read(IntFunction<CompletableFuture<Page>> scan, int attempt) {
        int asked = rows;
        return scan.apply(asked).thenApply(this::learn).exceptionallyCompose(failure -> {
            if (asked == 1 || !Safeguard.HALVE_PAGES.holds()) {
                return CompletableFuture.failedFuture(failure);
            }
            rows = Math.max(1, asked >> attempt);
            witness.saw(Event.PAGE_HALVED, "", asked + " rows");
            return attempt == ATTEMPTS ? CompletableFuture.failedFuture(failure) : read(scan, attempt + 1);
        });
    }

    private Page learn(Page page) {
        int seen = page.rows().size();
        if (seen > 0) {
            long fit = limits.pageBytes() * seen / Math.max(1, page.bytes());
            long trusted = Math.max(rows, (long) seen * GROWTH);
            rows = (int) Math.max(1, Math.min(Math.min(fit, trusted), mostRows));
        }
        return page;
    }
}
