package dev.decant.mover.repair;

import dev.decant.mover.copy.Checkpoints;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * For a repair that may take months, through many restarts. Its checkpoints do not expire, and a table that is done stays so,
 * however it moves afterwards.
 */
record LastingProgress(Ports ports, Checkpoints checkpoints) {
    private static final MetadataPartition DONE = MetadataPartition.ofSite("repaired-tables");

    /** @param job of one table's passes */
    CompletableFuture<Void> once(String job, Supplier<CompletableFuture<Void>> repair) {
        return MetadataReads.line(ports, DONE, job)
                .thenCompose(
                        line -> line.isPresent() ? Async.done() : repair.get().thenCompose(ran -> note(job)))
                .thenCompose(noted -> Async.bestEffort(checkpoints.erase(job)));
    }

    private CompletableFuture<Void> note(String job) {
        return ports.metadata().write(DONE, List.of(new MetadataRow(job, 1, new byte[0])));
    }
}
