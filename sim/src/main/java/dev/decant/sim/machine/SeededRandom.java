package dev.decant.sim.machine;

import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** A run's only source of chance. It is spelled out (SplitMix64), so that a seed means the same in every JVM. */
public final class SeededRandom implements RandomGenerator {
    private long state;

    public SeededRandom(long seed) {
        state = seed;
        state = nextLong(); // or neighbouring seeds could share most of one sequence
    }

    @Override
    public long nextLong() {
        long mixed = state += 0x9e3779b97f4a7c15L;
        mixed = (mixed ^ mixed >>> 30) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ mixed >>> 27) * 0x94d049bb133111ebL;
        return mixed ^ mixed >>> 31;
    }

    @Override
    public long nextLong(long bound) {
        return (nextLong() >>> 1) % bound;
    }

    @Override
    public int nextInt(int bound) {
        return (int) nextLong(bound);
    }

    @Override
    public double nextDouble() {
        return (nextLong() >>> 11) * 0x1p-53;
    }

    public boolean chance(double probability) {
        return probability > 0 && nextDouble() < probability;
    }

    public <T> T pick(List<T> choices) {
        return choices.get(nextInt(choices.size()));
    }

    @SafeVarargs
    public final <T> T oneOf(T... choices) {
        return choices[nextInt(choices.length)];
    }

    /** Nanoseconds, with every order of magnitude as likely as any other: races hide at all time scales. */
    public long between(Duration least, Duration most) {
        double ratio = (double) most.toNanos() / least.toNanos();
        return (long) (least.toNanos() * StrictMath.pow(ratio, nextDouble()));
    }
}
