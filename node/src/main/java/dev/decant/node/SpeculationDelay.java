package dev.decant.node;

/** How long reads wait before a spare replica is asked: long enough that few of them do. */
final class SpeculationDelay {
    /** The most that the schema lets them wait. */
    private static final long USUAL_MICROS = 10_000;

    private static final long MOST_MICROS = 1_000_000;
    private static final double TOO_MANY = 0.2;
    private static final double FEW = 0.05;
    /** So few cost nothing, whatever their share. */
    private static final int HARMLESS = 10;

    private static final double EASING = 0.8;

    private long micros = USUAL_MICROS;
    private long readsBefore;
    private long sparesBefore;

    /** Both count from the node's start. */
    void record(long readsSoFar, long sparesSoFar) {
        long reads = readsSoFar - readsBefore;
        long spares = sparesSoFar - sparesBefore;
        readsBefore = readsSoFar;
        sparesBefore = sparesSoFar;
        if (spares > Math.max(HARMLESS, TOO_MANY * reads)) {
            micros = Math.min(MOST_MICROS, 2 * micros);
        } else if (spares <= Math.max(HARMLESS / 2.0, FEW * reads)) {
            micros = Math.max(USUAL_MICROS, (long) (EASING * micros));
        }
    }

    boolean isDrawnOut() {
        return micros > USUAL_MICROS;
    }

    long micros() {
        return micros;
    }
}
