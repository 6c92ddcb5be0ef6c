package dev.decant.budget;

import java.util.function.LongSupplier;

/**
 * Raises or lowers a node's budget by what its clients feel: how long a call waits for the loop, and how long a write takes.
 * It compares each beside work and in {@link Rests}, a few hundred milliseconds apart. Journal 4221.
 */
final class Steering {
    private final LongSupplier wallMillis;
    private final SlowShare loop = new SlowShare();
    private final SlowShare writes = new SlowShare();

    // Each has its own, as the greater of two noisy excesses would be positive with no work at all.
    private final SteeredPart byLoop = new SteeredPart();
    private final SteeredPart byWrites = new SteeredPart();

    Steering(LongSupplier wallMillis) {
        this.wallMillis = wallMillis;
    }

    synchronized void waitedForLoop(long nanos) {
        loop.add(nanos, phaseBefore(nanos));
    }

    synchronized void wrote(long nanos) {
        writes.add(nanos, phaseBefore(nanos));
    }

    private Rests.Phase phaseBefore(long nanos) {
        return Rests.phaseAt(wallMillis.getAsLong() - nanos / 1_000_000);
    }

    /**
     * @param hadWork otherwise the round has compared nothing
     * @param wasBinding whether work waited for the budget. Otherwise calm clients do not show that they would bear more
     */
    synchronized void endRound(boolean hadWork, boolean wasBinding) {
        double ofLoop = loop.endRound();
        double ofWrites = writes.endRound();
        if (hadWork) {
            double most = wasBinding ? SteeredPart.MOST : Math.max(1, part());
            byLoop.step(ofLoop, most);
            byWrites.step(ofWrites, most);
        }
    }

    /** What the budget that the cores alone would allow is to be multiplied by. */
    synchronized double part() {
        return Math.min(byLoop.value(), byWrites.value());
    }
}
