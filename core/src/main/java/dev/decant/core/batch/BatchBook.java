package dev.decant.core.batch;

import dev.decant.core.Limits;
import dev.decant.core.batch.Batch.Header;
import dev.decant.core.batch.Batch.Progress;
import dev.decant.core.batch.Batch.Wish;
import dev.decant.core.flow.Async;
import dev.decant.core.flow.Sheets;
import dev.decant.core.flow.Wire;
import dev.decant.core.port.Ledger;
import dev.decant.core.port.Line;
import dev.decant.core.port.Ports;
import dev.decant.core.port.Sheet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Batches in the ledger. All sites see one wish for each name, and a header and a report for each plan; the home site
 * has the items and a to-do list. A plan's lines are keyed by its digest too, so one that races for its name replaces none.
 */
final class BatchBook {
    private static final Sheet BATCHES = Sheet.everywhere("batches");
    private static final Sheet UNFINISHED = Sheet.ofSite("unfinished-batches");
    private static final String HEADER = " header";
    private static final String PROGRESS = " progress";
    private static final String WISH = " wish";
    private static final int LINES_PER_READ = 4;
    private static final long LAST_REPORT = 1L << 48;
    private static final byte[] NOTHING = {};

    private final Ports ports;
    private final Ledger ledger;
    private final int pageLines;

    BatchBook(Ports ports, Limits limits) {
        this.ports = ports;
        this.ledger = ports.ledger();
        this.pageLines = limits.sheetPageLines();
    }

    /** The header comes last: until it is there, there is no batch, and applying the plan again starts over. */
    CompletableFuture<Void> open(Header header, List<Item> items) {
        return save(header, items)
                .thenCompose(saved -> ledger.write(UNFINISHED, List.of(new Line(header.id(), 1, NOTHING))))
                .thenCompose(listed -> write(header.id() + HEADER, 1, header.toBytes()));
    }

    /** One for each plan that was applied under the name. */
    CompletableFuture<List<Batch>> find(String name) {
        return named(name, (from, limit) -> ledger.read(BATCHES, from, limit));
    }

    /** Afterwards every site knows what any knew of it. */
    CompletableFuture<List<Batch>> settle(String name) {
        return named(name, (from, limit) -> ledger.settle(BATCHES, from, limit));
    }

    /** By a {@link Header#id}. */
    CompletableFuture<Optional<Batch>> findPlan(String id) {
        return find(id.substring(0, id.indexOf(' ')))
                .thenApply(plans ->
                        plans.stream().filter(it -> it.header().id().equals(id)).findFirst());
    }

    CompletableFuture<List<Batch>> all() {
        return Sheets.all(ports, BATCHES, pageLines).thenApply(BatchBook::batches);
    }

    CompletableFuture<Void> wish(String name, Wish wish) {
        return write(name + WISH, wish.count(), NOTHING);
    }

    /** Stamped above the one before, so that a driver with a slow clock is heard too. */
    CompletableFuture<Void> report(Header header, Progress progress) {
        return Sheets.line(ports, BATCHES, header.id() + PROGRESS).thenCompose(before -> {
            long stamp = Math.min(before.map(Line::stamp).orElse(0L) + 1, LAST_REPORT - 1);
            return write(header.id() + PROGRESS, stamp, progress.toBytes());
        });
    }

    /** Above every other, since a report that failed may land later, and nobody would then correct it. */
    CompletableFuture<Void> reportLast(Header header, Progress progress) {
        return write(header.id() + PROGRESS, LAST_REPORT, progress.toBytes());
    }

    CompletableFuture<List<Item>> items(Header header) {
        return Sheets.all(ports, sheetOf(header), pageLines)
                .thenApply(lines -> lines.stream().map(Item::of).toList());
    }

    CompletableFuture<Void> save(Header header, List<Item> items) {
        List<List<Line>> pages = IntStream.iterate(0, from -> from < items.size(), from -> from + pageLines)
                .mapToObj(from -> items.subList(from, Math.min(from + pageLines, items.size())).stream()
                        .map(Item::toLine)
                        .toList())
                .toList();
        return Async.forEach(pages, 1, page -> ledger.write(sheetOf(header), page));
    }

    /** The ids of this site's plans that still need a driver, and of some whose opening failed half-way. */
    CompletableFuture<List<String>> unfinished() {
        return Sheets.all(ports, UNFINISHED, pageLines)
                .thenApply(lines -> lines.stream().map(Line::key).toList());
    }

    CompletableFuture<Void> finish(Header header) {
        return ledger.erase(UNFINISHED, header.id(), header.id(), 1);
    }

    private CompletableFuture<Void> write(String key, long stamp, byte[] value) {
        return ledger.write(BATCHES, List.of(new Line(key, stamp, value)));
    }

    private static CompletableFuture<List<Batch>> named(String name, Sheets.Pages pages) {
        List<Line> lines = new ArrayList<>();
        return Sheets.walk(pages, name + " ", LINES_PER_READ, page -> {
                    List<Line> own = page.stream()
                            .filter(line -> line.key().startsWith(name + " "))
                            .toList();
                    lines.addAll(own);
                    return CompletableFuture.completedFuture(own.size() == page.size());
                })
                .thenApply(ended -> batches(lines));
    }

    private static List<Batch> batches(List<Line> lines) {
        Map<String, Line> byKey = new HashMap<>();
        lines.forEach(line -> byKey.put(line.key(), line));
        return lines.stream()
                .filter(line -> line.key().endsWith(HEADER))
                .map(line ->
                        Wire.read(line.value(), in -> Header.read(line.key().split(" ", -1)[0], in)))
                .map(header -> new Batch(
                        header,
                        Optional.ofNullable(byKey.get(header.name() + WISH))
                                .map(line -> new Wish(line.stamp()))
                                .orElse(Wish.FIRST),
                        Optional.ofNullable(byKey.get(header.id() + PROGRESS))
                                .map(line -> Wire.read(line.value(), Progress::read))
                                .orElse(Progress.before(header))))
                .toList();
    }

    private static Sheet sheetOf(Header header) {
        return Sheet.ofSite("batch/" + header.name() + "/" + header.digest());
    }
}
