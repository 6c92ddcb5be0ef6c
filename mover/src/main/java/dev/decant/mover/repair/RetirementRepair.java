package dev.decant.mover.repair;

import dev.decant.mover.catalog.CatalogIndexes;
import dev.decant.mover.config.PlacementRegistry;
import dev.decant.mover.pacing.BackgroundControl;
import dev.decant.mover.repair.RepairRequests.State;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Spreads the last writes of retired sites, which may be on one replica of one site, and which no round pushes. Until it has
 * ended, their parts hold the agreement back. One mover of the first remaining site does it.
 */
final class RetirementRepair {
    private static final String ID = "retirement";

    private final RepairContext context;
    private final FullRepair full;
    private final Supplier<List<MetadataPartition>> further;
    private final PeriodicTask polls;

    /** @param further see {@link RepairScheduler#keepSettled} */
    RetirementRepair(RepairContext context, FullRepair full, Supplier<List<MetadataPartition>> further) {
        this.further = further;
        this.context = context;
        this.full = full.lasting();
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
    static String idOf(List<String> sites) {
        return ID + " of " + String.join("+", sites);
    }

    private CompletableFuture<Void> spread(List<String> sites) {
        String id = idOf(sites);
        // The catalog first: a deletion or a revocation must not wait for days of reading tables.
        return gatherCatalog(id)
                .thenCompose(state -> state == State.DONE
                        ? full.ofTables(id, Optional.empty(), this::isMine)
                        : CompletableFuture.completedFuture(state))
                .thenCompose(state ->
                        state == State.DONE ? RepairWatermark.noteSpread(context.ports(), sites) : Async.done());
    }

    private CompletableFuture<State> gatherCatalog(String id) {
        RepairContext everyReplica = context.atEveryReplica();
        List<MetadataPartition> lists = new ArrayList<>(further.get());
        lists.addAll(List.of(PlacementRegistry.PARTITION, BackgroundControl.PARTITION, CatalogIndexes.OPEN_ORDERS));
        // Side by side, as only the iterator calls for stand-ins if it is stuck. It reads each table's facts by itself.
        RepairTableIterator tables =
                new RepairTableIterator(everyReplica, id, this::isMine, () -> 0, facts -> Async.done());
        return MetadataRepair.settle(everyReplica.reach(), lists)
                .thenCombine(tables.run(Optional.empty()), (gathered, state) -> state);
    }

    private boolean isMine() {
        return polls.isStarted()
                && context.settings().sites().get(0).equals(context.settings().site())
                && context.membership().owns(ID);
    }
}
