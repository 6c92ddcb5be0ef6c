package dev.decant.store.catalog;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * While several calls are under way, lets the items that are added in one turn of the loop share the next. No batch waits for
 * another, so one that hangs holds up nothing that comes later.
 *
 * @param <K> what the items of one batch must have in common
 */
final class TurnBatches<K, I, R> {
    /** Up to here an item goes alone and at once. */
    private static final int FEW_CALLS = 4;

    private final ProtocolLoop loop;
    private final long mostWeight;
    private final BiFunction<K, List<I>, CompletableFuture<R>> send;
    private final Map<K, Batch> open = new HashMap<>();
    private int underWay;

    /** What a whole batch gave, and where the caller's item stood in it. */
    record Share<R>(R result, int index) {}

    private final class Batch {
        final List<I> items = new ArrayList<>();
        final CompletableFuture<R> result = new CompletableFuture<>();
        long weight;
    }

    /** @param mostWeight only an item that is alone in its batch may weigh more */
    TurnBatches(ProtocolLoop loop, long mostWeight, BiFunction<K, List<I>, CompletableFuture<R>> send) {
        this.loop = loop;
        this.mostWeight = mostWeight;
        this.send = send;
    }

    /** None of the items that this adds goes alone. */
    void together(Runnable adding) {
        underWay += FEW_CALLS;
        try {
            adding.run();
        } finally {
            underWay -= FEW_CALLS;
        }
    }

    CompletableFuture<Share<R>> add(K key, I item, long weight) {
        if (underWay < FEW_CALLS) {
            return call(key, List.of(item)).thenApply(result -> new Share<>(result, 0));
        }
        return share(key, item, weight);
    }

    /** The item waits for the end of this turn, however few calls are under way. */
    CompletableFuture<Share<R>> share(K key, I item, long weight) {
        Batch batch = open.get(key);
        if (batch == null || batch.weight + weight > mostWeight) {
            batch = begin(key);
        }
        int index = batch.items.size();
        batch.items.add(item);
        batch.weight += weight;
        return batch.result.thenApply(result -> new Share<>(result, index));
    }

    private Batch begin(K key) {
        Batch batch = new Batch();
        open.put(key, batch);
        // It leaves after the pages that have arrived, whose readers may each have a next item for it.
        loop.whenFree(() -> {
            // Closed first: a read that joined it later could miss a write that was acknowledged before that read
            // began.
            open.remove(key, batch);
            Async.whenEnded(call(key, batch.items), (result, failure) -> {
                if (failure == null) {
                    batch.result.complete(result);
                } else {
                    batch.result.completeExceptionally(failure);
                }
            });
        });
        return batch;
    }

    private CompletableFuture<R> call(K key, List<I> items) {
        underWay++;
        return Async.call(() -> send.apply(key, items)).whenComplete((result, failure) -> underWay--);
    }
}
