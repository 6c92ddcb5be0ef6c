package dev.decant.budget;

import dev.decant.protocol.port.BudgetUse;
import java.util.OptionalDouble;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * An API server's advice on its nodes' budgets, by what its clients feel. It compares requests' times beside background work and in
 * the {@link Rests} between. Nodes follow the mean of all servers' advice, so they all go at one pace. A node could not tell by itself,
 * as a request does not wait for the slowest of its replicas. Only the server's loop uses this. Journal 4221.
 */
public final class Steering {
    /** The kind of request that feels less may get no further ahead of the other, or it would take long to bind once it feels more. */
    private static final double MOST_AHEAD = 2;

    private final LongSupplier wallMillis;
    private final Supplier<BudgetUse> useSinceAsked;
    private final IntConsumer advise;

    // Each has its own part, as the greater of two noisy excesses would be positive with no work at all.
    private final SlowShare reads = new SlowShare();
    private final SlowShare writes = new SlowShare();
    private final SteeredPart byReads = new SteeredPart();
    private final SteeredPart byWrites = new SteeredPart();
    private final MedianPart byMedian = new MedianPart();
    private long round;

    /** @param advise takes the part in percent */
    public Steering(LongSupplier wallMillis, Supplier<BudgetUse> useSinceAsked, IntConsumer advise) {
        this.wallMillis = wallMillis;
        this.useSinceAsked = useSinceAsked;
        this.advise = advise;
    }

    /** A request has just been answered. */
    public void count(boolean isRead, long nanos) {
        long now = wallMillis.getAsLong();
        if (now / Rests.ROUND_MILLIS != round) {
            round = now / Rests.ROUND_MILLIS;
            endRound(useSinceAsked.get());
        }
        if (isRead) {
            byMedian.add(nanos);
        }
        (isRead ? reads : writes).add(nanos, Rests.phaseAt(now - nanos / 1_000_000));
    }

    /** What the budget that a node's cores alone would allow is to be multiplied by. */
    double part() {
        return Math.min(byMedian.value(), Math.min(byReads.value(), byWrites.value()));
    }

    private void endRound(BudgetUse use) {
        OptionalDouble ofReads = reads.endRound();
        OptionalDouble ofWrites = writes.endRound();
        byMedian.endRound(use == BudgetUse.NONE, part());
        if (use != BudgetUse.NONE) {
            if (ofReads.isPresent() || ofWrites.isPresent()) {
                // While no node wants more, calm clients do not show that they would bear more. Nor do requests that
                // outlast a rest.
                double most = use == BudgetUse.WANTING && reads.fitInARest()
                        ? Math.min(SteeredPart.MOST, MOST_AHEAD * part())
                        : Math.max(1, part());
                byReads.step(ofReads.orElse(0), reads.tolerated(), most);
                byWrites.step(ofWrites.orElse(0), writes.tolerated(), most);
            }
            (round % 2 == 0 ? reads : writes).review();
        }
        advise.accept((int) Math.round(100 * part()));
    }
}
