package dev.decant.mover.groups;

import dev.decant.mover.catalog.CollectionBoard;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.move.RangePass;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Shard;
import dev.decant.store.format.Tagged;
import dev.decant.store.transfer.Sieve;
import dev.decant.store.transfer.TakenBaseline;
import dev.decant.store.transfer.TransferCalls;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The baselines of collecting moves, by the id of each one's target. */
public final class MarkerBaselines {
    /** All of one move. */
    record Sieves(long floor, Map<Shard, TakenBaseline> byShard) {
        static final Sieves NONE = new Sieves(0, Map.of());

        Optional<Sieve> of(Shard shard) {
            return floor == 0
                    ? Optional.empty()
                    : Optional.of(
                            new Sieve(floor, taken(shard).map(it -> new TransferCalls.Baseline(it.vector())), ""));
        }

        List<Long> termsOf(Shard shard) {
            return taken(shard).map(TakenBaseline::terms).orElse(List.of());
        }

        private Optional<TakenBaseline> taken(Shard shard) {
            return Optional.ofNullable(byShard.get(shard));
        }
    }

    private final StoreClient store;
    private final Map<String, Sieves> lately = new HashMap<>();

    MarkerBaselines(StoreClient store) {
        this.store = store;
    }

    CompletableFuture<Void> store(String target, List<TakenBaseline> all) {
        List<MetadataRow> rows = all.stream()
                .map(it -> new MetadataRow(
                        it.shard().range().from() + " " + store.access().site(), 1, Tagged.encode(it)))
                .toList();
        return Async.forEach(
                        rows,
                        TakenBaseline.LINES_AT_ONCE,
                        row -> store.metadata().write(TakenBaseline.partitionOf(target), List.of(row)))
                .thenCompose(written -> MetadataReads.all(
                        store.metadata()::settle, TakenBaseline.partitionOf(target), TakenBaseline.LINES_AT_ONCE))
                .thenAccept(settled -> {});
    }

    CompletableFuture<Sieves> of(Order order) {
        return order.collects()
                ? of(order.target().orElseThrow().id())
                : CompletableFuture.completedFuture(Sieves.NONE);
    }

    CompletableFuture<Sieves> of(RangePass pass) {
        return pass.kind().collects() ? of(pass.to().id()) : CompletableFuture.completedFuture(Sieves.NONE);
    }

    private CompletableFuture<Sieves> of(String target) {
        Sieves known = lately.get(target);
        return known != null
                ? CompletableFuture.completedFuture(known)
                : new CollectionBoard(store.metadata(), target)
                        .read()
                        .thenCombine(TakenBaseline.read(store.metadata(), target), (board, byShard) -> {
                            Sieves read = new Sieves(
                                    board.stampOf(CollectionBoard.Stage.FILLING).orElse(0L), byShard);
                            lately.put(target, read);
                            store.loop().after(store.limits().callTimeout(), () -> lately.remove(target));
                            return read;
                        });
    }
}
