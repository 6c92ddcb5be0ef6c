package dev.decant.core.catalog;

import dev.decant.core.Event;
import dev.decant.core.ProtocolLimits;
import dev.decant.core.flow.Gate;
import dev.decant.core.flow.Sheets;
import dev.decant.core.port.Line;
import dev.decant.core.port.Ports;
import dev.decant.core.port.Sheet;
import dev.decant.core.port.Unavailable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/** Each table's facts, as one sheet of the ledger. */
public final class Catalog {
    private final Ports ports;
    private final ProtocolLimits limits;
    private final Gate calls;

    /** Calls to other sites hang during a cut, so they must not share a gate with those that a site needs to serve. */
    private final Gate farCalls;

    private Consumer<String> onUnreadable = table -> {};

    public Catalog(Ports ports, ProtocolLimits limits) {
        this(ports, limits, limits::catalogCalls);
    }

    public Catalog(Ports ports, ProtocolLimits limits, IntSupplier callsAtOnce) {
        this.ports = ports;
        this.limits = limits;
        this.calls = new Gate(callsAtOnce);
        this.farCalls = new Gate(callsAtOnce);
    }

    /** The listener hears of each table that a load fails for because of a fact, and not for want of an answer. */
    public void onUnreadable(Consumer<String> listener) {
        onUnreadable = listener;
    }

    public static Sheet sheetOf(String table) {
        return Sheet.onShelf("facts", table);
    }

    /**
     * What this site's quorum knows. Pages go from the lowest rank up: facts are pruned only below a finished order, so
     * whatever a slow load misses at the bottom, it meets that order further on.
     */
    public CompletableFuture<Facts> load(String table) {
        return calls.pass(() -> read(table, (from, limit) -> ports.ledger().read(sheetOf(table), from, limit)));
    }

    /** What any site's quorum knows. Afterwards all of them know it. */
    public CompletableFuture<Facts> settle(String table) {
        return farCalls.pass(() -> read(table, (from, limit) -> ports.ledger().settle(sheetOf(table), from, limit)));
    }

    public CompletableFuture<Void> record(String table, List<? extends Fact> facts) {
        List<Line> lines = facts.stream().map(Fact::toLine).toList();
        return calls.pass(() -> ports.ledger().write(sheetOf(table), lines));
    }

    /** Forgets the orders from the start of a life up to this rank, exclusive. Should any come back, it outranks them. */
    public CompletableFuture<Void> prune(String table, int fromLife, Rank below) {
        return calls.pass(() -> ports.ledger().erase(sheetOf(table), Rank.lifeKey(fromLife), below.key(), Fact.STAMP));
    }

    private CompletableFuture<Facts> read(String table, Sheets.Pages pages) {
        return Sheets.all(pages, limits.sheetPageLines()).thenApply(lines -> {
            List<Fact> facts = new ArrayList<>(lines.size());
            for (int i = 0; i < lines.size(); i++) {
                Line line = lines.get(i);
                if (i + 1 < lines.size() && Fact.implies(lines.get(i + 1), line)) {
                    continue;
                }
                try {
                    facts.add(Fact.of(line));
                } catch (Unavailable unreadable) {
                    onUnreadable.accept(table);
                    ports.witness().saw(Event.FACT_UNREADABLE, table, line.key() + ": " + unreadable.getMessage());
                    throw new Unavailable(
                            "table " + table + " is not served, because of its fact " + line.key() + ": "
                                    + unreadable.getMessage(),
                            unreadable);
                }
            }
            return Facts.of(table, facts);
        });
    }
}
