package dev.decant.lab.store;

import static dev.decant.lab.store.Samples.row;
import static dev.decant.lab.store.Samples.rows;
import static dev.decant.lab.store.Samples.storage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.core.port.Bulk;
import dev.decant.core.port.Bulk.Stretch;
import dev.decant.core.row.CorruptRow;
import dev.decant.core.row.Row;
import dev.decant.core.row.Span;
import dev.decant.core.row.Storage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;

/** What {@link Bulk} promises, of any store. */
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

        List<Span> doubts = new ArrayList<>();
        whole((bulk, span) -> bulk.compare(from, to, span, STEP_BYTES))
                .forEach(stretch -> doubts.addAll(stretch.doubts()));
        assertThat(behind)
                .allMatch(row -> doubts.stream()
                        .anyMatch(doubt -> doubt.contains(row.key().hash())));
    }

    @Test
    void aComparisonDoubtsEveryRowThatOnlyTheTargetHasAndGoesInStepsThroughThem() {
        write(from, rows.subList(0, 2));
        write(to, rows);
        write(to, List.of(row(rows.get(0).key().text(), 11, 1)));

        List<Stretch> stretches = whole((bulk, span) -> bulk.compare(from, to, span, STEP_BYTES / 4));

        List<Span> doubts =
                stretches.stream().flatMap(stretch -> stretch.doubts().stream()).toList();
        assertThat(rows)
                .filteredOn(row -> !row.equals(rows.get(1)))
                .allMatch(row -> doubts.stream()
                        .anyMatch(doubt -> doubt.contains(row.key().hash())));
        assertThat(stretches).allMatch(stretch -> stretch.lacking().size() < rows.size() / 2);
    }

    @Test
    void aComparisonFailsAtABadChecksum() {
        Row good = row("damaged", 10, 1);
        write(from, List.of(new Row(good.key(), good.micros() + 1, good.cell())));

        assertThatThrownBy(() -> whole((bulk, span) -> bulk.compare(from, to, span, STEP_BYTES)))
                .hasCauseInstanceOf(CorruptRow.class);
    }

    /** Only a load leaves rows in one site with no hint or message on its way, so only here can settling be blamed. */
    @Test
    void whatALoadLeftInOneSiteIsInTheOtherTheMomentItHasSettled() {
        write(from, rows);
        load();
        List<Row> loaded = Samples.scan(subject, 0, to);

        subject.whileFarApart(() -> {
            Samples.all(Span.ALL, span -> subject.call(0, ports -> ports.rows().settle(to, span, 1000)));
            subject.whileCut(() -> assertThat(Samples.scan(subject, 1, to)).containsAll(loaded));
        });
    }

    private void write(Storage storage, List<Row> written) {
        subject.call(0, ports -> ports.rows().write(storage, written));
    }

    private void load() {
        whole((bulk, span) -> bulk.load(from, to, span, STEP_BYTES));
    }

    private List<Stretch> whole(BiFunction<Bulk, Span, CompletableFuture<Stretch>> step) {
        List<Stretch> stretches = new ArrayList<>();
        for (Span rest = Span.ALL; !rest.isEmpty(); ) {
            Span span = rest;
            Stretch stretch = subject.call(0, ports -> step.apply(ports.bulk(), span));
            assertThat(stretch.end()).isGreaterThan(span.from());
            stretches.add(stretch);
            rest = span.startingAt(stretch.end());
        }
        return stretches;
    }
}
