package dev.decant.operations.plan;

import java.time.Duration;
import java.util.Optional;

/** How long moves should take, before any has been timed. The rates are those of a dozen busy nodes, rounded down. */
public final class DurationEstimate {
    public static final double BYTES_PER_SECOND = 50e6;
    public static final double MOVES_PER_SECOND = 20;
    private static final double LEAST_SECONDS = 2;

    private DurationEstimate() {}

    /** The rate, as operators set it, that moves so many bytes in the time, with a fifth of it to spare. */
    public static long rateToMove(long bytes, Duration time) {
        return Math.max(1, (long) (1.25 * bytes / time.toSeconds()));
    }

    /** Moves and bytes in one measure, by the time that each takes. */
    public static double work(int moves, long bytes) {
        return moves / MOVES_PER_SECOND + bytes / BYTES_PER_SECOND;
    }

    public static double seconds(int moves, long bytes, Optional<Long> cap) {
        double rate = Math.min(BYTES_PER_SECOND, cap.map(Long::doubleValue).orElse(BYTES_PER_SECOND));
        return moves == 0 ? 0 : LEAST_SECONDS + moves / MOVES_PER_SECOND + bytes / rate;
    }
}
