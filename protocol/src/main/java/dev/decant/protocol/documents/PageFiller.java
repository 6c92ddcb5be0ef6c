package dev.decant.protocol.documents;

import dev.decant.protocol.ProtocolLimits;
import dev.decant.protocol.port.EventListener;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeyPage;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.support.AdaptivePageSize;
import dev.decant.protocol.support.Async;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Makes one page of documents for a client from the store's pages, which have deletion markers too. */
final class PageFiller {
    /** Bounds the work where most rows are deletion markers or most shards are empty. */
    private static final int STORE_PAGES = 6;

    private final LiveSet live;
    private final ProtocolLimits limits;
    private final KeySpan span;
    private final int limit;
    private final List<Row> documents = new ArrayList<>();
    private KeySpan rest;
    private Key end;
    private long bytes;
    private int markers;
    private int pages;

    PageFiller(LiveSet live, ProtocolLimits limits, KeySpan span, int limit) {
        this.live = live;
        this.limits = limits;
        this.span = span;
        this.limit = limit;
        this.rest = span;
        this.end = span.end();
    }

    CompletableFuture<KeyPage> fill(EventListener events) {
        AdaptivePageSize size = new AdaptivePageSize(limits, events);
        // A listing by prefix should take one round trip, so it does not begin with a sample.
        boolean isOfOneHash = span.hashes().to() - span.hashes().from() == 1;
        return Async.repeatWhile(
                        this::wantsMore,
                        () -> (isOfOneHash ? read(limits.pageRows()) : size.read(this::read)).thenAccept(this::add))
                .thenApply(filled -> documents.size() <= limit
                        ? new KeyPage(documents, end)
                        : new KeyPage(
                                documents.subList(0, limit),
                                span.cutAfter(documents.get(limit - 1).key())));
    }

    private boolean wantsMore() {
        return !rest.isEmpty() && documents.size() < limit && bytes < limits.scanBytes() && pages++ < STORE_PAGES;
    }

    /** Markers come in runs where keys are ordered, so the more it has met, the further it reads ahead. */
    private CompletableFuture<KeyPage> read(int mostRows) {
        return live.scan(rest, Math.min(mostRows, limit - documents.size() + 4 * markers));
    }

    private void add(KeyPage page) {
        for (Row row : page.rows()) {
            if (row.isDeletion()) {
                markers++;
            } else {
                documents.add(row);
            }
        }
        bytes += page.bytes();
        end = page.end();
        rest = rest.beyond(end);
    }
}
