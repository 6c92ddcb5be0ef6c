package dev.decant.core.catalog;

import dev.decant.core.flow.Async;
import dev.decant.core.flow.Sheets;
import dev.decant.core.flow.Wire;
import dev.decant.core.port.Ledger;
import dev.decant.core.port.Line;
import dev.decant.core.port.Sheet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Orders as people look them up once their facts have been pruned. No promise about data rests on them. */
public final class History {
    private static final Duration KEEP = Duration.ofDays(90);
    private static final int PAGE_LINES = 256;

    private final Ledger ledger;

    public History(Ledger ledger) {
        this.ledger = ledger;
    }

    /** Files each order under its move's id, and under its idempotency key if it has one. */
    public CompletableFuture<Void> file(String table, List<Standing> orders) {
        List<Line> lines = new ArrayList<>();
        for (Standing standing : orders) {
            byte[] value = Wire.out()
                    .list(
                            standing.facts().stream().map(Fact::toLine).toList(),
                            (out, line) -> out.text(line.key()).bytes(line.value()))
                    .seal();
            // Should a few pruned facts come back and be filed again, the fuller record stays.
            long stamp = standing.facts().size();
            lines.add(new Line(standing.order().moveId(), stamp, value));
            if (!standing.order().origin().idempotencyKey().isEmpty()) {
                lines.add(new Line(standing.order().origin().idempotencyKey(), stamp, value));
            }
        }
        return lines.isEmpty() ? Async.done() : ledger.write(sheetOf(table), lines);
    }

    /** Afterwards every site has what any had filed. */
    CompletableFuture<?> settle(String table) {
        return Sheets.all((from, limit) -> ledger.settle(sheetOf(table), from, limit), PAGE_LINES);
    }

    public CompletableFuture<Optional<Standing>> find(String table, String idOrKey) {
        return find((from, limit) -> ledger.read(sheetOf(table), from, limit), idOrKey);
    }

    public CompletableFuture<Optional<Standing>> findInAnySite(String table, String idOrKey) {
        return find((from, limit) -> ledger.settle(sheetOf(table), from, limit), idOrKey);
    }

    private static CompletableFuture<Optional<Standing>> find(Sheets.Pages pages, String idOrKey) {
        return Sheets.line(pages, idOrKey).thenApply(found -> found.flatMap(History::read));
    }

    private static Optional<Standing> read(Line filed) {
        List<Line> lines = Wire.read(filed.value(), in -> in.list(it -> new Line(it.text(), Fact.STAMP, it.bytes())));
        return Standing.of(
                lines.stream().flatMap(line -> Fact.of(line).stream()).toList());
    }

    private static Sheet sheetOf(String table) {
        return Sheet.everywhere("history/" + table).keptFor(KEEP);
    }
}
