package dev.decant.protocol.move;

import dev.decant.protocol.ProcessIdentity;
import dev.decant.protocol.Safeguard;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * From which storages a step carries rows to its order's target. A confirmation says what was true when it was written,
 * and disks and sites may have been lost since. So nothing is promoted or purged on its word alone.
 */
record StepCarries(
        Ports ports,
        ProcessIdentity settings,
        DestinationProbe destinations,
        Copier copier,
        MoveTask task,
        TableIncarnation incarnation) {
    private static final String SWEEP = "sweep";

    /** The only carry that also writes to its source, which a rollback will need. */
    CompletableFuture<Void> sweep(Storage from) {
        return carrier(from, RangePass.Kind.SWEEP, SWEEP).run(Async::done);
    }

    /** A target that keeps no logs could only be read in full, and that is left to {@link #fromRetired}. */
    CompletableFuture<Void> checkAgain(String purpose) {
        return targetHasLogs() ? fromOldPrimary(purpose) : Async.done();
    }

    CompletableFuture<Void> fromOldPrimary(String purpose) {
        return carry(oldPrimary(), purpose, Async::done);
    }

    /**
     * A held move may have waited for days. If the target has lost rows here, other sites may have had nothing to catch up
     * from either, and their servers switch on this site's word. So what was carried is pushed to them first.
     */
    CompletableFuture<Void> beforePromotion(Supplier<CompletableFuture<Void>> push) {
        return targetHasLogs() && Safeguard.CARRY_BEFORE_PROMOTION.holds()
                ? carry(oldPrimary(), "promoting", Safeguard.PUSH_AFTER_LOSS.holds() ? push : Async::done)
                : Async.done();
    }

    /** All of them, not only the last primary: a later order may have overtaken any step of an earlier one. */
    CompletableFuture<Void> fromRetired() {
        return Safeguard.CARRY_BEFORE_PURGE.holds() ? fromRetired(Step.DROPPED) : Async.done();
    }

    /** The other sites' confirmations may have taken days, and this site's tombstones end the old copy in all of them. */
    CompletableFuture<Void> beforeFirstPurge() {
        return targetHasLogs() && Safeguard.FIRST_TO_PURGE_CARRIES.holds() ? fromRetired(Step.PURGED) : Async.done();
    }

    private CompletableFuture<Void> fromRetired(Step step) {
        // A mirror that no client has used holds only copies. But a retired site's copy may have come without the
        // original.
        Step usedFrom = settings.retiredSites().isEmpty() ? Step.MIRRORING : Step.CREATED;
        return carry(incarnation.toCarryFrom(settings.sites(), usedFrom), step.toString(), Async::done);
    }

    /** A superseded order may have been promoted in a site that has since been lost, or has forgotten it. */
    CompletableFuture<Void> fromSuperseded() {
        List<Storage> mayBePromoted = incarnation.liveOrders().stream()
                .filter(it -> it.reached(Step.COPIED) && Safeguard.CARRY_FROM_SUPERSEDED.holds())
                .flatMap(it -> it.order().target().stream())
                .filter(it ->
                        !task.order().targets(it) && !incarnation.primary().equals(Optional.of(it)))
                .distinct()
                .toList();
        return Async.map(mayBePromoted, this::carryUnlessDead).thenAccept(ended -> {});
    }

    /**
     * A cancel must free clients from a dead destination. So after a short time the first failure ends the wait: of the
     * carry, or of the source in any site. {@link #fromRetired} waits for as long as it takes.
     */
    private CompletableFuture<Void> carryUnlessDead(Storage from) {
        CompletableFuture<Void> over = new CompletableFuture<>();
        Duration pause = settings.limits().firstRetry();
        CompletableFuture<Void> patience =
                Async.sleep(ports.loop(), settings.limits().supersededPatience());
        Async.repeatWhile(
                        () -> !over.isDone(),
                        () -> carry(List.of(from), task.step().toString(), Async::done)
                                .thenRun(() -> over.complete(null))
                                .exceptionallyCompose(failure -> patience.isDone()
                                        ? CompletableFuture.failedFuture(failure)
                                        : Async.sleep(ports.loop(), pause)))
                .whenComplete((ended, failure) -> over.complete(null));
        patience.thenCompose(waited -> Async.repeatWhile(
                        () -> !over.isDone(),
                        () -> destinations.answeredLately(from).thenCompose(alive -> Async.sleep(ports.loop(), pause))))
                .whenComplete((ended, failure) -> over.complete(null));
        // A carry that ended because it was no longer wanted says nothing about its source, and confirms nothing.
        return over.thenRun(task::requireWanted);
    }

    /** A deletion has no target: nothing is carried, and least of all into the next table of that name. */
    private CompletableFuture<Void> carry(
            List<Storage> sources, String purpose, Supplier<CompletableFuture<Void>> afterLoss) {
        return Async.forEach(
                sources.stream()
                        .filter(it ->
                                !task.order().isDeletion() && !task.order().targets(it))
                        .toList(),
                1,
                from -> carrier(from, RangePass.Kind.CARRY, purpose).run(afterLoss));
    }

    private RowCarrier carrier(Storage from, RangePass.Kind kind, String purpose) {
        return new RowCarrier(ports, settings.limits(), copier, task, from, kind, purpose);
    }

    private List<Storage> oldPrimary() {
        return incarnation.primaryBelow(task.order().rank()).stream().toList();
    }

    private boolean targetHasLogs() {
        return task.order()
                .target()
                .filter(target -> ports.changeLog().covers(target.placement()))
                .isPresent();
    }
}
