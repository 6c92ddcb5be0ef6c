package dev.decant.store.transfer;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.Holder;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.ShardState;
import dev.decant.store.transfer.TransferCalls.Baseline;
import dev.decant.store.transfer.TransferCalls.Receivers;
import dev.decant.store.transfer.TransferCalls.Send;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Has another replica of the group give this one what fills have brought it. One of another site first covers its quorum. */
record ShardCopy(Workbench bench, Holder from, Optional<WorkPriority> pace, BooleanSupplier wanted) {
    /** A verification may only complete an earlier one that was cut short, whose lineage then counts. */
    private static final int VERIFICATIONS = 3;

    CompletableFuture<Void> of(Shard shard) {
        return bench.marks().of(from, shard).thenCompose(answer -> {
            ShardRecord theirs = answer.body().shard();
            return theirs.state().isSealed() ? Async.done() : upTo(Workbench.requireFilled(theirs));
        });
    }

    /** Done once the shard is sealed here, or filled with at least that lineage. It loads only the hashes whose pieces it has missed. */
    CompletableFuture<Void> upTo(ShardRecord theirs) {
        Shard shard = theirs.shard();
        int[] left = {VERIFICATIONS};
        return (bench.run().shard(shard).state() == ShardState.UNFILLED
                        ? Async.forEach(
                                bench.run().fillsUnderWay().gapsOf(shard),
                                1,
                                gap -> pass(
                                        shard,
                                        gap,
                                        Optional.of(new Baseline(bench.run().vector()))))
                        : Async.done())
                .thenCompose(loaded -> Async.repeatWhile(() -> lacks(theirs), () -> {
                    if (left[0]-- == 0) {
                        throw new Unavailable("node " + from.node().name() + " to give it storage " + shard.storage());
                    }
                    return pass(shard, shard.range(), Optional.empty());
                }));
    }

    private boolean lacks(ShardRecord theirs) {
        ShardRecord own = bench.run().shard(theirs.shard());
        return own.state() == ShardState.UNFILLED
                || (own.state() == ShardState.FILLED && !own.lineage().covers(theirs.lineage()));
    }

    private CompletableFuture<Void> pass(Shard shard, HashRange range, Optional<Baseline> baseline) {
        Receivers self = new Receivers(
                shard, List.of(bench.run().self()), 1, bench.run().voice().run());
        Send send = new Send(
                shard,
                self,
                range,
                Long.MAX_VALUE / 4,
                baseline,
                !from.site().equals(bench.site()),
                pace,
                Optional.empty(),
                0,
                Optional.empty(),
                Optional.empty(),
                0);
        return bench.errands().run(from, TransferCalls.SEND, send, wanted).thenAccept(sent -> {});
    }
}
