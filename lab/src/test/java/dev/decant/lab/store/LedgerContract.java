package dev.decant.lab.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.core.flow.Async;
import dev.decant.core.port.Line;
import dev.decant.core.port.Sheet;
import dev.decant.core.port.Unavailable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What {@link dev.decant.core.port.Ledger} promises, of any store. */
abstract class LedgerContract {
    private static final AtomicInteger SHEETS = new AtomicInteger();

    private final Subject subject;
    private final Sheet sheet = Sheet.onShelf("contract", "s" + SHEETS.incrementAndGet());

    LedgerContract(Subject subject) {
        this.subject = subject;
    }

    @Test
    void readsLinesInOrderFromAKeyUpToALimit() {
        write(line("b", 1, "x"), line("a/2", 2, ""), line("", 3, "y"), line("a/10", 4, "z"), line("B", 5, "w"));

        assertThat(keys("", 10)).containsExactly("", "B", "a/10", "a/2", "b");
        assertThat(read(sheet, 0, "a/10", 2)).containsExactly(line("a/10", 4, "z"), line("a/2", 2, ""));
        assertThat(keys("c", 10)).isEmpty();
    }

    @Test
    void sheetsOfOneShelfThatAreReadTogetherKeepTheirOwnLinesAndLimits() {
        List<Sheet> sheets = IntStream.range(0, 40)
                .mapToObj(i -> Sheet.onShelf("contract", sheet.name() + "-" + i))
                .toList();
        // The first sheet alone has more lines than one statement takes.
        IntFunction<List<Line>> linesOf = i -> IntStream.range(0, i == 0 ? 5000 : i % 7)
                .mapToObj(n -> line("%04d".formatted(n), 1, "of " + i))
                .toList();
        List<Integer> all = IntStream.range(0, sheets.size()).boxed().toList();
        subject.call(0, ports -> Async.map(all, i -> ports.ledger().write(sheets.get(i), linesOf.apply(i))));

        List<List<Line>> read =
                subject.call(0, ports -> Async.map(sheets, it -> ports.ledger().read(it, "", 4)));
        assertThat(read)
                .isEqualTo(all.stream()
                        .map(i -> linesOf.apply(i).stream().limit(4).toList())
                        .toList());
    }

    @Test
    void theGreaterStampWinsThenTheGreaterValue() {
        write(line("stamp", 7, "a"), line("value", 7, "b"));
        write(line("stamp", 6, "z"), line("value", 7, "\u00e9"));
        write(line("value", 7, "c"));

        assertThat(read(sheet, 0, "", 10)).containsExactly(line("stamp", 7, "a"), line("value", 7, "\u00e9"));
    }

    @Test
    void anErasureCoversBothEndsAndStampsUpToItsOwnAlsoOfLaterWrites() {
        write(line("a", 5, ""), line("b", 5, ""), line("c", 6, ""), line("d", 5, ""), line("e", 5, ""));
        subject.call(0, ports -> ports.ledger().erase(sheet, "b", "d", 5));
        subject.call(0, ports -> ports.ledger().erase(sheet, "e", "e", 5));
        assertThat(keys("", 10)).containsExactly("a", "c");

        write(line("b", 5, "late"), line("d", 6, "newer"), line("e", 4, "late"));
        assertThat(keys("", 10)).containsExactly("a", "c", "d");
    }

    @Test
    void erasedLinesNeitherFailNorShortenARead() {
        List<Line> lines = IntStream.range(0, 3000)
                .mapToObj(n -> line("%05d".formatted(n), 1, "x"))
                .toList();
        write(lines.toArray(Line[]::new));
        subject.call(
                0,
                ports -> CompletableFuture.allOf(lines.subList(0, 2990).stream()
                        .map(line -> ports.ledger().erase(sheet, line.key(), line.key(), 1))
                        .toArray(CompletableFuture[]::new)));

        assertThat(read(sheet, 0, "", 8)).isEqualTo(lines.subList(2990, 2998));
    }

    @Test
    void aKeptLineIsThereUntilItsTime() {
        Sheet kept = sheet.keptFor(Duration.ofHours(1));
        subject.call(0, ports -> ports.ledger().write(kept, List.of(line("a", 1, "x"))));

        assertThat(read(kept, 0, "", 10)).containsExactly(line("a", 1, "x"));
    }

    @Test
    void aSiteNeverSeesAnothersOwnSheet() {
        Sheet own = Sheet.ofSite(sheet.name());
        subject.call(0, ports -> ports.ledger().write(own, List.of(line("a", 1, "x"))));
        subject.call(0, ports -> ports.ledger().settle(own, "", 10));

        assertThat(read(own, 0, "", 10)).hasSize(1);
        assertThat(read(own, 1, "", 10)).isEmpty();
        assertThat(read(sheet, 0, "", 10)).isEmpty();
    }

    @Test
    void aCutOffSiteWritesAndReadsButCannotSettle() {
        Line here = line("here", 1, "x");
        Line there = line("there", 1, "y");
        subject.whileCut(() -> {
            write(here);
            subject.call(1, ports -> ports.ledger().write(sheet, List.of(there)));
            assertThat(read(sheet, 0, "", 10)).containsExactly(here);
            assertThatThrownBy(() -> subject.call(0, ports -> ports.ledger().settle(sheet, "", 10)))
                    .hasCauseInstanceOf(Unavailable.class);
        });

        List<Line> settled = subject.call(0, ports -> ports.ledger().settle(sheet, "", 10));
        assertThat(settled).containsExactly(here, there);
        assertThat(read(sheet, 1, "", 10)).containsExactly(here, there);
    }

    private static Line line(String key, long stamp, String value) {
        return new Line(key, stamp, value.getBytes(UTF_8));
    }

    private void write(Line... lines) {
        subject.call(0, ports -> ports.ledger().write(sheet, List.of(lines)));
    }

    private List<Line> read(Sheet which, int site, String from, int limit) {
        return subject.call(site, ports -> ports.ledger().read(which, from, limit));
    }

    private List<String> keys(String from, int limit) {
        return read(sheet, 0, from, limit).stream().map(Line::key).toList();
    }
}
