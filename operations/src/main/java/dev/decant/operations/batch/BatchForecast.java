package dev.decant.operations.batch;

import dev.decant.mover.config.Limits;
import dev.decant.mover.pacing.BackgroundLimits;
import dev.decant.mover.progress.FillMeter;
import dev.decant.mover.progress.RecentRate;
import dev.decant.operations.plan.DurationEstimate;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How long a batch will take. Either its bytes or the number of its moves sets that, so both are timed, and the slower counts.
 * Its fraction rises by the share of the remaining time that each round's work has taken off.
 */
final class BatchForecast {
    /** The steps that follow the last fill, and the rounds in which a driver sees and reports them, less the age of a forecast when it is read. */
    private static final double LAST_STEPS_SECONDS = 1.5;

    /** A batch that copies this fast keeps its small moves waiting, so their pace so far says little. */
    private static final double BUSY_BYTES_PER_SECOND = 20e6;

    /** A move counts in part while it is under way. */
    record Work(double moves, double bytes) {}

    private final Limits limits;
    private RecentRate moves = new RecentRate();
    private RecentRate bytes = new RecentRate();
    private BackgroundLimits known = BackgroundLimits.NONE;
    private @Nullable Work last;
    private long advancedAt;
    private double fraction;

    BatchForecast(Limits limits, double fraction) {
        this.limits = limits;
        this.fraction = fraction;
    }

    /** @param isStopped whether an operator has paused it, or holds a site */
    MoveBatch.Outlook after(long now, Work done, Work left, BackgroundLimits set, boolean isStopped) {
        Work fresh = last == null
                ? new Work(0, 0)
                : new Work(Math.max(0, done.moves - last.moves), Math.max(0, done.bytes - last.bytes));
        if (last == null || isStopped || !set.equals(known)) {
            moves = new RecentRate();
            bytes = new RecentRate();
            known = set;
            advancedAt = now;
        } else if (fresh.moves > 0) {
            moves.add(fresh.moves, (now - advancedAt) / 1e9);
            bytes.add(fresh.bytes, (now - advancedAt) / 1e9);
            advancedAt = now;
        }
        last = done;
        double cap = set.maxBytesPerSecond().map(Long::doubleValue).orElse(Double.MAX_VALUE);
        double seconds = secondsFor(left, cap);
        fraction = 1
                - (1 - fraction)
                        * seconds
                        / secondsFor(new Work(left.moves + fresh.moves, left.bytes + fresh.bytes), cap);
        boolean goesOn = !isStopped && (now - advancedAt) / 1e9 < FillMeter.patienceSeconds(limits, cap);
        return new MoveBatch.Outlook(
                Optional.of(fraction),
                Optional.of(Duration.ofMillis((long) (1000 * seconds))).filter(any -> goesOn));
    }

    private double secondsFor(Work work, double cap) {
        double usualBytes = Math.min(cap, DurationEstimate.BYTES_PER_SECOND);
        double byteRate = Math.min(cap, bytes.or(usualBytes));
        double moveRate = moves.or(DurationEstimate.MOVES_PER_SECOND);
        boolean isCopying = 2 * byteRate > Math.min(cap, BUSY_BYTES_PER_SECOND);
        return LAST_STEPS_SECONDS
                + Math.max(
                        work.bytes / byteRate,
                        work.moves / (isCopying ? Math.max(moveRate, DurationEstimate.MOVES_PER_SECOND) : moveRate));
    }
}
