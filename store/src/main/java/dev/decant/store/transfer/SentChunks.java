package dev.decant.store.transfer;

import dev.decant.protocol.support.Async;
import dev.decant.store.transfer.TransferCalls.Outcome;
import dev.decant.store.transfer.TransferCalls.Send;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;

/**
 * The chunks that one run of a replica has lately sent in full, so that a mover which takes a pass over has no row read again. They are
 * the checkpoints of a table that is too small for any in the catalog. Like those, they prove nothing: only a receiver calls a shard filled.
 */
final class SentChunks {
    private static final int MOST = 512;

    private final BiFunction<Send, BooleanSupplier, CompletableFuture<Outcome>> sender;
    private final Map<Long, Outcome> sent = new LinkedHashMap<>();
    private final Map<Long, CompletableFuture<Outcome>> underWay = new HashMap<>();

    SentChunks(BiFunction<Send, BooleanSupplier, CompletableFuture<Outcome>> sender) {
        this.sender = sender;
    }

    CompletableFuture<Outcome> send(Send send, BooleanSupplier wanted) {
        Outcome known = sent.get(send.chunk());
        if (known != null) {
            return CompletableFuture.completedFuture(known);
        }
        if (send.chunk() == 0) {
            return sender.apply(send, wanted);
        }
        // Two movers run one pass until the first sees that the table is no longer its own.
        CompletableFuture<Outcome> earlier = underWay.get(send.chunk());
        if (earlier != null && !earlier.isDone()) {
            return Async.ended(earlier).thenCompose(ended -> send(send, wanted));
        }
        CompletableFuture<Outcome> own = sendAndRemember(send, wanted);
        underWay.put(send.chunk(), own);
        Async.whenEnded(own, (outcome, failure) -> underWay.remove(send.chunk(), own));
        return own;
    }

    private CompletableFuture<Outcome> sendAndRemember(Send send, BooleanSupplier wanted) {
        Errands.requireWanted(wanted);
        return sender.apply(send, wanted).thenApply(outcome -> {
            sent.put(send.chunk(), outcome);
            if (sent.size() > MOST) {
                sent.remove(sent.keySet().iterator().next());
            }
            return outcome;
        });
    }
}
