package dev.decant.store.transfer;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Version;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.store.format.Tag;
import dev.decant.store.format.Tagged;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * The markers that one collecting move leaves out, without their keys. It lies in the catalog, in the order of the keys' hashes.
 *
 * @param target the id of the storage that the move makes
 * @param id tells it from the lists of tries that were cut short, and salts its prints
 */
record MarkerList(MetadataStore metadata, String target, long id) {
    private static final int PAGES_AT_ONCE = 4;

    /** @param print a digest of the key */
    record Marker(
            @Tag(1) long print,
            @Tag(2) long rootMicros,
            @Tag(3) long rootTag,
            @Tag(4) long turnMicros,
            @Tag(5) long turnTag) {
        boolean overrules(Row row) {
            int order = new Version(rootMicros, rootTag).compareTo(row.version());
            return order > 0
                    || (order == 0
                            && new Version(turnMicros, turnTag)
                                            .compareTo(row.shownVersion().turn())
                                    >= 0);
        }
    }

    /** The markers of one hash may go on in the next page, so this one may have some of the hash {@code to}. */
    record Page(@Tag(1) long from, @Tag(2) long to, @Tag(3) List<Marker> markers) {}

    /** Writes the pages of one shard, one after another. */
    final class Writer {
        private record Found(long hash, Marker marker) {}

        private final List<Found> unwritten = new ArrayList<>();
        private final int inAPage;
        private final long end;
        private long reached;

        Writer(HashRange range, int inAPage) {
            this.reached = range.from();
            this.end = range.to();
            this.inAPage = inAPage;
        }

        void add(Row marker) {
            unwritten.add(new Found(marker.key().hash(), markerOf(marker)));
        }

        CompletableFuture<Void> writeFullPages() {
            return Async.repeatWhile(
                    () -> unwritten.size() > inAPage, () -> write(inAPage, unwritten.get(inAPage).hash));
        }

        CompletableFuture<Void> writeLastPage() {
            return write(unwritten.size(), end);
        }

        private CompletableFuture<Void> write(int count, long to) {
            List<Found> some = unwritten.subList(0, count);
            byte[] page = Tagged.encode(
                    new Page(reached, to, some.stream().map(Found::marker).toList()));
            some.clear();
            reached = to;
            return metadata.write(partition(), List.of(new MetadataRow(keyAt(to) + hex(Key.digest(page)), 1, page)));
        }
    }

    /** Those of the rows that no listed marker speaks against. None if the list has been dropped meanwhile. */
    CompletableFuture<List<Row>> spared(List<Row> rows) {
        return strikeFrom(rows, List.of());
    }

    /** The same, but all of them if the list is not whole. */
    CompletableFuture<List<Row>> unlisted(List<Row> rows) {
        return strikeFrom(rows, rows);
    }

    private CompletableFuture<List<Row>> strikeFrom(List<Row> rows, List<Row> unlessWhole) {
        LongSummaryStatistics hashes =
                rows.stream().mapToLong(it -> it.key().hash()).summaryStatistics();
        Map<Long, List<Row>> left = rows.stream()
                .collect(Collectors.groupingBy(
                        it -> printOf(it.key()), LinkedHashMap::new, Collectors.toCollection(ArrayList::new)));
        long[] reached = {hashes.getMin()};
        return MetadataReads.walk(
                        (from, limit) -> metadata.read(partition(), from, limit),
                        keyAt(hashes.getMin()),
                        PAGES_AT_ONCE,
                        lines -> {
                            for (MetadataRow line : lines) {
                                if (line.key().startsWith(hex(id))) {
                                    Page page = Tagged.decode(Page.class, line.value());
                                    page.markers.forEach(it -> strike(it, left));
                                    reached[0] = page.from <= reached[0] ? page.to : reached[0];
                                }
                            }
                            return CompletableFuture.completedFuture(reached[0] <= hashes.getMax());
                        })
                .thenApply(read -> reached[0] > hashes.getMax()
                        ? left.values().stream().flatMap(List::stream).toList()
                        : unlessWhole);
    }

    /** A later deletion goes too. It would only bring the key back to the disks. */
    private static void strike(Marker marker, Map<Long, List<Row>> byPrint) {
        List<Row> rows = byPrint.get(marker.print);
        if (rows != null) {
            rows.removeIf(row -> marker.overrules(row) || row.head().deleted());
        }
    }

    CompletableFuture<Void> settle() {
        return MetadataReads.walk(
                (from, limit) -> metadata.settle(partition(), from, limit),
                hex(id),
                PAGES_AT_ONCE,
                lines -> CompletableFuture.completedFuture(
                        lines.stream().allMatch(it -> it.key().startsWith(hex(id)))));
    }

    /** With the move's other lists. */
    CompletableFuture<Void> erase() {
        return metadata.erase(partition(), "0", "g", 1);
    }

    private Marker markerOf(Row row) {
        Version turn = row.shownVersion().turn();
        return new Marker(printOf(row.key()), row.micros(), row.version().tag(), turn.micros(), turn.tag());
    }

    private long printOf(Key key) {
        return Key.digest((hex(id) + key.text()).getBytes(StandardCharsets.UTF_8));
    }

    private String keyAt(long hash) {
        return hex(id) + hex(hash);
    }

    private static String hex(long number) {
        return HexFormat.of().toHexDigits(number);
    }

    private MetadataPartition partition() {
        return MetadataPartition.everywhere("markers/" + target);
    }
}
