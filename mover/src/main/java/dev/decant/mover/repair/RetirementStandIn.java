package dev.decant.mover.repair;

import dev.decant.mover.repair.RepairRequests.State;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Spreads what quorums have of retired sites' writes, while the {@link RetirementRepair} waits for a node. It claims nothing. */
final class RetirementStandIn implements RepairScheduler.Task {
    private final RepairContext context;
    private final FullRepair full;
    private final PeriodicTask polls;
    private List<String> served = List.of();

    RetirementStandIn(RepairContext context, FullRepair full) {
        this.context = context;
        this.full = full.in(context);
        this.polls = new PeriodicTask(context.ports(), context.limits()::repairRound, this::poll);
    }

    @Override
    public PeriodicTask routine() {
        return polls;
    }

    @Override
    public void afterCut() {}

    private CompletableFuture<Void> poll() {
        return RepairWatermark.unspread(context.ports(), context.settings().retiredSites())
                .thenCompose(sites -> served.containsAll(sites)
                        ? Async.done()
                        : full.ofTables(RetirementRepair.idOf(sites), Optional.empty(), polls::isStarted)
                                .thenAccept(state -> served = state == State.DONE ? sites : served));
    }
}
