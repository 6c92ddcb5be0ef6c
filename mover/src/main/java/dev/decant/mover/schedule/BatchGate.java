package dev.decant.mover.schedule;

import dev.decant.protocol.catalog.Order;
import java.util.concurrent.CompletableFuture;

/** What a batch has to say about one of its moves. An order may land long after its batch has been cancelled, or has ended. */
public interface BatchGate {
    /**
     * Whether a queued order may begin, by a look at its batch that is taken now. If not, it has been cancelled. As the
     * order was written before this look, a cancel of the batch that the look misses will find the order.
     */
    CompletableFuture<Boolean> admits(String table, Order order);

    /** Whether operators have cancelled its batch, as lately heard. */
    boolean isCancelled(Order order);

    /** Whether that batch has ended too, so that no driver will pass the cancel on any more. */
    boolean isLeftBehind(Order order);
}
