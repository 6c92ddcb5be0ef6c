package dev.decant.lab.store;

import static dev.decant.lab.store.Samples.row;
import static dev.decant.lab.store.Samples.rows;
import static dev.decant.lab.store.Samples.storage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeyPage;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.row.Version;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What {@link dev.decant.protocol.port.RowStore} promises, of any store. */
abstract class RowsContract {
    final Subject subject;
    final Storage storage;

    RowsContract(Subject subject) {
        this.subject = subject;
        storage = subject.storage("hot", 4);
    }

    @Test
    void keepsTheGreaterVersionInWhateverOrderWritesCome() {
        Row highTag = row("k\u00e9y", 20, -1);
        write(storage, List.of(row("k\u00e9y", 20, 1)));
        write(storage, List.of(highTag, row("k\u00e9y", 20, 2)));
        write(storage, List.of(row("k\u00e9y", 19, -1)));

        assertThat(read(storage, highTag.key())).contains(highTag);
        assertThat(read(storage, Key.of("other"))).isEmpty();
        assertThat(read(subject.storage("hot", 4), highTag.key())).isEmpty();
    }

    @Test
    void returnsDeletionMarkers() {
        Row deletion = Row.deletion(Key.of("gone"), new Version(5, 5));
        write(storage, List.of(deletion));

        assertThat(read(storage, deletion.key())).contains(deletion);
        assertThat(Samples.scan(subject, 0, storage)).containsExactly(deletion);
    }

    @Test
    void callsMadeTogetherEachGetTheirOwnAnswer() {
        List<Row> rows = rows(400, 1);
        subject.call(0, ports -> all(rows.stream().map(row -> ports.rows().write(storage, List.of(row)))));

        List<Row> asked = Stream.of(rows, rows.subList(0, 9), List.of(row("absent", 1, 1)))
                .flatMap(List::stream)
                .toList();
        List<Optional<Row>> answers = subject.call(
                0, ports -> all(asked.stream().map(row -> ports.rows().read(storage, row.key()))));
        assertThat(answers)
                .isEqualTo(asked.stream()
                        .map(row -> Optional.of(row).filter(rows::contains))
                        .toList());
    }

    @ParameterizedTest
    @CsvSource({"1, 300, 7", "16, 20, 1", "16, 900, 100", "256, 900, 1000", "4096, 30, 10"})
    void aScanReturnsEveryRowOnceInKeyOrder(int shards, int count, int limit) {
        Storage sharded = subject.storage("cold", shards);
        List<Row> rows = rows(count, 1);
        write(sharded, rows);

        assertThat(Samples.all(HashRange.ALL, range -> {
                    KeyPage page = scan(sharded, range, limit);
                    assertThat(page.rows()).hasSizeLessThanOrEqualTo(limit);
                    return page;
                }))
                .isEqualTo(rows);
    }

    @Test
    void aRangeIncludesItsStartAndNotItsEnd() {
        List<Row> rows = rows(60, 1);
        write(storage, rows);
        HashRange range =
                new HashRange(rows.get(10).key().hash(), rows.get(50).key().hash());

        assertThat(Samples.all(range, rest -> scan(storage, rest, 25))).isEqualTo(rows.subList(10, 50));
    }

    @Test
    void aPageEndsWithinAHashInEitherDirection() {
        List<Row> rows = IntStream.range(0, 30)
                .mapToObj(n -> Row.document(new Key(n / 10, "key-" + n), new Version(1, n), new byte[1]))
                .toList();
        write(storage, rows);

        assertThat(Samples.all(HashRange.ALL, range -> scan(storage, range, 2))).isEqualTo(rows);
        assertThat(read(storage, rows.get(13).key())).contains(rows.get(13));
        KeySpan down = new KeySpan(rows.get(12).key(), rows.get(17).key(), true);
        assertThat(scan(storage, down, 2).rows()).containsExactly(rows.get(16), rows.get(15));
        assertThat(Samples.all(down, rest -> scan(storage, rest, 2)))
                .containsExactly(rows.get(16), rows.get(15), rows.get(14), rows.get(13), rows.get(12));
    }

    @Test
    void takesMoreOfTheLargestDocumentsThanOneStatementCould() {
        Storage single = subject.storage("hot", 1);
        List<Row> rows = Samples.sorted(IntStream.range(0, 20)
                .mapToObj(n -> Row.document(Key.of("big-" + n), new Version(1, n), new byte[1 << 20]))
                .toList());
        write(single, rows);

        assertThat(Samples.all(HashRange.ALL, range -> scan(single, range, 8))).isEqualTo(rows);
    }

    void write(Storage to, List<Row> rows) {
        subject.call(0, ports -> ports.rows().write(to, rows));
    }

    Optional<Row> read(Storage from, Key key) {
        return subject.call(0, ports -> ports.rows().read(from, key));
    }

    private KeyPage scan(Storage from, KeySpan range, int limit) {
        return subject.call(0, ports -> ports.rows().scan(from, range, limit));
    }

    private static <T> CompletableFuture<List<T>> all(Stream<CompletableFuture<T>> calls) {
        List<CompletableFuture<T>> started = calls.toList();
        return CompletableFuture.allOf(started.toArray(CompletableFuture[]::new))
                .thenApply(done -> started.stream().map(CompletableFuture::join).toList());
    }
}
