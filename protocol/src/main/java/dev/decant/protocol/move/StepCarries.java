package dev.decant.protocol.move;

import dev.decant.protocol.ProcessIdentity;
import dev.decant.protocol.Safeguard;
import dev.decant.protocol.catalog.CopyTotals;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.move.CancelledMirror.Outcome;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * From which storages a step carries rows to its order's target. A confirmation says what was true when it was written,
 * and disks and sites may have been lost since. So nothing is promoted or purged on its word alone.
 */
record StepCarries(Ports ports, ProcessIdentity settings, Copier copier, MoveTask task, TableIncarnation incarnation) {
    private static final String SWEEP = "sweep";

    /** The tally of a site's confirmation of DROPPED, if it {@linkplain #vouch vouches} for its writes. */
    private static final CopyTotals VOUCHED = new CopyTotals(0, 0, 1);

    /** Added to that tally, if it vouches for the time since the fill of each mirror that is given up. */
    private static final CopyTotals VOUCHED_SINCE_FILL = new CopyTotals(1, 0, 0);

    /** Added in its place, if the site has done {@linkplain Outcome#BUT_FOR_A_NODE without a node}. */
    private static final CopyTotals VOUCHED_BUT_FOR_A_NODE = new CopyTotals(2, 0, 0);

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

    /**
     * The tally of a cancel's EXPIRED. The sites were compared after the last load, so while each site's primary has its
     * disks, no acknowledged write is on single replicas alone. Only if all say so may DROPPED leave those unread.
     */
    CompletableFuture<CopyTotals> vouchForWhatStays() {
        if (retired(Step.CREATED).isEmpty() || !givesUpOnlyMirrors()) {
            return CompletableFuture.completedFuture(CopyTotals.NONE);
        }
        return keptItsDisks(everLive().stream()
                        .filter(it -> !task.order().retires(it))
                        .toList())
                .thenApply(kept -> tally(kept, CopyTotals.NONE))
                .exceptionally(silent -> CopyTotals.NONE);
    }

    /** All of them, not only the last primary: a later order may have overtaken any step of an earlier one. */
    CompletableFuture<CopyTotals> fromRetiredAndVouch(Supplier<CompletableFuture<Void>> push) {
        return Safeguard.CARRY_BEFORE_PURGE.holds()
                ? fromRetired(Step.DROPPED).thenCompose(carried -> vouch(push))
                : CompletableFuture.completedFuture(VOUCHED);
    }

    /**
     * Whether every site's target has every write that this site acknowledged. A carry reads
     * quorums, and a write that this site's quorum has lost may be left on a single replica of any site. The disks are asked
     * last, so that no loss falls between that and the push.
     */
    private CompletableFuture<CopyTotals> vouch(Supplier<CompletableFuture<Void>> push) {
        if (!settings.retiredSites().isEmpty()) {
            return CompletableFuture.completedFuture(CopyTotals.NONE);
        }
        if (retired(Step.CREATED).isEmpty()) {
            return CompletableFuture.completedFuture(VOUCHED);
        }
        return fromSingleReplicas()
                .thenCompose(sinceFill -> Async.map(retired(Step.CREATED), this::isNeedless)
                        .thenCompose(needless -> needless.contains(false)
                                ? pushAndAskDisks(sinceFill, push)
                                : keptItsDisks(everLive()).thenApply(kept -> tally(kept, sinceFill))));
    }

    private CompletableFuture<CopyTotals> pushAndAskDisks(
            CopyTotals sinceFill, Supplier<CompletableFuture<Void>> push) {
        return askDisks(sinceFill)
                .thenCompose(tally -> !tally.equals(CopyTotals.NONE) && Safeguard.PUSH_BEFORE_VOUCHING.holds()
                        ? push.get().thenCompose(pushed -> askDisks(sinceFill))
                        : CompletableFuture.completedFuture(tally));
    }

    private CompletableFuture<CopyTotals> askDisks(CopyTotals sinceFill) {
        return keptItsDisks(everLive())
                .thenCombine(keptSinceFill(), (kept, stands) -> tally(kept, stands ? sinceFill : CopyTotals.NONE));
    }

    private static CopyTotals tally(boolean sinceMade, CopyTotals sinceFill) {
        return (sinceMade ? VOUCHED : CopyTotals.NONE).plus(sinceFill);
    }

    private boolean givesUpOnlyMirrors() {
        return task.order().target().isPresent() && retired(Step.PROMOTED).isEmpty();
    }

    /**
     * A replica of the primary may lose its disk at any time before the purge, so what a fill took from it must be on a quorum.
     *
     * @return the most that this site may then say of the time since the fills
     */
    private CompletableFuture<CopyTotals> fromSingleReplicas() {
        if (!givesUpOnlyMirrors()) {
            return CompletableFuture.completedFuture(CopyTotals.NONE);
        }
        if (sitesThatSay(Step.EXPIRED, VOUCHED) == settings.sites().size()
                || !Safeguard.CARRY_FROM_EACH_REPLICA.holds()
                || !Safeguard.CARRY_FROM_UNUSED.holds()) {
            return CompletableFuture.completedFuture(VOUCHED_SINCE_FILL);
        }
        return Async.map(retired(Step.CREATED), this::fromEachReplica)
                .thenApply(outcomes -> switch (Collections.max(outcomes)) {
                    case CARRIED -> VOUCHED_SINCE_FILL;
                    case BUT_FOR_A_NODE -> VOUCHED_BUT_FOR_A_NODE;
                    case IN_DOUBT -> CopyTotals.NONE;
                });
    }

    private CompletableFuture<Outcome> fromEachReplica(Storage mirror) {
        return new ProofStore(ports, settings.limits())
                .filledFrom(task.table(), mirror)
                .thenCompose(source -> source.map(
                                it -> new CancelledMirror(ports, settings.limits(), copier, task, it, mirror).carry())
                        .orElse(CompletableFuture.completedFuture(Outcome.IN_DOUBT)));
    }

    private List<Storage> everLive() {
        return incarnation.everLive(settings.sites());
    }

    private CompletableFuture<Boolean> keptItsDisks(List<Storage> storages) {
        return Async.map(storages, new FirstDisks(ports, task.table())::areKept)
                .thenApply(kept -> !kept.contains(false) || !Safeguard.VOUCH_BY_DISKS.holds());
    }

    /**
     * A cancel keeps the primary. What that had lost before a mirror's fill is not in the mirror, or is still where the fill
     * read it. So only the time since counts, but then for each replica, as a load reads just one.
     */
    private CompletableFuture<Boolean> keptSinceFill() {
        if (!givesUpOnlyMirrors()) {
            return CompletableFuture.completedFuture(false);
        }
        ProofStore proofs = new ProofStore(ports, settings.limits());
        Storage primary = task.order().target().orElseThrow();
        return Async.map(retired(Step.CREATED), mirror -> proofs.answeringWithoutLoss(task.table(), primary, mirror))
                .thenCompose(answering ->
                        answering.stream().anyMatch(it -> it.byNode().isEmpty())
                                ? CompletableFuture.completedFuture(false)
                                : keptItsDisks(sources(everLive())));
    }

    /**
     * All in the same way: a write that one site had lost before the fill may have been loaded from a replica that another
     * has lost since. Nobody vouches for a retired site's writes.
     * Only one site may do without a node, as a catch-up may have taken that node's row to one that another did without.
     */
    private boolean everySiteVouches() {
        int sites = settings.sites().size();
        long butForANode = sitesThatSay(Step.DROPPED, VOUCHED_BUT_FOR_A_NODE);
        long sinceFill = sitesThatSay(Step.DROPPED, VOUCHED_SINCE_FILL)
                + (Safeguard.ONE_SITE_WITHOUT_A_NODE.holds() ? Math.min(1, butForANode) : butForANode);
        return settings.retiredSites().isEmpty()
                && (sitesThatSay(Step.DROPPED, VOUCHED) == sites || sinceFill == sites);
    }

    private long sitesThatSay(Step step, CopyTotals word) {
        return settings.sites().stream()
                .flatMap(site -> incarnation.top().confirmation(step, site).stream())
                .map(Fact.Confirmed::tally)
                .filter(it -> word.equals(VOUCHED) ? it.covered() == VOUCHED.covered() : it.rows() == word.rows())
                .count();
    }

    /** The other sites' confirmations may have taken days, and this site's tombstones end the old copy in all of them. */
    CompletableFuture<Void> beforeFirstPurge(Supplier<CompletableFuture<Void>> push) {
        List<Storage> retired = retired(Step.CREATED);
        if (retired.isEmpty() || everySiteVouches() || !Safeguard.GATHER_BEFORE_PURGE.holds()) {
            return targetHasLogs() && Safeguard.FIRST_TO_PURGE_CARRIES.holds()
                    ? fromRetired(Step.PURGED)
                    : Async.done();
        }
        return Async.forEach(retired, settings.limits().copiesAtOnce(), this::fromEveryReplica)
                .thenCompose(carried -> push.get());
    }

    /**
     * Each site fills its own mirror, so gathering one that was given up early could give a site most of the table, for which
     * it may have no room. The checkpoints are named after the retired sites, as one that was not yet fenced may have written
     * behind them.
     */
    private CompletableFuture<Void> fromEveryReplica(Storage storage) {
        String retiredSites = String.join("+", settings.retiredSites());
        if (!retired(Step.MIRRORING).contains(storage)) {
            String purpose = "salvage-" + retiredSites;
            return carrier(storage, RangePass.Kind.SALVAGE, purpose).run(Async::done);
        }
        RangePass pass = new RangePass(
                task.table(),
                task.order().moveId(),
                "gather-" + retiredSites,
                RangePass.Kind.GATHER,
                storage,
                storage,
                HashRange.ALL);
        return copier.run(pass, task::isWanted).thenCompose(gathered -> carry(List.of(storage), "gathered"));
    }

    private CompletableFuture<Void> fromRetired(Step step) {
        return Async.forEach(
                retired(Step.CREATED),
                settings.limits().copiesAtOnce(),
                from -> isNeedless(from)
                        .thenCompose(needless -> needless ? Async.done() : carry(List.of(from), step.toString())));
    }

    private CompletableFuture<Boolean> isNeedless(Storage storage) {
        return retired(Step.MIRRORING).contains(storage)
                ? CompletableFuture.completedFuture(false)
                : holdsOnlyCopies(storage);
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
