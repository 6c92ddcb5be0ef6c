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
        return new RowCarrier(ports, settings.limits(), copier, task, from, RangePass.Kind.SWEEP, SWEEP).run();
    }

    /**
     * From the storage that was the primary before the order. A target that keeps no logs could only be read in full, and
     * that is left to {@link #fromRetired}.
     */
    CompletableFuture<Void> checkAgain(String purpose) {
        boolean hasLogs = task.order()
                .target()
                .filter(target -> ports.changeLog().covers(target.placement()))
                .isPresent();
        return hasLogs ? fromOldPrimary(purpose) : Async.done();
    }

    CompletableFuture<Void> fromOldPrimary(String purpose) {
        return carry(incarnation.primaryBelow(task.order().rank()).stream().toList(), purpose);
    }

    /** All of them, not only the last primary: a later order may have overtaken any step of an earlier one. */
    CompletableFuture<Void> fromRetired() {
        return Safeguard.CARRY_BEFORE_PURGE.holds()
                ? carry(incarnation.toCarryFrom(settings.sites()), Step.DROPPED.toString())
                : Async.done();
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
                        () -> carry(List.of(from), task.step().toString())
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
    private CompletableFuture<Void> carry(List<Storage> sources, String purpose) {
        return Async.forEach(
                sources.stream()
                        .filter(it ->
                                !task.order().isDeletion() && !task.order().targets(it))
                        .toList(),
                1,
                from -> new RowCarrier(ports, settings.limits(), copier, task, from, RangePass.Kind.CARRY, purpose)
                        .run());
    }
}
