package dev.decant.core.repair;

import dev.decant.core.Event;
import dev.decant.core.catalog.Facts;
import dev.decant.core.copy.Pass;
import dev.decant.core.copy.Passes;
import dev.decant.core.flow.Async;
import dev.decant.core.port.Witness;
import dev.decant.core.row.Span;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Makes what any site has acknowledged in one table readable in all of them. */
public final class TableRepair {
    private final Passes passes;
    private final Witness witness;

    public TableRepair(Passes passes, Witness witness) {
        this.passes = passes;
        this.witness = witness;
    }

    /**
     * From facts that were settled after the repair was asked for. A storage that joins later needs nothing: it does not
     * become consistent without the writes that were acknowledged before it joined.
     */
    CompletableFuture<Void> repair(String job, Facts facts, BooleanSupplier wanted) {
        String table = facts.table();
        return Async.forEach(
                        facts.view().live(),
                        1,
                        storage -> passes.run(
                                new Pass(
                                        table,
                                        job + "/" + table,
                                        "repair",
                                        Pass.Kind.SETTLE,
                                        storage,
                                        storage,
                                        Span.ALL),
                                wanted))
                .thenRun(() -> witness.saw(Event.TABLE_REPAIRED, table, job));
    }
}
