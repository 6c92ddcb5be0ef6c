package dev.decant.lab.bench;

import dev.decant.lab.load.Stats;
import dev.decant.lab.load.Traffic;
import java.time.Duration;

/**
 * Finds the rate at which queues begin to grow, by hunting around it: a little faster while the median request is
 * quick, slower when it is not. It never overloads the cluster for long, which would leave a backlog between sites.
 */
final class CapacitySearch {
    static final double FIRST_RATE = 300;

    private static final Duration STEP = Duration.ofMillis(250);
    private static final double QUEUEING_MILLIS = 10;

    private CapacitySearch() {}

    /** Requests answered a second in the last third of the time. The rest is for the JIT. */
    static double probe(Traffic traffic, Duration time) {
        long steps = time.dividedBy(STEP);
        double rate = FIRST_RATE;
        long answered = 0;
        long countingSince = System.nanoTime();
        for (long step = 0; step < steps; step++) {
            traffic.rate(rate);
            Testbed.sleep(STEP);
            Stats sample = traffic.sample();
            boolean keptUp = sample.requests() > 0 && sample.failed() == 0 && sample.millisAt(50) < QUEUEING_MILLIS;
            rate = Math.max(FIRST_RATE, rate * (keptUp ? (step < steps / 2 ? 1.15 : 1.05) : 0.9));
            answered += sample.requests() - sample.failed();
            if (step == steps * 2 / 3) {
                answered = 0;
                countingSince = System.nanoTime();
            }
        }
        return answered * 1e9 / (System.nanoTime() - countingSince);
    }
}
