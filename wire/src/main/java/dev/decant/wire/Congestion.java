package dev.decant.wire;

import java.util.concurrent.TimeUnit;

/**
 * Tells whether a connection has lately spent most of its time in the middle of frames. One with room to spare rests between them,
 * however long it lags.
 */
final class Congestion {
    private static final long LEAST_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A connection that falls silent within a frame counts as congested for less than this. */
    private static final long MOST_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** The time within frames, less that between them. */
    private long surplusNanos;

    private long heardAt;
    private boolean isWithinFrame;

    Congestion(long now) {
        this.heardAt = now;
    }

    void heard(long now, boolean endsWithinFrame) {
        long passed = now - heardAt;
        surplusNanos = Math.max(0, Math.min(MOST_NANOS, surplusNanos + (isWithinFrame ? passed : -passed)));
        heardAt = now;
        isWithinFrame = endsWithinFrame;
    }

    boolean holdsAt(long now) {
        return surplusNanos - (now - heardAt) > LEAST_NANOS;
    }
}
