package dev.decant.operations.batch;

import dev.decant.mover.catalog.BatchingDelay;
import dev.decant.mover.catalog.CatalogAccess;
import dev.decant.mover.config.Settings;
import dev.decant.operations.tables.MoveCommands;
import dev.decant.operations.tables.TableCommandQueue;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Keeps a {@link BatchDriver} going for each unfinished batch of this site that falls to this mover. */
public final class BatchScheduler {
    private final Ports ports;
    private final Settings settings;
    private final Predicate<String> owns;
    private final BatchStore batchStore;
    private final CatalogAccess catalogAccess;
    private final MoveCommands moves;
    private final Map<String, BatchDriver> drivers = new HashMap<>();

    /** @param catalogAccess of their own, as a mover does not hear the notifications that it sends itself */
    public BatchScheduler(
            Ports ports,
            Settings settings,
            CatalogAccess catalogAccess,
            BatchingDelay batchingDelay,
            Predicate<String> owns) {
        this.ports = ports;
        this.settings = settings;
        this.owns = owns;
        this.batchStore = new BatchStore(ports, settings);
        this.catalogAccess = catalogAccess;
        this.moves = new MoveCommands(
                ports,
                settings,
                catalogAccess,
                new TableCommandQueue(ports.loop(), settings, catalogAccess, batchingDelay, facts -> {}));
    }

    public PeriodicTask routine() {
        return new PeriodicTask(
                ports,
                settings.limits()::batchRound,
                () -> batchStore.unfinished().thenCompose(this::round));
    }

    private CompletableFuture<?> round(List<String> unfinished) {
        List<String> own =
                unfinished.stream().filter(id -> owns.test("batch " + id)).toList();
        drivers.keySet().retainAll(own);
        return Async.map(own, id -> batchStore.findPlan(id).thenCompose(found -> round(id, found)));
    }

    private CompletableFuture<Void> round(String id, Optional<MoveBatch> found) {
        if (found.isEmpty()) {
            return Async.done();
        }
        MoveBatch batch = found.get();
        if (!batch.header().origin().site().equals(settings.site())) {
            // The same plan was applied in two sites at once, and the other's header won. Ours may yet land and win,
            // and then the
            // other site gives up, so the batch stays on our list until it has ended.
            return batch.hasEnded() ? batchStore.finish(batch.header()) : Async.done();
        }
        BatchDriver driver = drivers.get(id);
        if (driver != null && driver.drives(batch.header())) {
            return driver.round(batch);
        }
        return batchStore.items(batch.header()).thenCompose(items -> {
            drivers.put(
                    id,
                    new BatchDriver(
                            ports,
                            settings,
                            batchStore,
                            new BatchItemExecutor(settings, catalogAccess.catalog(), moves, batch.header()),
                            batch,
                            items));
            return drivers.get(id).round(batch);
        });
    }
}
