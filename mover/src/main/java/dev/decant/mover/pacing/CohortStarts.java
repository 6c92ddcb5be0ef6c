package dev.decant.mover.pacing;

import dev.decant.protocol.port.ProtocolLoop;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Lets a few moves begin at once, and any more at a rate. Those begin in cohorts, which then share all their calls and syncs.
 * One by one, a few moves in each second made twice the calls. Journal 4640.
 */
public final class CohortStarts {
    private static final int AT_ONCE = 8;
    private static final int LARGEST_COHORT = 32;
    private static final long BETWEEN_COHORTS_NANOS = Duration.ofSeconds(5).toNanos();

    /** The rate changes while a cohort gathers. */
    private static final long BETWEEN_LOOKS_NANOS = Duration.ofSeconds(1).toNanos();

    private final ProtocolLoop loop;
    private final Supplier<Duration> interval;
    private final Runnable askAgain;
    private double allowed = AT_ONCE;
    private long reckonedAt;
    private boolean isGathering;
    private boolean isTimed;

    /**
     * @param interval between two starts, on average
     * @param askAgain is run after a refusal, no later than when the next cohort may begin
     */
    public CohortStarts(ProtocolLoop loop, Supplier<Duration> interval, Runnable askAgain) {
        this.loop = loop;
        this.interval = interval;
        this.askAgain = askAgain;
        this.reckonedAt = loop.nanos();
    }

    /** @param isUrgent then it waits for the rate, but for no cohort */
    public boolean tryStart(boolean isUrgent) {
        long nanos = Math.max(1, interval.get().toNanos());
        long cohort = Math.max(1, Math.min(LARGEST_COHORT, BETWEEN_COHORTS_NANOS / nanos));
        double most = (double) Math.max(AT_ONCE, cohort + 1);
        allowed = nanos == 1 ? most : Math.min(most, allowed + (double) (loop.nanos() - reckonedAt) / nanos);
        reckonedAt = loop.nanos();
        isGathering = allowed < (double) (isGathering ? cohort : 1);
        if (!isGathering || (isUrgent && allowed >= 1)) {
            allowed--;
            return true;
        }
        if (!isTimed) {
            isTimed = true;
            long wait = Math.min(BETWEEN_LOOKS_NANOS, 1 + (long) (((double) cohort - allowed) * nanos));
            loop.after(Duration.ofNanos(wait), () -> {
                isTimed = false;
                askAgain.run();
            });
        }
        return false;
    }
}
