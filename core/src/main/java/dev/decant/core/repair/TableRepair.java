package dev.decant.core.repair;

import dev.decant.core.Event;
import dev.decant.core.Safeguard;
import dev.decant.core.catalog.Catalog;
import dev.decant.core.catalog.Facts;
import dev.decant.core.copy.Pass;
import dev.decant.core.copy.Passes;
import dev.decant.core.flow.Async;
import dev.decant.core.port.Unavailable;
import dev.decant.core.port.Witness;
import dev.decant.core.row.Span;
import dev.decant.core.row.Storage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Makes what any site has acknowledged in one table readable in all of them, also while the table moves. */
public final class TableRepair {
    private static final int ATTEMPTS = 8;

    private final Catalog catalog;
    private final Passes passes;
    private final Witness witness;

    public TableRepair(Catalog catalog, Passes passes, Witness witness) {
        this.catalog = catalog;
        this.passes = passes;
        this.witness = witness;
    }

    /** From facts that were settled after the repair was asked for. */
    CompletableFuture<Void> repair(String job, Facts facts, BooleanSupplier wanted) {
        return repair(job, facts, wanted, 1);
    }

    /** A storage that joined meanwhile may have been swept, in some site, before the missing rows arrived there. */
    private CompletableFuture<Void> repair(String job, Facts facts, BooleanSupplier wanted, int attempt) {
        return Async.forEach(plan(job, facts), 1, pass -> passes.run(pass, wanted))
                .thenCompose(settled -> catalog.settle(facts.table()))
                .thenCompose(after -> {
                    if (after.liveRanks().equals(facts.liveRanks()) || !Safeguard.REPEAT_REPAIR.holds()) {
                        witness.saw(Event.TABLE_REPAIRED, facts.table(), job);
                        return Async.done();
                    }
                    if (attempt == ATTEMPTS) {
                        throw new Unavailable("table " + facts.table() + " keeps moving");
                    }
                    witness.saw(Event.REPAIR_REPEATED, facts.table(), job);
                    return repair(job, after, wanted, attempt + 1);
                });
    }

    /**
     * Settling a joining storage is not enough: a site that has not swept yet holds rows only in its primary, and a site
     * that has will not sweep again. So the rows go to this site's primary, from there across, and then everywhere.
     */
    private static List<Pass> plan(String job, Facts facts) {
        List<Storage> live = facts.view().live();
        String id = job + "/" + facts.table();
        String label = String.join(
                "+", facts.liveRanks().stream().map(rank -> rank.moveId()).toList());
        List<Pass> plan = new ArrayList<>();
        for (Storage storage : live) {
            if (!plan.isEmpty()) {
                plan.add(new Pass(facts.table(), id, label, Pass.Kind.SWEEP, live.get(0), storage, Span.ALL));
            }
            plan.add(new Pass(facts.table(), id, label, Pass.Kind.SETTLE, storage, storage, Span.ALL));
        }
        return plan;
    }
}
