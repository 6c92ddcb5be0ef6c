package dev.decant.store.transfer;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Answer;
import dev.decant.store.format.Ancestry;
import dev.decant.store.format.Lineage;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.ShardState;
import dev.decant.store.replica.LocalReplica;
import dev.decant.store.transfer.MarkReader.Mark;
import dev.decant.store.transfer.TransferCalls.Carry;
import dev.decant.store.transfer.TransferCalls.Outcome;
import dev.decant.store.transfer.TransferCalls.Receipt;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Gives this site's quorum of a storage that stays, the <em>keeper</em>, all that this replica has of a shard. The keeper's marks
 * say what it has already, so it usually takes only the keys that were logged since. A purge is a carry between a seal and a delete.
 */
final class Carrier {
    private static final int KEEPERS_AT_ONCE = 4;

    private record Keeper(Shard shard, String site) {}

    /** @param hasLeftADocument whether the shard has one that no keeper could take, and that may be the last copy of a write */
    private record Carried(Outcome outcome, boolean hasLeftADocument) {
        static final Carried NOTHING = new Carried(Outcome.DONE, false);

        Carried then(Carried next) {
            return new Carried(outcome.then(next.outcome), hasLeftADocument || next.hasLeftADocument);
        }
    }

    private final Workbench bench;
    private final LocalReplica run;
    private final PieceReceiver fills;
    private final Salvage salvage;

    /** By this replica's shard, and then by the keeper's. One that is lost costs only time. */
    private final Map<Shard, Map<Keeper, Receipt>> receipts = new HashMap<>();

    private final Map<Shard, CompletableFuture<Outcome>> purging = new HashMap<>();

    Carrier(Workbench bench, PieceReceiver fills, Salvage salvage) {
        this.salvage = salvage;
        this.fills = fills;
        this.bench = bench;
        this.run = bench.run();
    }

    void keep(Receipt receipt) {
        if (run.shard(receipt.from()).state() != ShardState.PURGED) {
            receipts.computeIfAbsent(receipt.from(), first -> new HashMap<>())
                    .put(new Keeper(receipt.keeper(), receipt.site()), receipt);
        }
    }

    /** All in one run: after a restart the disk may be another, with rows that were not carried. */
    CompletableFuture<Outcome> purge(Carry carry, BooleanSupplier wanted) {
        Shard shard = carry.from();
        CompletableFuture<Outcome> purge = purging.get(shard);
        if (purge == null) {
            purge = run.seal(shard)
                    .thenCompose(closed -> carryLast(carry, wanted))
                    .thenCompose(carried -> (carried.hasLeftADocument ? salvage.keepAside(shard) : Async.done())
                            .thenCompose(kept -> run.purge(shard))
                            .thenApply(purged -> {
                                receipts.remove(shard);
                                fills.forget(shard);
                                return carried.outcome;
                            }));
            purging.put(shard, purge);
            Async.whenEnded(purge, (outcome, failure) -> purging.remove(shard));
        }
        return purge;
    }

    private CompletableFuture<Carried> carryLast(Carry purge, BooleanSupplier wanted) {
        if (purge.isOfAStray()) {
            return bench.withSnapshot(snapshot -> bench.hasDocuments(snapshot, purge, wanted))
                    .thenApply(has -> new Carried(Outcome.DONE, has));
        }
        return Safeguard.REPLICA_HANDS_OVER.holds()
                ? carryToAll(purge, new CarryPace(bench.ports().loop(), purge, wanted))
                : CompletableFuture.completedFuture(Carried.NOTHING);
    }

    CompletableFuture<Outcome> carry(Carry carry, CarryPace pace) {
        return carryToAll(carry, pace).thenApply(Carried::outcome);
    }

    private CompletableFuture<Carried> carryToAll(Carry carry, CarryPace pace) {
        Carried[] total = {Carried.NOTHING};
        return (carry.forQuorum() ? bench.coverQuorum(carry.from(), pace.priority(), pace::isWanted) : Async.done())
                .thenCompose(covered -> Async.forEach(
                        run.shard(carry.from()).state() == ShardState.PURGED ? List.<Shard>of() : carry.keepers(),
                        KEEPERS_AT_ONCE,
                        keeper -> marksOf(keeper, receiptOf(carry, keeper))
                                .thenCompose(quorum -> carryTo(keeper, quorum, carry, pace))
                                .thenAccept(carried -> total[0] = total[0].then(carried))))
                .thenApply(carried -> {
                    // A replica that was purged meanwhile has shown no row, and handed them to some other keeper.
                    if (carry.forQuorum()) {
                        Workbench.requireFilled(run.shard(carry.from()));
                    }
                    return total[0];
                });
    }

    private Receipt receiptOf(Carry carry, Shard keeper) {
        String site = bench.siteOf(carry);
        return receipts.getOrDefault(carry.from(), Map.of())
                .getOrDefault(
                        new Keeper(keeper, site), new Receipt(carry.from(), keeper, Lineage.NONE, Lineage.NONE, site));
    }

    /** Replicas follow each other with a small delay, so a receipt that was just given is worth a moment's wait. */
    private CompletableFuture<List<Answer<Mark>>> marksOf(Shard keeper, Receipt receipt) {
        LogVector had = receipt.keeperHad().of(keeper.storage());
        return bench.marks()
                .ofFilled(receipt.site(), keeper)
                .thenCompose(quorum -> least(quorum).of(keeper.storage()).covers(had)
                        ? CompletableFuture.completedFuture(quorum)
                        : bench.marks()
                                .covering(
                                        receipt.site(),
                                        keeper,
                                        had,
                                        bench.limits().callTimeout().dividedBy(2))
                                .exceptionallyCompose(failure -> bench.marks().ofFilled(receipt.site(), keeper)));
    }

    private CompletableFuture<Carried> carryTo(Shard keeper, List<Answer<Mark>> quorum, Carry carry, CarryPace pace) {
        Shard from = carry.from();
        Receipt receipt = receiptOf(carry, keeper);
        Lineage least = least(quorum);
        Lineage own = quorum.stream()
                .map(it -> Ancestry.summaryOf(it.body().shard()))
                .reduce(Lineage::lower)
                .orElseThrow();
        Lineage kept = (least.covers(receipt.keeperHad()) || !Safeguard.RECEIPT_CHECKED.holds()
                        ? least.raise(receipt.carried())
                        : least)
                .raise(own);
        HashRange shared = from.range().within(keeper.range());
        LogVector since = kept.of(from.storage(), shared);
        if (isAccountedFor(run.shard(from), shared, kept) && since.covers(run.lastLogged(from))) {
            return CompletableFuture.completedFuture(Carried.NOTHING);
        }
        Lineage had = quorum.stream().map(it -> it.body().whole()).reduce(Lineage.NONE, Lineage::raise);
        return bench.withSnapshot(snapshot -> {
            ShardRecord shard = snapshot.shard(from);
            Lineage carried = shard.mark(snapshot.vector());
            Handover handover = new Handover(bench, snapshot, carry, keeper, pace);
            return (isAccountedFor(shard, shared, kept) ? handover.loggedBeyond(since) : handover.whatIsLacking())
                    .thenCompose(handed -> {
                        Lineage keeperHad = had.raise(keeper.storage(), handover.keeperHad());
                        if (shard.state().isSealed()) {
                            // Not the marks: a keeper that was filled again has a lineage of its own lost logs.
                            return requireStillKept(
                                    receipt.site(),
                                    keeper,
                                    quorum.stream()
                                            .map(it -> it.body().vector())
                                            .reduce(handover.keeperHad(), LogVector::raise));
                        }
                        if (!handover.hasWithheld() || !Safeguard.NO_RECEIPT_FOR_WITHHELD.holds()) {
                            share(new Receipt(from, keeper, carried, keeperHad, receipt.site()));
                        }
                        return Async.done();
                    })
                    .thenApply(done -> new Carried(handover.outcome(), handover.hasWithheldADocument()));
        });
    }

    /** The carry may have taken hours. Some look has to be the last, but it should be just before the delete. */
    private CompletableFuture<Void> requireStillKept(String site, Shard keeper, LogVector keeperHad) {
        return bench.marks()
                .covering(site, keeper, keeperHad, bench.limits().callTimeout())
                .thenAccept(quorum -> {});
    }

    /** Whether the keeper has the shard's unlogged rows. */
    private boolean isAccountedFor(ShardRecord shard, HashRange range, Lineage kept) {
        return fills.originOf(shard)
                        .filter(origin -> kept.covers(origin.within(range)))
                        .isPresent()
                || (!shard.table().isEmpty()
                        && kept.covers(Ancestry.summaryOf(shard).within(range)))
                || !Safeguard.CARRY_CHECKS_FILLS.holds();
    }

    /** The next carry may be from a neighbour, and each of them carries before it is purged. */
    private void share(Receipt receipt) {
        keep(receipt);
        Async.detach(bench.quorums()
                .groups()
                .group(receipt.from().group())
                .thenCompose(group -> Async.map(
                        group.candidatesIn(bench.site()).stream()
                                .filter(it -> !it.id().equals(run.self().id()))
                                .toList(),
                        neighbour -> bench.quorums()
                                .patient()
                                .call(
                                        neighbour,
                                        TransferCalls.RECEIPT,
                                        receipt,
                                        bench.limits().callTimeout()))));
    }

    private static Lineage least(List<Answer<Mark>> quorum) {
        return quorum.stream()
                .map(it -> it.body().whole())
                .reduce(Lineage::lower)
                .orElseThrow();
    }
}
