package dev.decant.mover.schedule;

import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.OrderState;
import java.util.concurrent.CompletableFuture;

/** What a batch has to say about one of its moves. An order may land long after its batch has been cancelled, or has ended. */
public interface BatchGate {
    /** What a policy's move or batch waits for meanwhile. */
    String WINDOW = "its policy's window to open";

    /** Whether it is a policy's, and has to wait for that unless it is mirroring. */
    boolean isOutsideWindow(Order order);

    /**
     * Whether a queued order may begin, by a look at its batch that is taken now. If not, it has been cancelled. As the
     * order was written before this look, a cancel of the batch that the look misses will find the order.
     */
    CompletableFuture<Boolean> admits(String table, Order order);

    /** Whether operators have cancelled its batch, as lately heard. */
    boolean isCancelled(Order order);

    /** Whether its batch has ended, as lately heard, and yet it is not promoted, or has the batch's pause on it. */
    boolean isLeftBehind(OrderState move);

    /** Cancels a move that is left behind, or resumes it if it is promoted. */
    CompletableFuture<Void> tidyUp(String table, OrderState move);
}
