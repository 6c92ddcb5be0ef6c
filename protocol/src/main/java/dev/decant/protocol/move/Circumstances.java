package dev.decant.protocol.move;

import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.catalog.OrderState;
import java.util.Optional;
import java.util.Set;

/**
 * What a mover knows about an incarnation's top order, beside its facts.
 *
 * @param over the orders whose retentions this site has timed to their end
 * @param isAnySiteHeld whether an operator holds some site's background work
 * @param isBatchCancelled whether operators have cancelled the order's batch
 * @param isLeftBehind whether its batch has ended, and yet it is not promoted, or has the batch's pause on it
 * @param isOutsideWindow whether it is a policy's, whose window is closed
 * @param waitingCollection one above that order, which the facts leave out until the table has no other copy
 */
public record Circumstances(
        long wallMicros,
        Set<OrderRank> over,
        boolean isAnySiteHeld,
        boolean isBatchCancelled,
        boolean isLeftBehind,
        boolean isOutsideWindow,
        Optional<OrderState> waitingCollection) {}
