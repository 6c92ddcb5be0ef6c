package dev.decant.store.transfer;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.store.call.Answer;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Revival;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.ShardState;
import dev.decant.store.replica.LocalReplica;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Empties the folder of a replica that has an admitted successor. It may have the last copy of a write, if its node was given up
 * or another disk has been lost since. So each shard is carried to the site's quorum, which usually shows at once that it has it all.
 *
 * <p>A quorum that has sealed a shard has skipped its entries, and says nothing of it by its vectors. The replica then seals it
 * too, and waits for a mover to order its purge.
 */
public final class Leftover {
    private static final int SHARDS_AT_ONCE = 16;

    /** A shard that is unchanged in both of these has got no row since. */
    private record State(ShardRecord shard, LogVector lastLogged) {}

    private final Workbench bench;
    private final LocalReplica run;
    private final Carrier carrier;
    private final Salvage salvage;
    private final SparePieces sparePieces;
    private final Set<State> carried = new HashSet<>();

    Leftover(Workbench bench, Carrier carrier, Salvage salvage) {
        this.bench = bench;
        this.run = bench.run();
        this.carrier = carrier;
        this.salvage = salvage;
        this.sparePieces = SparePieces.ofReplica(bench);
    }

    /** One attempt. Says whether the folder may be deleted, which holds only for this turn of the loop. */
    public CompletableFuture<Boolean> carry() {
        salvage.replicaIsReplaced();
        return run.drain()
                .thenCompose(drained -> Async.forEach(
                        Stream.concat(due(), salvage.shards()).distinct().toList(), SHARDS_AT_ONCE, this::carry))
                .thenApply(tried -> run.isOpen()
                        && !run.voice().voting()
                        && salvage.isDone()
                        && due().findAny().isEmpty());
    }

    private Stream<Shard> due() {
        long group = run.self().id().group();
        Stream<Shard> all =
                switch (Revival.in(group)) {
                    case ALL -> run.shards().stream().map(ShardRecord::shard);
                    case UNHEARD -> Stream.of(Shard.ofCatalog(group));
                    case FOR_A_JOIN, NONE -> Stream.empty();
                };
        return all.filter(it -> Safeguard.REPLACED_HANDS_OVER.holds() && !carried.contains(stateOf(it)));
    }

    private State stateOf(Shard shard) {
        return new State(run.shard(shard), run.lastLogged(shard));
    }

    private CompletableFuture<?> carry(Shard shard) {
        State before = stateOf(shard);
        return bench.quorums()
                .askAll(shard.group(), bench.site(), holder -> bench.marks().of(holder, shard))
                .thenCompose(quorum ->
                        carry(before, quorum.stream().map(Answer::body).toList()))
                .handle((isDone, failure) -> {
                    if (failure != null) {
                        PeriodicTask.reportIfBug(bench.ports().events(), "", failure);
                    }
                    return failure == null && isDone && carried.add(before);
                });
    }

    private CompletableFuture<Boolean> carry(State own, List<MarkReader.Mark> quorum) {
        Shard shard = own.shard.shard();
        TransferCalls.Carry carry = new TransferCalls.Carry(shard, List.of(shard), false, WorkPriority.REPAIR, 0);
        if (Revival.in(shard.group()) != Revival.ALL) {
            LogVector since = quorum.stream()
                    .map(MarkReader.Mark::vector)
                    .reduce(LogVector::lower)
                    .orElseThrow();
            return bench.withSnapshot(
                            snapshot -> new Handover(bench, snapshot, carry, shard, run::isOpen).loggedBeyond(since))
                    .thenApply(handed -> true);
        }
        if (own.shard.state().isSealed()) {
            return isEmpty(shard);
        }
        if (quorum.stream().anyMatch(it -> it.shard().state().isSealed())) {
            return run.seal(shard).thenApply(closed -> false);
        }
        if (quorum.stream().allMatch(MarkReader.Mark::isFilled)) {
            return carrier.carry(carry, new CarryPace(bench.ports().loop(), carry, run::isOpen))
                    .thenApply(outcome -> true);
        }
        // A whole copy waits until the site has one again, or it is purged. So do the pieces of a fill, whose source
        // may be lost, unless a voter has them too.
        return own.shard.state() == ShardState.UNFILLED
                        && quorum.stream().allMatch(it -> it.vector().covers(own.lastLogged))
                ? bench.read(Optional.empty(), snapshot -> !snapshot.mayHaveUnloggedRows(shard))
                        .thenCompose(hasNone ->
                                hasNone ? CompletableFuture.completedFuture(true) : sparePieces.areAllIn(shard))
                : isEmpty(shard);
    }

    private CompletableFuture<Boolean> isEmpty(Shard shard) {
        return bench.read(
                Optional.empty(),
                snapshot -> Pages.page(snapshot, shard, KeySpan.of(shard.range()), 1)
                        .rows()
                        .isEmpty());
    }
}
