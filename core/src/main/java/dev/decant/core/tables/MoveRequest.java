package dev.decant.core.tables;

import dev.decant.core.catalog.Order;
import java.util.Optional;

/** Where a table should go. What is left out stays as it is. */
public record MoveRequest(
        Optional<String> placement, Optional<Integer> shards, Order.Terms terms, Optional<String> idempotencyKey) {}
