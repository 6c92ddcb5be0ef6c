package dev.decant.mover.schedule;

import dev.decant.mover.catalog.CatalogAccess;
import dev.decant.mover.config.Settings;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.move.MoveTask;
import dev.decant.protocol.move.StepExecutor;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Keeps tables off closed placements, whoever wrote the order and however late. A removal closes the placement and then looks
 * for orders. An order is written, and then a mover looks at the placement. So one sees the other.
 */
record PlacementGate(ProtocolLoop loop, Settings settings, CatalogAccess catalogAccess, StepExecutor steps) {

    /** Takes an order's first step, unless its placement is closed. */
    CompletableFuture<Void> pass(MoveTask task, Supplier<CompletableFuture<Void>> firstStep) {
        return newHome(task.incarnation())
                .map(home -> settings.placements().isClosedNow(home.placement()))
                .orElse(CompletableFuture.completedFuture(false))
                .thenCompose(closed -> closed ? divert(task) : firstStep.get());
    }

    /** Every site is asked first, since any may know of a promotion that this one does not. */
    private CompletableFuture<Void> divert(MoveTask task) {
        return catalogAccess
                .catalog()
                .settle(task.table())
                .thenCompose(facts -> facts.current()
                        .filter(it -> it.top().rank().equals(task.order().rank())
                                && newHome(it).isPresent())
                        .map(it -> it.primary().isPresent()
                                ? steps.replace(task, it, "its placement is closed")
                                : createElsewhere(task, it))
                        .orElse(Async.done()));
    }

    /**
     * By a rival creation, and never by a deletion: a promotion of this order or of another may yet surface, with writes
     * behind it.
     */
    private CompletableFuture<Void> createElsewhere(MoveTask task, TableIncarnation incarnation) {
        Order late = task.order();
        Storage wanted = late.target().orElseThrow();
        String placement = settings.placements()
                .standInFor(wanted.placement())
                .orElseThrow(() -> new Unavailable("no placement is open"));
        OrderRank rank = late.rank().rival(loop);
        Order rival = new Order(
                rank,
                Order.Kind.CREATION,
                Optional.empty(),
                Optional.of(settings.placements()
                        .newStorage(rank, placement, wanted.shards())
                        .like(wanted)),
                late.terms(),
                new Order.Origin(settings.site(), settings.name(), loop.wallMicros(), ""),
                late.spared(),
                incarnation.versionFloor());
        return catalogAccess.factWriter().place(task.table(), new Fact.Reached(rival, Step.MIRRORING));
    }

    /** Where the top order would take the table, if it is not there yet. */
    private static Optional<Storage> newHome(TableIncarnation incarnation) {
        return incarnation
                .top()
                .order()
                .target()
                .filter(it -> !incarnation.primary().equals(Optional.of(it)));
    }
}
