package dev.decant.core.flow;

import dev.decant.core.port.Line;
import dev.decant.core.port.Ports;
import dev.decant.core.port.Sheet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Reads of the ledger that are more, or less, than one page. */
public final class Sheets {
    /** Reads a page of lines: from which key, and how many. */
    public interface Pages extends BiFunction<String, Integer, CompletableFuture<List<Line>>> {}

    private Sheets() {}

    /** The smallest key above this one. */
    public static String after(String key) {
        return key + '\0';
    }

    public static CompletableFuture<Optional<Line>> line(Ports ports, Sheet sheet, String key) {
        return line((from, limit) -> ports.ledger().read(sheet, from, limit), key);
    }

    public static CompletableFuture<Optional<Line>> line(Pages pages, String key) {
        return pages.apply(key, 1)
                .thenApply(lines ->
                        lines.stream().filter(line -> line.key().equals(key)).findFirst());
    }

    public static CompletableFuture<List<Line>> all(Ports ports, Sheet sheet, int pageLines) {
        return all((from, limit) -> ports.ledger().read(sheet, from, limit), pageLines);
    }

    public static CompletableFuture<List<Line>> all(Pages pages, int pageLines) {
        List<Line> all = new ArrayList<>();
        return walk(pages, "", pageLines, page -> CompletableFuture.completedFuture(all.addAll(page)))
                .thenApply(ended -> all);
    }

    /** Visits one page after another, until the sheet ends or the visitor says false. */
    public static CompletableFuture<Void> walk(
            Pages pages, String from, int pageLines, Function<List<Line>, CompletableFuture<Boolean>> visitor) {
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
