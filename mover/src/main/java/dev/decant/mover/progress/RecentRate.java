package dev.decant.mover.progress;

/** Work in a second, over about the latest quarter of the time that has been measured, and at least ten seconds of it. */
public final class RecentRate {
    private static final double LEAST_MEMORY_SECONDS = 10;
    private static final double ENOUGH_SECONDS = 1;

    private double work;
    private double seconds;
    private double age;

    public void add(double moreWork, double moreSeconds) {
        age += moreSeconds;
        double kept = StrictMath.exp(-moreSeconds / Math.max(LEAST_MEMORY_SECONDS, age / 4));
        work = work * kept + moreWork;
        seconds = seconds * kept + moreSeconds;
    }

    /** The guess stands in until there is enough to go by. */
    public double or(double guess) {
        return age >= ENOUGH_SECONDS && work > 0 ? work / seconds : guess;
    }
}
