package dev.decant.mover.groups;

import static java.util.Objects.requireNonNull;

import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.catalog.OrderState;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.Owed;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.ConcurrencyLimiter;
import dev.decant.store.format.Shard;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Some look at a target is the last before its site switches, and its disks may be old ones a moment later. So for as long as an earlier
 * copy remains, {@link ProvenReads} takes no quorum's word without a {@link ShardProof}. This writes those:
 *
 * <ol>
 *   <li>Before the switch, the terms from before its last carry.
 *   <li>Once no server writes to the earlier copies, the vector. From then on a mere loss of power holds up nobody.
 *   <li>After a loss, a new vector, once the earlier copies have given their rows again.
 * </ol>
 */
public final class Switches {
    private static final int TABLES_AT_ONCE = 64;

    private final Copies copies;
    private final Replicas replicas;
    private final SwitchProofs proofs;
    private final Function<String, CompletableFuture<Void>> handshake;
    private final ConcurrencyLimiter turns = new ConcurrencyLimiter(() -> TABLES_AT_ONCE);
    /** By table, what is being seen to, or needs no look until two of this site's replicas have started anew. */
    private final Map<String, Owed> seen = new HashMap<>();

    /** @param handshake ends when every server of the site goes by the table's present facts */
    public Switches(MetadataStore metadata, Copies copies, Function<String, CompletableFuture<Void>> handshake) {
        this.copies = copies;
        this.replicas = copies.replicas();
        this.proofs = new SwitchProofs(metadata, replicas.site());
        this.handshake = handshake;
    }

    CompletableFuture<Void> around(Order order, Supplier<CompletableFuture<Void>> lastCarry) {
        Storage target = order.target().orElseThrow();
        return termsOf(target, order.rank())
                .thenCompose(open ->
                        lastCarry.get().thenCompose(carried -> proofs.write(target, List.copyOf(open.values()))));
    }

    /** For each load of a table by its own mover. Nothing else tells a guest that its host's disks have changed. */
    public void notice(TableFacts facts) {
        String table = facts.table();
        Owed owed = facts.current().flatMap(it -> it.owedIn(replicas.site())).orElse(null);
        if (owed == null) {
            seen.remove(table);
        } else if (!isSwitching(facts.current().orElseThrow()) && !owed.equals(seen.put(table, owed))) {
            TableIncarnation incarnation = facts.current().orElseThrow();
            Async.detach(turns.pass(() -> renew(table, incarnation))
                    .thenCompose(renewed -> replicas.isHere(
                            incarnation.lastSwitchIn(replicas.site()).orElseThrow()))
                    .whenComplete((isHere, failure) -> {
                        if (failure != null || !isHere) {
                            seen.remove(table, owed);
                        }
                    }));
        }
    }

    /** The step's own handshake is under way. */
    private boolean isSwitching(TableIncarnation incarnation) {
        OrderState top = incarnation.top();
        return top.step() == Step.PROMOTED && !top.isPaused() && !hasShakenHands(top);
    }

    private boolean hasShakenHands(OrderState promoted) {
        return promoted.confirmation(Step.PROMOTED, replicas.site()).isPresent();
    }

    /** Done once the storage to which this site last switched meets proofs that have a vector. */
    CompletableFuture<Void> renew(String table, TableIncarnation incarnation) {
        return renew(table, incarnation, false)
                .thenCompose(renewed -> new MarkedCopies(replicas).requireMarkers(table, incarnation));
    }

    /**
     * Between a promotion's handshake and its confirmation, which tells operators that the site can do without the old copy. A
     * deletion or a rollback that has overtaken it does not wait for the storage that it leaves.
     */
    CompletableFuture<Void> close(String table, TableIncarnation incarnation) {
        boolean goesBack = incarnation.owedIn(replicas.site()).stream()
                .flatMap(it -> it.former().stream())
                .anyMatch(it -> incarnation.top().order().targets(it.storage()));
        return incarnation.isDeleted() || goesBack ? Async.done() : renew(table, incarnation, true);
    }

    private CompletableFuture<Void> renew(String table, TableIncarnation incarnation, boolean haveAllSwitched) {
        return incarnation
                .owedIn(replicas.site())
                .map(owed -> proofs.read(owed)
                        .thenCompose(all -> all.isEmpty()
                                ? Async.done()
                                : replicas.isGone(incarnation
                                                .lastSwitchIn(replicas.site())
                                                .orElseThrow())
                                        .thenCompose(isGone -> isGone
                                                ? Async.done()
                                                : renew(
                                                        table,
                                                        incarnation,
                                                        new OrderRank(owed.switchRank()),
                                                        all,
                                                        haveAllSwitched))))
                .orElseGet(Async::done);
    }

    private CompletableFuture<Void> renew(
            String table, TableIncarnation incarnation, OrderRank rank, List<ShardProof> all, boolean haveAllSwitched) {
        Storage storage = incarnation.lastSwitchIn(replicas.site()).orElseThrow();
        boolean mayWriteToBoth = !haveAllSwitched
                && all.stream().anyMatch(ShardProof::isOpen)
                && !hasShakenHands(incarnation.find(rank).orElseThrow());
        return (mayWriteToBoth ? handshake.apply(table) : Async.done())
                .thenCompose(heard -> replaceIfMet(storage, all, proof -> proof))
                .thenCompose(unmet -> unmet.isEmpty()
                        ? CompletableFuture.completedFuture(unmet)
                        : termsOf(storage, rank)
                                .thenCompose(before -> carryAgain(
                                                table,
                                                incarnation,
                                                storage,
                                                incarnation
                                                        .owedIn(replicas.site())
                                                        .orElseThrow())
                                        .thenCompose(carried -> replaceIfMet(
                                                storage, unmet, proof -> requireNonNull(before.get(proof.shard()))))))
                .thenAccept(unmet -> {
                    if (!unmet.isEmpty()) {
                        throw new Unavailable("the replicas of storage " + storage + " keep starting anew");
                    }
                });
    }

    /**
     * A vector counts only if the terms have held until after it was taken. Gives the proofs whose evidence is not met.
     */
    private CompletableFuture<List<ShardProof>> replaceIfMet(
            Storage storage, List<ShardProof> all, Function<ShardProof, ShardProof> evidenceFor) {
        List<ShardProof> replaced = new ArrayList<>();
        List<ShardProof> unmet = new ArrayList<>();
        return Async.forEach(all, Copies.SHARDS_AT_ONCE, proof -> {
                    ShardProof evidence = evidenceFor.apply(proof);
                    CompletableFuture<List<ShardProof>> next = evidence.isOpen()
                            ? ShardProof.take(replicas, proof.shard()).thenApply(now -> List.of(proof.replacedBy(now)))
                            : CompletableFuture.completedFuture(List.of());
                    return next.thenCompose(taken -> evidence.isMet(replicas)
                            .thenApply(isMet -> isMet ? replaced.addAll(taken) : unmet.add(proof)));
                })
                .thenCompose(looked -> proofs.write(storage, replaced))
                .thenApply(written -> unmet);
    }

    /** A source that meets its own proofs has all that the copies before it had, whose rings may be switched off by now. */
    private CompletableFuture<Void> carryAgain(String table, TableIncarnation incarnation, Storage storage, Owed owed) {
        return Async.forEach(
                owed.sources(),
                1,
                former -> isMet(former.storage(), owed.by(former))
                        .thenCompose(wasMet -> copies.carryFromQuorumOf(table, incarnation, former.storage(), storage)
                                .thenCompose(carried -> isMet(former.storage(), owed.by(former)))
                                .thenCompose(isMet -> wasMet && isMet
                                        ? Async.done()
                                        : carryAgain(table, incarnation, storage, owed.by(former)))));
    }

    /** Not by a copy that has lost its shards, or its sites. */
    private CompletableFuture<Boolean> isMet(Storage storage, Owed owed) {
        if (owed.switchRank().isEmpty() || owed.former().isEmpty()) {
            return CompletableFuture.completedFuture(true);
        }
        List<ShardProof> met = new ArrayList<>();
        return Async.bestEffort(proofs.read(owed)
                        .thenCompose(all -> Async.forEach(
                                all,
                                Copies.SHARDS_AT_ONCE,
                                it -> it.isMet(replicas).thenApply(isMet -> isMet && met.add(it)))))
                .thenApply(asked -> met.size() == storage.runs().size());
    }

    /** For copies that are purged, or that no other is left beside. Servers may go by older views for long. */
    CompletableFuture<Void> end(TableIncarnation incarnation, List<Storage> storages) {
        OrderRank rank = incarnation.top().rank();
        MarkedCopies marked = new MarkedCopies(replicas);
        List<Storage> calledOff = incarnation.orders().stream()
                .filter(it -> it.order().collects() && !it.reached(Step.MIRRORING))
                .flatMap(it -> it.order().target().stream())
                .filter(storages::contains)
                .toList();
        return Async.forEach(
                        storages,
                        Copies.SHARDS_AT_ONCE,
                        it -> CompletableFuture.allOf(
                                proofs.erase(it, rank),
                                incarnation.markerFloor() == 0 ? Async.done() : marked.erase(it, rank)))
                .thenCompose(erased -> Async.forEach(
                        calledOff,
                        1,
                        collection -> Async.map(
                                incarnation.everLive(List.of(replicas.site())),
                                copy -> marked.callOff(copy, collection))));
    }

    private CompletableFuture<Map<Shard, ShardProof>> termsOf(Storage storage, OrderRank rank) {
        Map<Shard, ShardProof> open = new TreeMap<>();
        return copies.forEachRemainingShard(
                        storage,
                        shard -> replicas.marks()
                                .ofUnsealed(replicas.site(), shard)
                                .thenAccept(quorum ->
                                        open.put(shard, proofs.open(rank, shard, ShardProof.termsKnownTo(quorum)))))
                .thenApply(asked -> open);
    }
}
