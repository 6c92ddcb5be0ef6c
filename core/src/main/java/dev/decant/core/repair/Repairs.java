package dev.decant.core.repair;

import dev.decant.core.Refusal;
import dev.decant.core.Settings;
import dev.decant.core.catalog.Catalog;
import dev.decant.core.catalog.Rank;
import dev.decant.core.flow.Async;
import dev.decant.core.flow.Coded;
import dev.decant.core.flow.Sheets;
import dev.decant.core.flow.Wire;
import dev.decant.core.port.Line;
import dev.decant.core.port.Ports;
import dev.decant.core.port.Sheet;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Repairs as an operator meets them. A mover of the site where one was asked for carries it out. */
public final class Repairs {
    /** Its code is its line's stamp, so a repair that any mover has finished is done. */
    public enum State implements Coded {
        RUNNING(1),
        FAILED(2),
        DONE(3);

        private final int code;

        State(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /**
     * A repair that has not ended.
     *
     * @param tables sorted; absent for all
     */
    record Open(String id, Optional<List<String>> tables) {
        Line toLine() {
            return new Line(
                    id,
                    1,
                    Wire.out()
                            .optional(tables, (out, names) -> out.list(names, Wire.Out::text))
                            .seal());
        }

        /** What the names of all its tables begin with. */
        String commonPrefix() {
            List<String> names = tables.filter(it -> !it.isEmpty()).orElse(List.of(""));
            String first = names.get(0);
            int differ = Arrays.mismatch(
                    first.toCharArray(), names.get(names.size() - 1).toCharArray());
            return differ < 0 ? first : first.substring(0, differ);
        }

        static Open of(Line line) {
            return Wire.read(line.value(), in -> new Open(line.key(), in.optional(it -> it.list(Wire.In::text))));
        }
    }

    static final Sheet OPEN = Sheet.ofSite("repairs");
    static final Sheet STATES = Sheet.everywhere("repair-states").keptFor(Duration.ofDays(90));

    private final Ports ports;
    private final Settings settings;
    private final Catalog catalog;

    public Repairs(Ports ports, Settings settings, Catalog catalog) {
        this.ports = ports;
        this.settings = settings;
        this.catalog = catalog;
    }

    /** Of all tables if none are named. Gives the repair's id. */
    public CompletableFuture<String> start(Optional<List<String>> tables) {
        Open open = new Open(
                Rank.newId(ports.loop()),
                tables.map(names -> names.stream().distinct().sorted().toList()));
        return Async.forEach(
                        open.tables().orElse(List.of()),
                        settings.limits().catalogCalls(),
                        table -> catalog.load(table)
                                .thenApply(facts -> facts.current().orElseThrow(() -> Refusal.noTable(table))))
                .thenCompose(known -> ports.ledger().write(STATES, List.of(lineOf(open, State.RUNNING))))
                .thenCompose(written -> ports.ledger().write(OPEN, List.of(open.toLine())))
                .thenApply(written -> open.id());
    }

    /** A repair counts as unknown unless the names of all its tables begin with the prefix. */
    public CompletableFuture<State> status(String id, String prefix) {
        if (!Rank.isId(id)) {
            return CompletableFuture.failedFuture(unknown(id));
        }
        return Sheets.line(ports, STATES, id)
                .thenCompose(here ->
                        here.filter(line -> stateOf(line) != State.RUNNING).isPresent()
                                ? CompletableFuture.completedFuture(here)
                                : askWhereItRuns(id, here))
                .thenApply(line -> stateOf(
                        line.filter(it -> prefixOf(it).startsWith(prefix)).orElseThrow(() -> unknown(id))));
    }

    /** Other sites are asked only about a repair that is not open here: during a cut, asking them takes seconds. */
    private CompletableFuture<Optional<Line>> askWhereItRuns(String id, Optional<Line> here) {
        return Sheets.line(ports, OPEN, id)
                .thenCompose(open -> open.isPresent()
                        ? CompletableFuture.completedFuture(here)
                        : Sheets.line((from, limit) -> ports.ledger().settle(STATES, from, limit), id)
                                .exceptionally(cutOff -> here));
    }

    /** By placement. */
    public CompletableFuture<Map<String, Agreement>> agreement() {
        return Agreement.load(ports, settings);
    }

    static Line lineOf(Open repair, State state) {
        return new Line(
                repair.id(),
                state.code(),
                Wire.out().text(repair.commonPrefix()).seal());
    }

    private static State stateOf(Line line) {
        return Wire.read(line.value(), in -> {
            in.text();
            return Coded.of(State.class, line.stamp());
        });
    }

    private static String prefixOf(Line line) {
        return Wire.read(line.value(), Wire.In::text);
    }

    private static Refusal unknown(String id) {
        return new Refusal(Refusal.Kind.NOT_FOUND, "repair-not-found", "there is no repair " + id);
    }
}
