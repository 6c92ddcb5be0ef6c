package dev.decant.operations.tables;

import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.row.Storage;
import java.util.List;
import java.util.Optional;

/** Where a table should go. What is left out stays as it is.
 *
 * @param runs the group of each shard, or none to have them chosen
 */
public record MoveRequest(
        Optional<String> placement,
        Optional<Integer> shards,
        Order.Terms terms,
        Optional<String> idempotencyKey,
        List<Storage.Run> runs) {
    public MoveRequest(
            Optional<String> placement, Optional<Integer> shards, Order.Terms terms, Optional<String> idempotencyKey) {
        this(placement, shards, terms, idempotencyKey, List.of());
    }

    /** Whether the order is the one that this request asks for. */
    boolean gave(Order order) {
        Storage from = order.from().orElseThrow();
        return order.terms().equals(terms)
                && order.target().orElseThrow().fits(placement.orElse(from.placement()), shards.orElse(from.shards()));
    }
}
