package dev.decant.core.repair;

import dev.decant.core.Limits;
import dev.decant.core.catalog.Indexes;
import dev.decant.core.flow.Async;
import dev.decant.core.flow.Routine;
import dev.decant.core.flow.Sheets;
import dev.decant.core.port.Ports;
import dev.decant.core.port.Sheet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Settles the sheets that nothing else does, after each cut and now and then. The catalog's hints last only a quarter
 * of an hour, so a token that was revoked early in a long cut would otherwise stay good in the other sites.
 */
final class SheetRepair implements RepairScheduler.Task {
    private static final Duration EVERY = Duration.ofMinutes(10);
    private static final int LINES_PER_PAGE = 256;

    private final Ports ports;
    private final Supplier<List<Sheet>> further;
    private final Routine rounds;
    private boolean isSettled;

    SheetRepair(Ports ports, Limits limits, Supplier<List<Sheet>> further) {
        this.ports = ports;
        this.further = further;
        this.rounds = new Routine(ports, () -> isSettled ? EVERY : limits.lately(), this::round);
    }

    @Override
    public Routine routine() {
        return rounds;
    }

    @Override
    public void afterCut() {
        rounds.hurry();
    }

    private CompletableFuture<Void> round() {
        List<Sheet> sheets = new ArrayList<>(further.get());
        sheets.addAll(List.of(Repairs.STATES, Indexes.DIRECTORY, Indexes.MOVES));
        return Async.forEach(sheets, 1, this::settle).whenComplete((settled, failure) -> isSettled = failure == null);
    }

    private CompletableFuture<Void> settle(Sheet sheet) {
        Sheets.Pages pages = (from, limit) -> ports.ledger().settle(sheet, from, limit);
        return Sheets.walk(pages, "", LINES_PER_PAGE, page -> CompletableFuture.completedFuture(true));
    }
}
