package dev.decant.mover.repair;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.support.PeriodicTask;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A mover's part in bringing the sites together. The last three methods are for a catalog that can lose a write on its way between
 * sites. One whose replicas follow each other's logs needs none of them.
 */
public interface Repairs {
    List<PeriodicTask> routines();

    /** For after its routines have been stopped. */
    void stop();

    CompletableFuture<Map<String, RepairWatermark>> agreement();

    RepairCounts counts();

    default void keepSettled(Supplier<List<MetadataPartition>> further) {}

    default void afterSettling(Supplier<CompletableFuture<Void>> work) {}

    default void whileUnsettled(Supplier<CompletableFuture<Void>> work) {}
}
