package dev.decant.store.quorum;

import java.time.Duration;

/** How promptly one node has answered this process lately. {@link ReplicaChoice} goes by it, and no promise does. */
final class NodePace {
    private static final long PASS_OVER_NANOS = Duration.ofMillis(500).toNanos();

    /** A process that has just started compiles its code, and fills its caches, for about this long. */
    private static final long SETTLING_NANOS = Duration.ofSeconds(30).toNanos();

    /** Without this, a process that makes no small reads would never try a node again. */
    private static final long FORGET_NANOS = Duration.ofSeconds(10).toNanos();

    private static final int AVERAGE_OF = 16;

    /** An answer counts as at most so many times the average, so that it takes several late ones to make a node slow. */
    private static final int MOST_TIMES_USUAL = 8;

    private static final int PASSES_A_PROBE = 8;

    /** The average time of a small read, or 0 before the first. */
    private long usualNanos;

    private int openReads;

    /** Since when it has owed the answer to a small read, and given none. */
    private long owingSince;

    private long askedAt;
    private long passedOverUntil;
    private long settlingUntil;
    private long heardCount;
    private boolean isMissing;
    private boolean isBusy;
    private int passes;

    NodePace(long now) {
        askedAt = now;
        passedOverUntil = now;
        settlingUntil = now;
    }

    long usualNanos() {
        return usualNanos;
    }

    /** It grows with every answer of any kind. */
    long heardCount() {
        return heardCount;
    }

    void readSent(long now) {
        owingSince = openReads++ == 0 ? now : owingSince;
        askedAt = now;
    }

    void readEnded(long sentAt, long now, boolean isAnswered) {
        openReads--;
        if (isAnswered) {
            owingSince = now;
            long took = now - sentAt;
            usualNanos = usualNanos == 0
                    ? took
                    : usualNanos + (Math.min(took, MOST_TIMES_USUAL * usualNanos) - usualNanos) / AVERAGE_OF;
        }
    }

    void heard(boolean saysBusy) {
        heardCount++;
        isMissing = false;
        isBusy = saysBusy;
    }

    /** It is asked last for a moment, and then until it has answered something. */
    void passOver(long now) {
        isMissing = true;
        askedAt = now;
        passedOverUntil = now + PASS_OVER_NANOS;
    }

    /** It may be a new process that answers next. */
    void wasAway(long now) {
        settlingUntil = now + SETTLING_NANOS;
    }

    void forgetIfOld(long now) {
        if (openReads == 0 && now - askedAt > FORGET_NANOS) {
            usualNanos = 0;
            isMissing = false;
            isBusy = false;
        }
    }

    /** For how long it has had no use, or 0 if it has. Of two such nodes, the one that failed later is the worse. */
    long shunnedFor(long now) {
        return isMissing || passedOverUntil - now > 0 ? Math.max(1, passedOverUntil - now) : 0;
    }

    long owingFor(long now) {
        return openReads == 0 ? 0 : now - owingSince;
    }

    /** Whether it is likely to stop for some milliseconds at any moment, however fast its last answers were. */
    boolean isUnsteady(long now) {
        return isBusy || settlingUntil - now > 0;
    }

    /** Counts a read that has no need of this node, and says whether to ask it all the same, to learn how it does now. */
    boolean isDueForProbe(long now) {
        return now - askedAt >= PASS_OVER_NANOS
                || (openReads == 0 && shunnedFor(now) == 0 && ++passes % PASSES_A_PROBE == 0);
    }
}
