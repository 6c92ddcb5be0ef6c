package dev.decant.mover.progress;

import dev.decant.mover.pacing.RateShare;

/**
 * How fast one mover loads and verifies. Which of the two takes longer depends on the data, the nodes' budgets and operators'
 * limits, so both are measured. <em>Work</em> is counted in the bytes that could be loaded in the same time.
 */
final class FillSpeed {
    private static final double USUAL_BYTES_PER_SECOND = 75e6;
    /** For a first move without a greatest rate. Most pieces are verified by the log, and no row is read. */
    private static final double USUAL_WEIGHT = 0.02;

    private static final double GREATER_PART = 1.1;

    private RecentRate loads = new RecentRate();
    private RecentRate verifications = new RecentRate();
    private boolean isVerifying;
    private double cap = Double.MAX_VALUE;
    private double learntWeight = USUAL_WEIGHT;

    /** @param bytesPerSecond this mover's part of the greatest rate, which loads and verifications share */
    void limitTo(long bytesPerSecond) {
        // Another mover has finished, and left this one its part. What was measured under the old cap is then far too
        // low.
        if (isCapped() && bytesPerSecond > GREATER_PART * cap) {
            forget();
        }
        cap = (double) bytesPerSecond;
    }

    double cap() {
        return cap;
    }

    void add(long loaded, long verified, double seconds) {
        // The first chunk that is verified follows a wait for the other sites' loads.
        if (loaded == 0 && !isVerifying) {
            isVerifying = true;
            return;
        }
        isVerifying = verified > 0;
        double ofLoads = loaded / (loaded + weight() * verified);
        loads.add((double) loaded, seconds * ofLoads);
        verifications.add((double) verified, seconds * (1 - ofLoads));
    }

    /** After a rest or a change of the limits, only the proportion of the two may still hold. */
    void forget() {
        learntWeight = isCapped() || loads.or(0) == 0 ? learntWeight : weight();
        loads = new RecentRate();
        verifications = new RecentRate();
    }

    /** The first chunk under a cap waits for nothing, so the measure alone would begin too high. */
    double workPerSecond() {
        return Math.min(cap, loads.or(USUAL_BYTES_PER_SECOND));
    }

    /** Whether neither a measure nor a greatest rate stands behind that figure. */
    boolean isGuessed() {
        return loads.or(0) == 0 && !isCapped();
    }

    /** The work of verifying one byte. */
    double weight() {
        double leastByCap = workPerSecond() * RateShare.VERIFICATION / cap;
        double guess = isCapped() ? RateShare.VERIFICATION : learntWeight;
        return Math.max(leastByCap, workPerSecond() / verifications.or(workPerSecond() / guess));
    }

    boolean isCapped() {
        return workPerSecond() > cap / 2;
    }
}
