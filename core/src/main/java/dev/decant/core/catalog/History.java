package dev.decant.core.catalog;

import dev.decant.core.flow.Async;
import dev.decant.core.flow.Wire;
import dev.decant.core.port.Ledger;
import dev.decant.core.port.Line;
import dev.decant.core.port.Sheet;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Orders as people look them up once their facts have been pruned. No promise about data rests on them. */
public final class History {
    private static final Duration KEEP = Duration.ofDays(90);
    private static final String FILED = "filed";

    private final Ledger ledger;

    public History(Ledger ledger) {
        this.ledger = ledger;
    }

    /** Files each order under its move's id, and under its idempotency key if it has one. */
    public CompletableFuture<?> file(String table, List<Standing> orders) {
        return Async.map(orders, standing -> {
            byte[] value = encode(standing.facts());
            // Should a few pruned facts come back and be filed again, the fuller record stays.
            List<Line> line = List.of(new Line(FILED, standing.facts().size(), value));
            return Async.map(sheetsOf(table, standing), sheet -> ledger.write(sheet, line));
        });
    }

    /** Afterwards every site has what any had filed of these orders. */
    CompletableFuture<?> settle(String table, List<Standing> orders) {
        return Async.map(
                orders, standing -> Async.map(sheetsOf(table, standing), sheet -> ledger.settle(sheet, "", 1)));
    }

    public CompletableFuture<Optional<Standing>> find(String table, String idOrKey) {
        return ledger.read(sheetOf(table, idOrKey), "", 1).thenApply(History::read);
    }

    public CompletableFuture<Optional<Standing>> findInAnySite(String table, String idOrKey) {
        return ledger.settle(sheetOf(table, idOrKey), "", 1).thenApply(History::read);
    }

    private static Optional<Standing> read(List<Line> found) {
        return found.stream().findFirst().flatMap(History::read);
    }

    private static Optional<Standing> read(Line filed) {
        List<Line> lines = Wire.read(filed.value(), in -> in.list(it -> new Line(it.text(), Fact.STAMP, it.bytes())));
        return Standing.of(lines.stream().map(Fact::of).toList());
    }

    private static List<Sheet> sheetsOf(String table, Standing standing) {
        return Stream.of(standing.order().moveId(), standing.order().origin().idempotencyKey())
                .filter(name -> !name.isEmpty())
                .map(name -> sheetOf(table, name))
                .toList();
    }

    /** A sheet for each name, since only sheets that are read from their start can share a statement. */
    private static Sheet sheetOf(String table, String idOrKey) {
        return Sheet.onShelf("history", table + " " + idOrKey).keptFor(KEEP);
    }

    private static byte[] encode(List<Fact> facts) {
        return Wire.out()
                .list(
                        facts.stream().map(Fact::toLine).toList(),
                        (out, line) -> out.text(line.key()).bytes(line.value()))
                .seal();
    }
}
