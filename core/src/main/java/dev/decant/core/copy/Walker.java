package dev.decant.core.copy;

import dev.decant.core.Event;
import dev.decant.core.Limits;
import dev.decant.core.Safeguard;
import dev.decant.core.flow.Async;
import dev.decant.core.flow.PageSize;
import dev.decant.core.port.Bulk.Stretch;
import dev.decant.core.port.Ports;
import dev.decant.core.row.CorruptRow;
import dev.decant.core.row.Key;
import dev.decant.core.row.Page;
import dev.decant.core.row.Row;
import dev.decant.core.row.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Does the next stretch of a pass: through the bulk port where it can, and page by page where it cannot. */
final class Walker {
    /** After the bulk port has failed, this many pages go without it. */
    private static final int PAGES_WITHOUT_BULK = 16;

    private static final int DOUBTS_AT_ONCE = 8;

    /** The target's rows are kept up to this many pages' worth. */
    private static final int PAGES_HELD = 2;

    private final Ports ports;
    private final Limits limits;
    private final Pass pass;
    private final PageSize size;
    private final KeyCopier keys;
    private int pagesWithoutBulk;

    Walker(Ports ports, Limits limits, Pass pass) {
        this.ports = ports;
        this.limits = limits;
        this.pass = pass;
        this.size = new PageSize(limits, ports.witness());
        this.keys = new KeyCopier(ports, limits);
    }

    /** About the most that the next stretch will cover. */
    long reach(boolean first) {
        if (!usesBulk()) {
            return limits.pageBytes();
        }
        return first
                ? limits.firstStretchBytes()
                : pass.kind() == Pass.Kind.LOAD ? limits.loadBytes() : limits.stretchBytes();
    }

    private boolean usesBulk() {
        return pagesWithoutBulk <= 0
                && (pass.kind() == Pass.Kind.LOAD || pass.kind() == Pass.Kind.SWEEP)
                && ports.bulk().serves(pass.from().placement())
                && ports.bulk().serves(pass.to().placement());
    }

    boolean copies() {
        return pass.kind() == Pass.Kind.LOAD || pass.kind() == Pass.Kind.COPY;
    }

    CompletableFuture<Stretch> next(Span rest, long reach) {
        boolean bulk = usesBulk();
        pagesWithoutBulk--;
        return switch (pass.kind()) {
            case LOAD -> bulk ? load(rest, reach) : copyPage(rest);
            case COPY -> copyPage(rest);
            case SWEEP -> bulk ? compare(rest, reach) : sweepPage(rest);
            case SETTLE ->
                size.read(rows -> ports.rows().settle(pass.from(), rest, rows)).thenApply(Walker::stretchOf);
        };
    }

    /**
     * A load reads one replica, and a quorum may well have the row intact. But a load that is refused, as by a full
     * destination, must not come in by the other door.
     */
    private CompletableFuture<Stretch> load(Span rest, long reach) {
        return ports.bulk()
                .load(pass.from(), pass.to(), rest, reach)
                .exceptionallyCompose(failure -> Async.cause(failure) instanceof CorruptRow
                        ? withoutBulk(rest, failure)
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<Stretch> compare(Span rest, long reach) {
        return ports.bulk()
                .compare(pass.from(), pass.to(), rest, reach)
                .handle((stretch, failure) -> failure == null ? settleDoubts(stretch) : withoutBulk(rest, failure))
                .thenCompose(stretch -> stretch);
    }

    private CompletableFuture<Stretch> withoutBulk(Span rest, Throwable why) {
        ports.witness()
                .saw(
                        Event.BULK_FELL_BACK,
                        pass.subject(),
                        String.valueOf(Async.cause(why).getMessage()));
        pagesWithoutBulk = PAGES_WITHOUT_BULK;
        return next(rest, limits.pageBytes());
    }

    private CompletableFuture<Stretch> settleDoubts(Stretch stretch) {
        if (!Safeguard.SWEEP_DOUBTS.holds()) {
            return CompletableFuture.completedFuture(stretch);
        }
        List<Long> hashes = stretch.lacking().stream().map(Key::hash).toList();
        return Async.forEach(
                        keys.group(hashes, pass.from(), pass.to()),
                        1,
                        group -> keys.sweep(pass.from(), pass.to(), group))
                .thenCompose(carried -> Async.forEach(stretch.unproven(), DOUBTS_AT_ONCE, this::sweepAll))
                .thenApply(swept -> stretch);
    }

    private CompletableFuture<Void> sweepAll(Span span) {
        Span[] rest = {span};
        return Async.repeatWhile(
                () -> !rest[0].isEmpty(),
                () -> sweepPage(rest[0]).thenAccept(stretch -> rest[0] = span.startingAt(stretch.end())));
    }

    private CompletableFuture<Stretch> copyPage(Span rest) {
        return sourcePage(rest)
                .thenCompose(page -> keys.fill(pass.to(), page.rows()).thenApply(written -> stretchOf(page)));
    }

    /** Two sorted streams side by side. The source is read first: a write that it shows is then not missed in vain. */
    private CompletableFuture<Stretch> sweepPage(Span rest) {
        return sourcePage(rest)
                .thenCompose(source -> targetRows(rest.endingAt(source.end()))
                        .thenCompose(target -> reconcile(source.before(target.end()), target)));
    }

    private CompletableFuture<Stretch> reconcile(Page source, Page target) {
        return keys.reconcile(pass.from(), source.rows(), pass.to(), target.rows())
                .thenApply(written -> stretchOf(source));
    }

    private CompletableFuture<Page> sourcePage(Span rest) {
        return size.read(rows -> ports.rows().scan(pass.from(), rest, rows)).thenApply(page -> {
            page.rows().forEach(row -> CorruptRow.check(pass.from(), row));
            return page;
        });
    }

    /** May end early: where the source has deletion markers, the target may still have the largest documents. */
    private CompletableFuture<Page> targetRows(Span span) {
        List<Row> found = new ArrayList<>();
        Span[] rest = {span};
        return Async.repeatWhile(
                        () -> !rest[0].isEmpty()
                                && new Page(found, rest[0].from()).bytes() < PAGES_HELD * limits.pageBytes(),
                        () -> size.read(rows -> ports.rows().scan(pass.to(), rest[0], rows))
                                .thenAccept(page -> {
                                    found.addAll(page.rows());
                                    rest[0] = span.startingAt(page.end());
                                }))
                .thenApply(ended -> new Page(found, rest[0].from()));
    }

    private static Stretch stretchOf(Page page) {
        return new Stretch(page.end(), page.rows().size(), page.bytes());
    }
}
