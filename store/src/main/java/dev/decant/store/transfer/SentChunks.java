package dev.decant.store.transfer;

import dev.decant.store.transfer.TransferCalls.Outcome;
import dev.decant.store.transfer.TransferCalls.Send;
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

    SentChunks(BiFunction<Send, BooleanSupplier, CompletableFuture<Outcome>> sender) {
        this.sender = sender;
    }

    CompletableFuture<Outcome> send(Send send, BooleanSupplier wanted) {
        Outcome known = sent.get(send.chunk());
        if (known != null) {
            return CompletableFuture.completedFuture(known);
        }
        return sender.apply(send, wanted).thenApply(outcome -> {
            if (send.chunk() != 0) {
                sent.put(send.chunk(), outcome);
            }
            if (sent.size() > MOST) {
                sent.remove(sent.keySet().iterator().next());
            }
            return outcome;
        });
    }
}
