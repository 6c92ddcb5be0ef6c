package dev.decant.sim.machine;

/** One machine's two clocks. Both drift; only the wall clock steps, and only the monotonic one sleeps. */
public final class Clocks {
    /** The first of January 2027. */
    private static final long EPOCH_MICROS = 1_798_761_600_000_000L;

    private final EventQueue timeline;
    private double rate = 1;
    private long rateSince;
    private long tickedBefore;
    private long nanosOffset;
    private boolean hasErred;
    private long wallOffsetMicros = EPOCH_MICROS;

    Clocks(EventQueue timeline, long origin) {
        this.timeline = timeline;
        nanosOffset = origin;
    }

    long nanos() {
        return ticked() + nanosOffset;
    }

    long wallMicros() {
        return ticked() / 1000 + wallOffsetMicros;
    }

    /** How much true time passes, at least, while these clocks tick so far. */
    long trueNanos(long nanos) {
        return rate == 1 ? nanos : (long) (nanos / rate) + 1;
    }

    /** From now on the clocks tick this many times as fast as true time. */
    public void drift(double newRate) {
        tickedBefore = ticked();
        rateSince = timeline.now();
        rate = newRate;
        hasErred = true;
    }

    public void stepWall(long nanos) {
        wallOffsetMicros += nanos / 1000;
        hasErred |= nanos != 0;
    }

    /** Whether the wall clock has ever been stepped, or made to drift. */
    public boolean hasErred() {
        return hasErred;
    }

    /** How far the wall clock is ahead of true time. */
    public long aheadMicros() {
        return wallMicros() - trueMicros(timeline);
    }

    /** What a right clock shows. */
    public static long trueMicros(EventQueue timeline) {
        return EPOCH_MICROS + timeline.now() / 1000;
    }

    void sleptFor(long nanos) {
        nanosOffset -= (long) (nanos * rate);
    }

    private long ticked() {
        return tickedBefore + (long) ((timeline.now() - rateSince) * rate);
    }
}
