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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Batches in the ledger: three lines each that all sites see, and in the home site their items and its to-do list. */
final class BatchBook {
    private static final Sheet BATCHES = Sheet.everywhere("batches");
    private static final Sheet UNFINISHED = Sheet.ofSite("unfinished-batches");
    private static final String HEADER = " header";
    private static final String PROGRESS = " progress";
    private static final String WISH = " wish";
    private static final int LINES_PER_BATCH = 3;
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
                .thenCompose(saved -> ledger.write(UNFINISHED, List.of(new Line(header.name(), 1, NOTHING))))
                .thenCompose(listed -> write(header.name() + HEADER, 1, header.toBytes()));
    }

    CompletableFuture<Optional<Batch>> find(String name) {
        return ledger.read(BATCHES, name + HEADER, LINES_PER_BATCH).thenApply(lines -> batch(name, byKey(lines)));
    }

    /** Afterwards every site knows what any knew of it. */
    CompletableFuture<Optional<Batch>> settle(String name) {
        return ledger.settle(BATCHES, name + HEADER, LINES_PER_BATCH).thenApply(lines -> batch(name, byKey(lines)));
    }

    CompletableFuture<List<Batch>> all() {
        return Sheets.all(ports, BATCHES, pageLines).thenApply(lines -> {
            Map<String, Line> byKey = byKey(lines);
            return lines.stream()
                    .map(Line::key)
                    .filter(key -> key.endsWith(HEADER))
                    .flatMap(key -> batch(key.substring(0, key.indexOf(' ')), byKey).stream())
                    .toList();
        });
    }

    CompletableFuture<Void> wish(String name, Wish wish) {
        return write(name + WISH, wish.count(), NOTHING);
    }

    /** Stamped above the one before, so that a driver with a slow clock is heard too. */
    CompletableFuture<Void> report(String name, Progress progress) {
        return Sheets.line(ports, BATCHES, name + PROGRESS).thenCompose(before -> {
            long stamp = Math.min(before.map(Line::stamp).orElse(0L) + 1, LAST_REPORT - 1);
            return write(name + PROGRESS, stamp, progress.toBytes());
        });
    }

    /** Above every other, since a report that failed may land later, and nobody would then correct it. */
    CompletableFuture<Void> reportLast(String name, Progress progress) {
        return write(name + PROGRESS, LAST_REPORT, progress.toBytes());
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

    /** The names of this site's batches that still need a driver, and of some whose opening failed half-way. */
    CompletableFuture<List<String>> unfinished() {
        return Sheets.all(ports, UNFINISHED, pageLines)
                .thenApply(lines -> lines.stream().map(Line::key).toList());
    }

    CompletableFuture<Void> finish(String name) {
        return ledger.erase(UNFINISHED, name, name, 1);
    }

    private CompletableFuture<Void> write(String key, long stamp, byte[] value) {
        return ledger.write(BATCHES, List.of(new Line(key, stamp, value)));
    }

    private static Map<String, Line> byKey(List<Line> lines) {
        Map<String, Line> byKey = new HashMap<>();
        lines.forEach(line -> byKey.put(line.key(), line));
        return byKey;
    }

    private static Optional<Batch> batch(String name, Map<String, Line> lines) {
        return Optional.ofNullable(lines.get(name + HEADER))
                .map(line -> Wire.read(line.value(), in -> Header.read(name, in)))
                .map(header -> new Batch(
                        header,
                        Optional.ofNullable(lines.get(name + WISH))
                                .map(line -> new Wish(line.stamp()))
                                .orElse(Wish.FIRST),
                        Optional.ofNullable(lines.get(name + PROGRESS))
                                .map(line -> Wire.read(line.value(), Progress::read))
                                .orElse(Progress.before(header))));
    }

    /** By digest too, so that two plans that race for one name never mix their lines. */
    private static Sheet sheetOf(Header header) {
        return Sheet.ofSite("batch/" + header.name() + "/" + header.digest());
    }
}
