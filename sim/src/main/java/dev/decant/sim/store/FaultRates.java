package dev.decant.sim.store;

import dev.decant.sim.machine.SeededRandom;
import java.time.Duration;

/**
 * How often small things go wrong.
 *
 * @param ragged the share of calls whose steps are spread out in time, for others to come between
 * @param stall the longest gap between those steps
 * @param failures the share of calls that fail
 * @param lateness how long after it failed a write may still arrive
 * @param pauses the share of calls at which the caller pauses
 * @param longestPause the longest such pause
 * @param misses how often a replica misses a write that succeeds
 * @param lostRings how often a wakeup channel does not ring
 */
public record FaultRates(
        double ragged,
        Duration stall,
        double failures,
        Duration lateness,
        double pauses,
        Duration longestPause,
        double misses,

        double lostRings) {

    private static final Duration BRIEF = Duration.ofMillis(5);

    /** Nothing fails. */
    public static final FaultRates NONE = new FaultRates(0.1, BRIEF, 0, BRIEF, 0, BRIEF, 0, 0);

    /** No call fails, but replicas differ . */
    public static final FaultRates CHOPPY = new FaultRates(0.5, BRIEF, 0, BRIEF, 0, BRIEF, 0.3, 0);

    /** Each kind of trouble is often absent, since one that is always there hides the races of the others. */
    public static FaultRates draw(SeededRandom random) {
        return new FaultRates(
                random.oneOf(0.02, 0.1, 0.4),
                Duration.ofMillis(random.oneOf(5, 50, 600)),
                random.oneOf(0.0, 0.002, 0.01, 0.05),
                Duration.ofSeconds(random.oneOf(3, 30, 300)),
                random.oneOf(0.0, 0.0005, 0.003),
                Duration.ofSeconds(random.oneOf(2, 20, 90)),
                random.oneOf(0.0, 0.05, 0.4),
                random.oneOf(0.0, 0.2, 1.0));
    }
}
