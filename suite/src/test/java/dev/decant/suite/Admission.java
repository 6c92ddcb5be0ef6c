package dev.decant.suite;

import java.util.List;

/**
 * Decides whether one more job may start. A starved cluster fails its tests, so it leaves slack.
 *
 * @param whole all that the run may use
 * @param free what nobody uses just now
 */
record Admission(Resources whole, Resources free) {
    /** With fewer cores, one cluster that starts leaves another no time. */
    private static final int CORES_TO_SHARE = 8;

    private static final double MOST_CLAIMED = 0.8;
    private static final double KEPT_FREE = 0.1;

    /** A running job: what it is expected to need, and what it uses just now. Its cores are those of late. */
    record Claim(Resources expected, Resources used) {}

    boolean admits(Resources needs, List<Claim> running) {
        if (running.isEmpty()) {
            return true;
        }
        Resources claimed = needs;
        Resources yetToCome = needs;
        for (Claim claim : running) {
            claimed = claimed.plus(claim.expected().max(claim.used()));
            yetToCome = yetToCome.plus(claim.expected().less(claim.used()));
        }
        // A want of cores only slows things, so other work on the machine cannot hold the run below half of them.
        double cores = claimed.cores() <= whole.cores() / 2 ? 0 : needs.cores() + KEPT_FREE * whole.cores();
        return whole.cores() >= CORES_TO_SHARE
                && claimed.fitsIn(whole.times(MOST_CLAIMED))
                && yetToCome.plus(whole.times(KEPT_FREE)).withCores(cores).fitsIn(free);
    }
}
