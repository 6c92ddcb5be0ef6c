package dev.decant.lab.store;

import static dev.decant.lab.store.Samples.row;
import static dev.decant.lab.store.Samples.rows;
import static dev.decant.lab.store.Samples.storage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.protocol.port.BulkTransfer;
import dev.decant.protocol.port.BulkTransfer.Chunk;
import dev.decant.protocol.row.CorruptRow;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;

/** What {@link BulkTransfer} promises, of any store. */
abstract class BulkContract {
    private static final long STEP_BYTES = 16 << 10;

    private final Subject subject;
    private final Storage from = storage("hot", 4);
    private final Storage to = storage("cold", 16);
    private final List<Row> rows = rows(400, 10);

    BulkContract(Subject subject) {
        this.subject = subject;
    }

    @Test
    void aLoadInventsNothingAndStaysInItsSite() {
        write(from, rows);
        load();

        assertThat(Samples.scan(subject, 0, to)).isNotEmpty().isSubsetOf(rows);
        assertThat(Samples.scan(subject, 1, to)).isEmpty();
    }

    @Test
    void aPeekShowsWhatAnotherSiteHasLoadedAndLeavesItThere() {
        write(from, rows);
        load();
        List<Row> loaded = Samples.scan(subject, 0, to);

        assertThat(Samples.all(
                        HashRange.ALL,
                        range -> subject.callUntilAnswered(
                                1, ports -> ports.rows().peek(to, range, 30))))
                .isNotEmpty()
                .containsAll(loaded)
                .isSubsetOf(rows);
        assertThat(Samples.scan(subject, 1, to)).isEmpty();
    }

    @Test
    void aGatheringGivesASiteWhatAnotherHasLoadedIntoManyShards() {
        Storage wide = storage("cold", 256);
        write(from, rows);
        whole((bulk, range) -> bulk.load(from, wide, range, STEP_BYTES));
        List<Row> loaded = Samples.scan(subject, 0, wide);

        assertThat(Samples.all(
                        HashRange.ALL,
                        range -> subject.callUntilAnswered(
                                1, ports -> ports.rows().gather(wide, range, 100))))
                .isNotEmpty()
                .containsAll(loaded);
        assertThat(Samples.scan(subject, 1, wide)).containsAll(loaded);
    }

    @Test
    void aLoadKeepsNewerRowsAndDoesNotUndoAPurge() {
        Row newer = row("key-1", 11, 1);
        write(from, rows);
        write(to, List.of(newer));
        subject.call(0, ports -> ports.rows().purge(to, 10));
        load();

        assertThat(Samples.scan(subject, 0, to)).containsExactly(newer);
    }

    @Test
    void aComparisonDoubtsEveryRowThatTheTargetLacksOrHasOlder() {
        List<Row> behind = List.of(row("missing", 10, 1), row("key-7", 11, 1), row("key-8", 10, -1));
        write(from, rows);
        write(to, rows);
        write(from, behind);

        List<HashRange> doubts = new ArrayList<>();
        whole((bulk, range) -> bulk.compare(from, to, range, STEP_BYTES)).forEach(chunk -> {
            chunk.lacking().forEach(key -> doubts.add(new HashRange(key.hash(), key.hash() + 1)));
            doubts.addAll(chunk.unproven());
        });
        assertThat(behind)
                .allMatch(row -> doubts.stream()
                        .anyMatch(doubt -> doubt.contains(row.key().hash())));
    }

    @Test
    void aComparisonDoubtsEveryRowThatOnlyTheTargetHasAndGoesInStepsThroughThem() {
        write(from, rows.subList(0, 2));
        write(to, rows);
        write(to, List.of(row(rows.get(0).key().text(), 11, 1)));

        List<Chunk> chunks = whole((bulk, range) -> bulk.compare(from, to, range, STEP_BYTES / 4));

        List<HashRange> doubts =
                chunks.stream().flatMap(chunk -> chunk.doubts().stream()).toList();
        assertThat(rows)
                .filteredOn(row -> !row.equals(rows.get(1)))
                .allMatch(row -> doubts.stream()
                        .anyMatch(doubt -> doubt.contains(row.key().hash())));
        assertThat(chunks).allMatch(chunk -> chunk.differing().size() < rows.size() / 2);
    }

    @Test
    void aComparisonFailsAtABadChecksum() {
        Row good = row("damaged", 10, 1);
        write(from, List.of(new Row(good.key(), good.micros() + 1, good.cell())));

        assertThatThrownBy(() -> whole((bulk, range) -> bulk.compare(from, to, range, STEP_BYTES)))
                .hasCauseInstanceOf(CorruptRow.class);
    }

    /** Only a load leaves rows in one site with no hint or message on its way, so only here can settling be blamed. */
    @Test
    void whatALoadLeftInOneSiteIsInTheOtherTheMomentItHasSettled() {
        write(from, rows);
        load();
        List<Row> loaded = Samples.scan(subject, 0, to);

        subject.whileFarApart(() -> {
            Samples.all(
                    HashRange.ALL,
                    range -> subject.call(0, ports -> ports.rows().settle(to, range, 1000)));
            subject.whileCut(() -> assertThat(Samples.scan(subject, 1, to)).containsAll(loaded));
        });
    }

    private void write(Storage storage, List<Row> written) {
        subject.call(0, ports -> ports.rows().write(storage, written));
    }

    private void load() {
        whole((bulk, range) -> bulk.load(from, to, range, STEP_BYTES));
    }

    private List<Chunk> whole(BiFunction<BulkTransfer, HashRange, CompletableFuture<Chunk>> step) {
        List<Chunk> chunks = new ArrayList<>();
        for (HashRange rest = HashRange.ALL; !rest.isEmpty(); ) {
            HashRange range = rest;
            Chunk chunk = subject.call(0, ports -> step.apply(ports.bulk(), range));
            assertThat(chunk.end()).isGreaterThan(range.from());
            chunks.add(chunk);
            rest = range.startingAt(chunk.end());
        }
        return chunks;
    }
}
