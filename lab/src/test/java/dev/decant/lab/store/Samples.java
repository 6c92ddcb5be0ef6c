package dev.decant.lab.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeyPage;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.PlacementName;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.row.Version;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Storages and rows to test with. */
final class Samples {
    private static final AtomicInteger STORAGES = new AtomicInteger();

    private Samples() {}

    /** Every placement is on the ring {@code hot}. */
    static Storage storage(String placement, int shards) {
        return new Storage(
                "%032x".formatted(STORAGES.incrementAndGet()), new PlacementName(placement, "hot").fullName(), shards);
    }

    static Row row(String key, long micros, long tag) {
        return Row.document(Key.of(key), new Version(micros, tag), (key + "@" + micros).getBytes(UTF_8));
    }

    /** In key order. */
    static List<Row> rows(int count, long micros) {
        return sorted(IntStream.range(0, count)
                .mapToObj(n -> row("key-" + n, micros, n))
                .toList());
    }

    static List<Row> sorted(List<Row> rows) {
        return rows.stream().sorted(Comparator.comparing(Row::key)).toList();
    }

    /** Pages through a span, and holds each page to the contract. */
    static List<Row> all(HashRange range, Function<KeySpan, KeyPage> next) {
        return all(KeySpan.of(range), next);
    }

    static List<Row> all(KeySpan span, Function<KeySpan, KeyPage> next) {
        List<Row> rows = new ArrayList<>();
        for (KeySpan rest = span; !rest.isEmpty(); ) {
            KeyPage page = next.apply(rest);
            KeySpan covered = rest.before(page.end());
            assertThat(covered.isEmpty()).isFalse();
            assertThat(covered.end()).isEqualTo(page.end());
            assertThat(page.rows()).allMatch(row -> covered.contains(row.key()));
            rows.addAll(page.rows());
            rest = rest.beyond(page.end());
        }
        return rows;
    }

    static List<Row> scan(Subject subject, int site, Storage storage) {
        return all(
                HashRange.ALL, range -> subject.call(site, ports -> ports.rows().scan(storage, range, 500)));
    }
}
