package dev.decant.operations.batch;

import dev.decant.mover.config.Settings;
import dev.decant.operations.batch.MoveBatch.DesiredState;
import dev.decant.operations.batch.MoveBatch.Header;
import dev.decant.operations.batch.MoveBatch.Progress;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.RecordCodec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Batches in the metadata store. All sites see one desired state for each name, and a header and a report for each plan; the home site
 * has the items and a to-do list. A plan's lines are keyed by its digest too, so one that races for its name replaces none.
 */
final class BatchStore {
    private static final MetadataPartition BATCHES = MetadataPartition.everywhere("batches");
    private static final MetadataPartition UNFINISHED = MetadataPartition.ofSite("unfinished-batches");
    private static final String HEADER = " header";
    private static final String PROGRESS = " progress";
    private static final String DESIRED = " wish";
    private static final int LINES_PER_READ = 4;
    private static final long LAST_REPORT = 1L << 48;
    private static final byte[] NOTHING = {};

    private final Ports ports;
    private final Settings settings;
    private final MetadataStore metadata;
    private final int pageLines;

    BatchStore(Ports ports, Settings settings) {
        this.settings = settings;
        this.ports = ports;
        this.metadata = ports.metadata();
        this.pageLines = settings.limits().partitionPageLines();
    }

    /** The header comes last: until it is there, there is no batch, and applying the plan again starts over. */
    CompletableFuture<Void> open(Header header, List<BatchItem> items) {
        return save(header, items)
                .thenCompose(saved -> metadata.write(UNFINISHED, List.of(new MetadataRow(header.id(), 1, NOTHING))))
                .thenCompose(listed -> write(header.id() + HEADER, 1, header.toBytes()));
    }

    /** One for each plan that was applied under the name. */
    CompletableFuture<List<MoveBatch>> find(String name) {
        return named(name, (from, limit) -> metadata.read(BATCHES, from, limit));
    }

    /** Afterwards every site knows what any knew of it. */
    CompletableFuture<List<MoveBatch>> settle(String name) {
        return named(name, (from, limit) -> metadata.settle(BATCHES, from, limit));
    }

    /** By a {@link Header#id}. */
    CompletableFuture<Optional<MoveBatch>> findPlan(String id) {
        return find(id.substring(0, id.indexOf(' ')))
                .thenApply(plans ->
                        plans.stream().filter(it -> it.header().id().equals(id)).findFirst());
    }

    CompletableFuture<List<MoveBatch>> all() {
        return MetadataReads.all(ports, BATCHES, pageLines).thenApply(this::batches);
    }

    CompletableFuture<Void> setDesired(String name, DesiredState desired) {
        return write(name + DESIRED, desired.count(), NOTHING);
    }

    /** Stamped above the one before, so that a driver with a slow clock is heard too. */
    CompletableFuture<Void> report(Header header, Progress progress) {
        return MetadataReads.line(ports, BATCHES, header.id() + PROGRESS).thenCompose(before -> {
            long stamp = Math.min(before.map(MetadataRow::stamp).orElse(0L) + 1, LAST_REPORT - 1);
            return write(header.id() + PROGRESS, stamp, progress.toBytes());
        });
    }

    /** Above every other, since a report that failed may land later, and nobody would then correct it. */
    CompletableFuture<Void> reportLast(Header header, Progress progress) {
        return write(header.id() + PROGRESS, LAST_REPORT, progress.toBytes());
    }

    CompletableFuture<List<BatchItem>> items(Header header) {
        return MetadataReads.all(ports, partitionOf(header), pageLines)
                .thenApply(lines -> lines.stream().map(BatchItem::of).toList());
    }

    CompletableFuture<Void> save(Header header, List<BatchItem> items) {
        List<List<MetadataRow>> pages = IntStream.iterate(0, from -> from < items.size(), from -> from + pageLines)
                .mapToObj(from -> items.subList(from, Math.min(from + pageLines, items.size())).stream()
                        .map(BatchItem::toRow)
                        .toList())
                .toList();
        return Async.forEach(pages, 1, page -> metadata.write(partitionOf(header), page));
    }

    /** The ids of this site's plans that still need a driver, and of some whose opening failed half-way. */
    CompletableFuture<List<String>> unfinished() {
        return MetadataReads.all(ports, UNFINISHED, pageLines)
                .thenApply(lines -> lines.stream().map(MetadataRow::key).toList());
    }

    CompletableFuture<Void> finish(Header header) {
        return metadata.erase(UNFINISHED, header.id(), header.id(), 1);
    }

    private CompletableFuture<Void> write(String key, long stamp, byte[] value) {
        return metadata.write(BATCHES, List.of(new MetadataRow(key, stamp, value)));
    }

    private CompletableFuture<List<MoveBatch>> named(String name, MetadataReads.Pages pages) {
        List<MetadataRow> lines = new ArrayList<>();
        return MetadataReads.walk(pages, name + " ", LINES_PER_READ, page -> {
                    List<MetadataRow> own = page.stream()
                            .filter(line -> line.key().startsWith(name + " "))
                            .toList();
                    lines.addAll(own);
                    return CompletableFuture.completedFuture(own.size() == page.size());
                })
                .thenApply(ended -> batches(lines));
    }

    private List<MoveBatch> batches(List<MetadataRow> lines) {
        Map<String, MetadataRow> byKey = new HashMap<>();
        lines.forEach(line -> byKey.put(line.key(), line));
        return lines.stream()
                .filter(line -> line.key().endsWith(HEADER))
                .map(line -> RecordCodec.read(
                        line.value(), in -> Header.read(line.key().split(" ", -1)[0], in)))
                .map(header -> new MoveBatch(
                        header,
                        Optional.ofNullable(byKey.get(header.name() + DESIRED))
                                .map(line -> new DesiredState(line.stamp()))
                                .orElse(DesiredState.FIRST),
                        Optional.ofNullable(byKey.get(header.id() + PROGRESS))
                                .map(line -> RecordCodec.read(line.value(), Progress::read))
                                .orElse(Progress.before(header))))
                .map(batch -> batch.among(settings.sites()))
                .toList();
    }

    private static MetadataPartition partitionOf(Header header) {
        return MetadataPartition.ofSite("batch/" + header.name() + "/" + header.digest());
    }
}
