package dev.decant.store.transfer;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.port.FillStage;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.StageClock;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.ScanAllowance;
import dev.decant.store.call.Answer;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.ShardState;
import dev.decant.store.port.NodePorts;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.quorum.Quorums;
import dev.decant.store.replica.LocalReplica;
import dev.decant.store.replica.ReplicaSnapshot;
import dev.decant.store.transfer.MarkReader.Mark;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/** What the parts that move one replica's rows have in common. */
record Workbench(
        LocalReplica run,
        NodePorts ports,
        StoreLimits limits,
        Quorums quorums,
        MarkReader marks,
        Errands errands,
        MetadataStore catalog) {
    String site() {
        return run.self().site();
    }

    /** The site for which a carry asks the keepers' quorum. */
    String siteOf(TransferCalls.Carry carry) {
        return carry.site().isEmpty() ? site() : carry.site();
    }

    <T> CompletableFuture<T> work(Optional<WorkPriority> pace, Supplier<T> work) {
        return ports.workers().at(pace, work);
    }

    StageClock pieceIn(FillStage first) {
        return ports.events().pieceIn(first);
    }

    <T> CompletableFuture<T> withSnapshot(Function<ReplicaSnapshot, CompletableFuture<T>> work) {
        return run.snapshot()
                .thenCompose(snapshot ->
                        Async.call(() -> work.apply(snapshot)).whenComplete((result, failure) -> snapshot.close()));
    }

    <T> CompletableFuture<T> read(Optional<WorkPriority> pace, Function<ReplicaSnapshot, T> read) {
        return withSnapshot(snapshot -> work(pace, () -> read.apply(snapshot)));
    }

    /** For a scan of a whole shard. One without a pace needs no allowance, so it is not measured. */
    CompletableFuture<ScanAllowance> allowanceFor(Shard shard, Optional<WorkPriority> pace) {
        return (pace.isPresent() ? run.sizesOf(List.of(shard)) : CompletableFuture.completedFuture(List.of(0L)))
                .thenApply(sizes -> new ScanAllowance(Math.max(limits.pieceBytes(), sizes.get(0))));
    }

    /** @param expected 0 for any */
    void requireRun(long expected) {
        if (expected != 0 && expected != run.voice().run()) {
            throw new Unavailable("it has started anew");
        }
    }

    static ShardRecord requireFilled(ShardRecord shard) {
        if (shard.state() != ShardState.FILLED) {
            throw new Unavailable(MarkReader.whyNot(shard));
        }
        return shard;
    }

    /** Done once this replica serves the shard, and has all that its site's quorum had of it at the call. */
    CompletableFuture<Void> coverQuorum(Shard shard, Optional<WorkPriority> pace, BooleanSupplier wanted) {
        requireFilled(run.shard(shard));
        if (!Safeguard.READER_COVERS.holds()) {
            return Async.done();
        }
        return marks.ofFilled(site(), shard)
                .thenCompose(quorum -> Async.forEach(quorum, 1, answer -> cover(answer, pace, wanted)))
                .thenRun(() -> requireFilled(run.shard(shard)));
    }

    private CompletableFuture<Void> cover(Answer<Mark> other, Optional<WorkPriority> pace, BooleanSupplier wanted) {
        LogVector vector = other.body().vector();
        // On a full disk no stream brings a row. Asking for what it lacks fails at once, where waiting would time out.
        return (run.hasRoom() || run.vector().covers(vector) ? Async.done() : run.follow(other.from()))
                .thenCompose(followed -> run.cover(vector, limits.callTimeout()))
                .thenCompose(covered -> new ShardCopy(this, other.from(), pace, wanted)
                        .upTo(other.body().shard()));
    }

    /** Whether the shard that is to be purged has anything but deletion markers. */
    CompletableFuture<Boolean> hasDocuments(
            ReplicaSnapshot snapshot, TransferCalls.Carry purge, BooleanSupplier wanted) {
        KeySpan[] rest = {KeySpan.of(purge.from().range())};
        boolean[] has = {false};
        return Async.repeatWhile(() -> !has[0] && !rest[0].isEmpty(), () -> {
                    Errands.requireWanted(wanted);
                    return work(
                                    Optional.of(purge.priority()),
                                    () -> Pages.page(snapshot, purge.from(), rest[0], limits.pageBytes()))
                            .thenAccept(page -> {
                                rest[0] = rest[0].beyond(page.end());
                                has[0] = page.rows().stream().anyMatch(Pages::isDocument);
                            });
                })
                .thenApply(read -> has[0]);
    }
}
