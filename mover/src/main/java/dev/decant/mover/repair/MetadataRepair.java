package dev.decant.mover.repair;

import dev.decant.mover.catalog.CatalogIndexes;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.PeriodicTask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Settles the partitions that nothing else does, after each cut and now and then. The catalog's hints last only a quarter
 * of an hour, so a token that was revoked early in a long cut would otherwise stay good in the other sites.
 */
final class MetadataRepair implements RepairScheduler.Task {
    private static final Duration EVERY = Duration.ofMinutes(10);
    private static final int LINES_PER_PAGE = 256;

    private final Reach reach;
    private final Supplier<List<MetadataPartition>> further;
    private final Supplier<CompletableFuture<Void>> lastStep;
    private final PeriodicTask rounds;
    private boolean isSettled;

    MetadataRepair(
            RepairContext context,
            Supplier<List<MetadataPartition>> further,
            Supplier<CompletableFuture<Void>> lastStep) {
        this.reach = context.reach();
        this.further = further;
        this.lastStep = lastStep;
        this.rounds = new PeriodicTask(
                context.ports(), () -> isSettled ? EVERY : context.limits().lately(), this::round);
    }

    @Override
    public PeriodicTask routine() {
        return rounds;
    }

    @Override
    public void afterCut() {
        rounds.hurry();
    }

    private CompletableFuture<Void> round() {
        return settle(reach, further.get())
                .thenCompose(settled -> lastStep.get())
                .whenComplete((settled, failure) -> isSettled = failure == null);
    }

    /** These partitions, and then the catalog's own lists. */
    static CompletableFuture<Void> settle(Reach reach, List<MetadataPartition> further) {
        List<MetadataPartition> partitions = new ArrayList<>(further);
        partitions.addAll(List.of(
                RepairRequests.STATES,
                RepairAdoption.REQUESTS,
                SiteClock.PARTITION,
                CatalogIndexes.BATCHES,
                CatalogIndexes.DIRECTORY,
                CatalogIndexes.MOVES));
        return Async.forEach(partitions, 1, partition -> settle(reach, partition));
    }

    private static CompletableFuture<Void> settle(Reach reach, MetadataPartition partition) {
        return MetadataReads.walk(
                reach.lines(partition), "", LINES_PER_PAGE, page -> CompletableFuture.completedFuture(true));
    }
}
