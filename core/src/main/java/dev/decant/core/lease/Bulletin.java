package dev.decant.core.lease;

import dev.decant.core.Event;
import dev.decant.core.ProtocolLimits;
import dev.decant.core.flow.Async;
import dev.decant.core.flow.Sheets;
import dev.decant.core.flow.Wire;
import dev.decant.core.port.Line;
import dev.decant.core.port.Ports;
import dev.decant.core.port.Sheet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The tables that changed, as one log for each mover's run. A log's head is its latest announcement, stamped with its
 * number, so a server that keeps up reads nothing but the heads.
 */
final class Bulletin {
    private static final Sheet HEADS = Sheet.ofSite("bulletin");

    /** An announcement: its log, its number there, counted from 1 without gaps, and its tables. */
    record Entry(String log, long number, List<String> tables) {}

    private final Ports ports;
    private final ProtocolLimits limits;
    private final Runs heads;

    Bulletin(Ports ports, ProtocolLimits limits) {
        this.ports = ports;
        this.limits = limits;
        this.heads = new Runs(ports, limits, HEADS);
    }

    /** After a failure the number must be used again with the same tables, as the first try may still land. */
    CompletableFuture<Void> announce(Entry entry) {
        byte[] value = encode(entry.tables());
        Line line = new Line(keyOf(entry.number()), entry.number(), value);
        return CompletableFuture.allOf(
                ports.ledger().write(sheetOf(entry.log()), List.of(line)),
                heads.write(entry.log(), entry.number(), value));
    }

    CompletableFuture<List<Line>> heads() {
        return Sheets.all(ports, HEADS, limits.sheetPageLines());
    }

    /** The tables announced after that number, up to the head. Empty if they cannot all be had. */
    CompletableFuture<Optional<Collection<String>>> since(long applied, Line head) {
        long between = head.stamp() - applied - 1;
        if (between > limits.logBacklog()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        CompletableFuture<List<Line>> missed = between == 0
                ? CompletableFuture.completedFuture(List.of())
                : ports.ledger().read(sheetOf(head.key()), keyOf(applied + 1), (int) between);
        return missed.thenApply(lines -> {
            if (lines.stream().filter(line -> line.stamp() < head.stamp()).count() != between) {
                return Optional.empty();
            }
            List<String> tables = new ArrayList<>(tablesIn(head));
            lines.forEach(line -> tables.addAll(tablesIn(line)));
            return Optional.of(tables);
        });
    }

    CompletableFuture<Void> trim(String log, long upTo) {
        return ports.ledger()
                .erase(sheetOf(log), keyOf(0), keyOf(upTo), upTo)
                .thenRun(() -> ports.witness().saw(Event.LOG_TRIMMED, log, "up to " + upTo));
    }

    /** Erases the logs in which nothing has been announced for as long as logs are kept. */
    CompletableFuture<Void> tidy() {
        return heads.read()
                .thenCompose(heads::eraseDead)
                .thenCompose(dead -> Async.forEach(dead, 1, head -> trim(head.key(), head.stamp())));
    }

    private static List<String> tablesIn(Line line) {
        return Wire.read(line.value(), in -> in.list(Wire.In::text));
    }

    private static Sheet sheetOf(String log) {
        return Sheet.ofSite("bulletin/" + log);
    }

    private static String keyOf(long number) {
        return HexFormat.of().toHexDigits(number);
    }

    private static byte[] encode(List<String> tables) {
        return Wire.out().list(tables, Wire.Out::text).seal();
    }
}
