package dev.decant.budget;

/** What servers' {@link Steering} has lately advised a node, each by its share of the node's requests. */
final class Advice {
    /** Servers that no longer advise, such as those of an earlier release, leave the budget to the cores alone. */
    private static final int SAMPLES_REMEMBERED = 20;

    private double sumOfLogarithms;
    private int count;
    private int silentSamples;
    private volatile double part = 1;

    synchronized void add(int percent) {
        sumOfLogarithms += Math.log(Math.max(SteeredPart.LEAST, Math.min(SteeredPart.MOST, percent / 100.0)));
        count++;
    }

    synchronized void endSample() {
        silentSamples = count == 0 ? Math.min(SAMPLES_REMEMBERED, silentSamples + 1) : 0;
        if (count > 0) {
            part = Math.exp(sumOfLogarithms / count);
        } else if (silentSamples == SAMPLES_REMEMBERED) {
            part = 1;
        }
        sumOfLogarithms = 0;
        count = 0;
    }

    double part() {
        return part;
    }
}
