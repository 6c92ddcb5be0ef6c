package dev.decant.store.host;

import dev.decant.store.port.StoreLimits;

/**
 * Notices that the wall clock has leapt forward between two looks. So it does when a machine is resumed from a snapshot, unless its
 * clock stays behind, which callers notice. A long pause and a clock that is set look the same.
 */
final class ClockWatch {
    private final long mostMicros;
    private final Runnable onLeap;
    private long lastMicros;

    /** The node must look with each round of its roll call. */
    ClockWatch(StoreLimits limits, long wallMicros, Runnable onLeap) {
        this.mostMicros = limits.rollCallEvery().plus(limits.probeEvery()).toNanos() / 1000;
        this.onLeap = onLeap;
        this.lastMicros = wallMicros;
    }

    /** Says whether the clock has leapt. */
    boolean look(long wallMicros) {
        boolean hasLeapt = wallMicros - lastMicros > mostMicros;
        lastMicros = wallMicros;
        if (hasLeapt) {
            onLeap.run();
        }
        return hasLeapt;
    }
}
