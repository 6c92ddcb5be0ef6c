package dev.decant.mover.repair;

import dev.decant.mover.repair.RepairRequests.State;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Spreads the last writes of retired sites, which may be on one replica of one site, and which no round pushes. Until it has
 * ended, their parts hold the agreement back. One mover of the first remaining site does it.
 */
final class RetirementRepair {
    private static final String ID = "retirement";

    private final RepairContext context;
    private final FullRepair full;
    private final PeriodicTask polls;

    RetirementRepair(RepairContext context, FullRepair full) {
        this.context = context;
        this.full = full;
        this.polls = new PeriodicTask(context.ports(), context.limits()::repairRound, this::poll);
    }

    PeriodicTask routine() {
        return polls;
    }

    private CompletableFuture<Void> poll() {
        if (!isMine()) {
            return Async.done();
        }
        return RepairWatermark.unspread(context.ports(), context.settings().retiredSites())
                .thenCompose(sites -> sites.isEmpty() ? Async.done() : spread(sites));
    }

    /** Its checkpoints are named after the sites, as one that was not yet fenced may have written behind them. */
    private CompletableFuture<Void> spread(List<String> sites) {
        return full.ofTables(ID + " of " + String.join("+", sites), Optional.empty(), this::isMine)
                .thenCompose(state ->
                        state == State.DONE ? RepairWatermark.noteSpread(context.ports(), sites) : Async.done());
    }

    private boolean isMine() {
        return polls.isStarted()
                && context.settings().sites().get(0).equals(context.settings().site())
                && context.membership().owns(ID);
    }
}
