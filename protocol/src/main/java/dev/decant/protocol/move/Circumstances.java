package dev.decant.protocol.move;

import dev.decant.protocol.catalog.OrderRank;
import java.util.Set;

/**
 * What a mover knows about an incarnation's top order, beside its facts. All of it only times the steps.
 *
 * @param over the orders whose retentions this site has timed to their end
 * @param isAnySiteHeld whether an operator holds some site's background work
 * @param isBatchCancelled whether operators have cancelled the order's batch
 * @param isLeftBehind whether its batch has ended, and yet it is not promoted, or has the batch's pause on it
 */
public record Circumstances(
        long wallMicros, Set<OrderRank> over, boolean isAnySiteHeld, boolean isBatchCancelled, boolean isLeftBehind) {}
