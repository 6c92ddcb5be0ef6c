package dev.decant.protocol.move;

import dev.decant.protocol.ProcessIdentity;
import dev.decant.protocol.Safeguard;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/**
 * From which storages a step carries rows to its order's target. A confirmation says what was true when it was written,
 * and disks and sites may have been lost since. So nothing is promoted or purged on its word alone.
 */
record StepCarries(Ports ports, ProcessIdentity settings, Copier copier, MoveTask task, TableIncarnation incarnation) {
    private static final String SWEEP = "sweep";

    /** The only carry that also writes to its source, which a rollback will need. */
    CompletableFuture<Void> sweep(Storage from) {
        return carrier(from, RangePass.Kind.SWEEP, SWEEP).run(Async::done);
    }

    /** Other sites may have lost their rows too since they confirmed. So after a loss here, what was carried is pushed to them. */
    CompletableFuture<Void> checkAndSpread(String purpose, Supplier<CompletableFuture<Void>> push) {
        return checkAgain(purpose, Safeguard.PUSH_AFTER_LOSS.holds() ? push : Async::done);
    }

    /** A held move may have waited for days, and a promotion can be cancelled only while its target answers. */
    CompletableFuture<Void> beforePromotion() {
        return Safeguard.CARRY_BEFORE_PROMOTION.holds() ? checkAgain("promoting", Async::done) : Async.done();
    }

    /** The last look before this site's clients depend on the target alone, so one without logs is read in full. */
    CompletableFuture<Void> beforeSwitch(List<Storage> stillLive) {
        return check(Safeguard.CARRY_BEFORE_PROMOTION.holds() ? stillLive : List.of(), "switching", Async::done);
    }

    /** A target that keeps no logs could only be read in full, and that is left to the switch and to {@link #fromRetired}. */
    CompletableFuture<Void> checkAgain(String purpose, Supplier<CompletableFuture<Void>> afterLoss) {
        return check(targetHasLogs() ? oldPrimary() : List.of(), purpose, afterLoss);
    }

    private CompletableFuture<Void> check(
            List<Storage> storages, String purpose, Supplier<CompletableFuture<Void>> afterLoss) {
        return Async.forEach(
                sources(storages),
                1,
                from -> carryUnlessNeedless(
                        carrier(from, RangePass.Kind.CARRY, purpose),
                        afterLoss,
                        ports.loop().nanos()
                                + settings.limits().deadRingPatience().toNanos()));
    }

    /**
     * A promotion must free clients from a dead source. Since the sweep they have written to both storages, so a target
     * that has lost nothing lacks no acknowledged write. One without logs cannot say, and only has to answer.
     */
    private CompletableFuture<Void> carryUnlessNeedless(
            RowCarrier carrier, Supplier<CompletableFuture<Void>> afterLoss, long deadline) {
        return carrier.run(afterLoss)
                .exceptionallyCompose(failure -> (targetHasLogs()
                                ? carrier.targetStands()
                                : carrier.onlyTargetAnswers())
                        .thenCompose(stands -> {
                            if (!stands || !task.isWanted() || !(Async.cause(failure) instanceof Unavailable)) {
                                return CompletableFuture.failedFuture(failure);
                            }
                            return ports.loop().nanos() >= deadline
                                    ? Async.done()
                                    : Async.sleep(
                                                    ports.loop(),
                                                    settings.limits().firstRetry())
                                            .thenCompose(woken -> carryUnlessNeedless(carrier, afterLoss, deadline));
                        }));
    }

    CompletableFuture<Void> fromOldPrimary(String purpose) {
        return carry(oldPrimary(), purpose);
    }

    /** All of them, not only the last primary: a later order may have overtaken any step of an earlier one. */
    CompletableFuture<Void> fromRetired() {
        return Safeguard.CARRY_BEFORE_PURGE.holds() ? fromRetired(Step.DROPPED) : Async.done();
    }

    /** The other sites' confirmations may have taken days, and this site's tombstones end the old copy in all of them. */
    CompletableFuture<Void> beforeFirstPurge() {
        if (settings.retiredSites().isEmpty()) {
            return targetHasLogs() && Safeguard.FIRST_TO_PURGE_CARRIES.holds()
                    ? fromRetired(Step.PURGED)
                    : Async.done();
        }
        // No site's quorum answers for a retired site's write. It may be on one replica of any other.
        return Async.forEach(Safeguard.GATHER_BEFORE_PURGE.holds() ? retired(Step.CREATED) : List.of(), 1, this::gather)
                .thenCompose(gathered -> fromRetired(Step.PURGED));
    }

    /** Its checkpoints are named after the retired sites, as one that was not yet fenced may have written behind them. */
    private CompletableFuture<?> gather(Storage storage) {
        String label = "gather-" + String.join("+", settings.retiredSites());
        RangePass pass = new RangePass(
                task.table(), task.order().moveId(), label, RangePass.Kind.GATHER, storage, storage, HashRange.ALL);
        return copier.run(pass, task::isWanted).exceptionally(failure -> {
            Throwable cause = Async.cause(failure);
            throw cause instanceof Unavailable
                    ? new Unavailable("every replica of " + storage + " to answer, as one may have the only copy of a"
                            + " retired site's write (" + cause.getMessage() + ")")
                    : new CompletionException(cause);
        });
    }

    private CompletableFuture<Void> fromRetired(Step step) {
        List<Storage> used = retired(Step.MIRRORING);
        return Async.forEach(
                retired(Step.CREATED),
                1,
                from -> (used.contains(from) ? CompletableFuture.completedFuture(false) : holdsOnlyCopies(from))
                        .thenCompose(needless -> needless ? Async.done() : carry(List.of(from), step.toString())));
    }

    /**
     * Of a mirror that no client has used, so that an early cancel need not read the table. But its source may have lost
     * the originals, and a retired site's copy may have come without them.
     */
    private CompletableFuture<Boolean> holdsOnlyCopies(Storage mirror) {
        if (!settings.retiredSites().isEmpty()) {
            return CompletableFuture.completedFuture(false);
        }
        return Safeguard.CARRY_FROM_UNUSED.holds()
                ? new ProofStore(ports, settings.limits()).sourceStands(task.table(), mirror)
                : CompletableFuture.completedFuture(true);
    }

    private List<Storage> retired(Step usedFrom) {
        return sources(incarnation.toCarryFrom(settings.sites(), usedFrom));
    }

    private CompletableFuture<Void> carry(List<Storage> storages, String purpose) {
        return Async.forEach(
                sources(storages),
                1,
                from -> carrier(from, RangePass.Kind.CARRY, purpose).run(Async::done));
    }

    /** A deletion has no target: nothing is carried, and least of all into the next table of that name. */
    private List<Storage> sources(List<Storage> storages) {
        return storages.stream()
                .filter(it -> !task.order().isDeletion() && !task.order().targets(it))
                .toList();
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
