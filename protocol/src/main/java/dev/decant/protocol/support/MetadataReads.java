package dev.decant.protocol.support;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Reads of the metadata store that are more, or less, than one page. */
public final class MetadataReads {
    /** Reads a page of rows: from which key, and how many. */
    public interface Pages extends BiFunction<String, Integer, CompletableFuture<List<MetadataRow>>> {}

    /** One of the {@link dev.decant.protocol.port.MetadataStore}'s ways to read. */
    public interface Source {
        CompletableFuture<List<MetadataRow>> read(MetadataPartition partition, String from, int limit);
    }

    private MetadataReads() {}

    /** The smallest key above this one. */
    public static String after(String key) {
        return key + '\0';
    }

    public static CompletableFuture<Optional<MetadataRow>> line(Ports ports, MetadataPartition partition, String key) {
        return line((from, limit) -> ports.metadata().read(partition, from, limit), key);
    }

    public static CompletableFuture<Optional<MetadataRow>> line(Pages pages, String key) {
        return pages.apply(key, 1)
                .thenApply(rows ->
                        rows.stream().filter(row -> row.key().equals(key)).findFirst());
    }

    public static CompletableFuture<List<MetadataRow>> all(Ports ports, MetadataPartition partition, int pageLines) {
        return all((from, limit) -> ports.metadata().read(partition, from, limit), pageLines);
    }

    public static CompletableFuture<List<MetadataRow>> all(Source source, MetadataPartition partition, int pageLines) {
        return all((from, limit) -> source.read(partition, from, limit), pageLines);
    }

    public static CompletableFuture<List<MetadataRow>> all(Pages pages, int pageLines) {
        List<MetadataRow> all = new ArrayList<>();
        return walk(pages, "", pageLines, page -> CompletableFuture.completedFuture(all.addAll(page)))
                .thenApply(ended -> all);
    }

    /** Visits one page after another, until the partition ends or the visitor says false. */
    public static CompletableFuture<Void> walk(
            Pages pages, String from, int pageLines, Function<List<MetadataRow>, CompletableFuture<Boolean>> visitor) {
        var walk = new Object() {
            String next = from;
            boolean more = true;
        };
        return Async.repeatWhile(
                () -> walk.more,
                () -> pages.apply(walk.next, pageLines)
                        .thenCompose(page -> visitor.apply(page).thenAccept(goOn -> {
                            walk.more = goOn && page.size() == pageLines;
                            if (walk.more) {
                                walk.next = after(page.get(page.size() - 1).key());
                            }
                        })));
    }
}
