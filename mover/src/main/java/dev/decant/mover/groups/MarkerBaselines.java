package dev.decant.mover.groups;

import dev.decant.mover.catalog.CollectionBoard;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.move.RangePass;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.Tag;
import dev.decant.store.format.Tagged;
import dev.decant.store.transfer.Sieve;
import dev.decant.store.transfer.TransferCalls;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The baselines of collecting moves, by the id of each one's target. Each site's is good by itself, and so are all together. */
public final class MarkerBaselines {
    /** A fill that has lost them only keeps its markers. */
    private static final Duration KEEP = Duration.ofDays(90);

    private static final int LINES_AT_ONCE = 128;

    /**
     * One shard's.
     *
     * @param terms of the replicas that had the old markers by then. One that catches up later logs them beyond the vector, and would keep them
     */
    public record Taken(
            @Tag(1) Shard shard,
            @Tag(2) LogVector vector,
            @Tag(3) List<Long> terms) {
        Taken and(Taken other) {
            return new Taken(
                    shard,
                    vector.raise(other.vector),
                    Stream.concat(terms.stream(), other.terms.stream())
                            .distinct()
                            .toList());
        }
    }

    /** All of one move. */
    record Sieves(long floor, Map<Shard, Taken> byShard) {
        static final Sieves NONE = new Sieves(0, Map.of());

        Optional<Sieve> of(Shard shard) {
            return floor == 0
                    ? Optional.empty()
                    : Optional.of(new Sieve(floor, taken(shard).map(it -> new TransferCalls.Baseline(it.vector))));
        }

        List<Long> termsOf(Shard shard) {
            return taken(shard).map(Taken::terms).orElse(List.of());
        }

        private Optional<Taken> taken(Shard shard) {
            return Optional.ofNullable(byShard.get(shard));
        }
    }

    private final StoreClient store;
    private final Map<String, Sieves> lately = new HashMap<>();

    MarkerBaselines(StoreClient store) {
        this.store = store;
    }

    CompletableFuture<Void> store(String target, List<Taken> all) {
        List<MetadataRow> rows = all.stream()
                .map(it -> new MetadataRow(
                        it.shard.range().from() + " " + store.access().site(), 1, Tagged.encode(it)))
                .toList();
        return Async.forEach(rows, LINES_AT_ONCE, row -> store.metadata().write(partitionOf(target), List.of(row)))
                .thenCompose(written -> MetadataReads.all(store.metadata()::settle, partitionOf(target), LINES_AT_ONCE))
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
                        .thenCombine(
                                MetadataReads.all(store.metadata()::read, partitionOf(target), LINES_AT_ONCE),
                                (board, rows) -> {
                                    Sieves read = new Sieves(
                                            board.stampOf(CollectionBoard.Stage.FILLING)
                                                    .orElse(0L),
                                            rows.stream()
                                                    .map(it -> Tagged.decode(Taken.class, it.value()))
                                                    .collect(Collectors.toMap(Taken::shard, it -> it, Taken::and)));
                                    lately.put(target, read);
                                    store.loop().after(store.limits().callTimeout(), () -> lately.remove(target));
                                    return read;
                                });
    }

    private static MetadataPartition partitionOf(String target) {
        return MetadataPartition.inGroup("baselines", target).keptFor(KEEP);
    }
}
