package dev.decant.store.quorum;

/**
 * Keeps hedges to a tenth of the reads, beyond a burst. When more reads than that are slow, all replicas are busy, and to ask
 * a third one would add half to the load.
 */
final class HedgeAllowance {
    static final int BURST = 1024;
    private static final int READS_A_HEDGE = 10;

    private int reads = BURST * READS_A_HEDGE;

    void countRead() {
        reads = Math.min(BURST * READS_A_HEDGE, reads + 1);
    }

    boolean take() {
        if (reads < READS_A_HEDGE) {
            return false;
        }
        reads -= READS_A_HEDGE;
        return true;
    }
}
