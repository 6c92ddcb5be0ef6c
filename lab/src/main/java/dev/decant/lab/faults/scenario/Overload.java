package dev.decant.lab.faults.scenario;

import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.load.Stats;

/** Three times the load that the cluster can take, and then the usual load again. */
public final class Overload {

    private static final int STEP_SECONDS = 3;

    private Overload() {}

    public static void run(ScenarioRun trial) {
        trial.pass(0, 30);
        double capacity = findCapacity(trial);
        int seconds = trial.form().of(5, 45);
        trial.traffic().rate(3 * capacity);
        trial.sample();
        trial.pass(seconds, seconds);
        Stats crush = trial.sample();
        trial.traffic().rate(trial.rate());
        double served = served(crush) / seconds;
        trial.note("offered %.0f a second, three times capacity, and served %.0f: %s"
                .formatted(3 * capacity, served, crush));
        trial.demand(served < 2.5 * capacity, "the cluster was not overloaded");
        trial.demand(served > 0.3 * capacity, "under overload the cluster served less than a third of what it can");

        trial.demand(
                crush.failures().containsKey("429 overloaded"),
                "the excess was left waiting, and never refused with a 429");

        long eased = System.nanoTime();
        trial.await("the cluster to recover", () -> {
            trial.pass(2, 2);
            Stats now = trial.sample();
            return now.requests() > 0 && now.failed() == 0 && now.millisAt(50) < 1000;
        });
        double recovery = (System.nanoTime() - eased) / 1e9;
        trial.note("recovered within %.0f s".formatted(recovery));
        trial.demand(recovery < 60, "recovery took over a minute");
        trial.pass(2, 20);
        trial.expectServed("after recovery", trial.sample(), 0.999);
    }

    /** Raises the rate until the cluster falls behind, and returns the most that it served in a second. */
    private static double findCapacity(ScenarioRun trial) {
        double best = 0;
        double rate = trial.rate();
        do {
            rate *= trial.form().of(2.0, 1.3);
            trial.traffic().rate(rate);
            trial.sample();
            trial.pass(STEP_SECONDS, 2 * STEP_SECONDS);
            best = Math.max(best, served(trial.sample()) / trial.form().of(STEP_SECONDS, 2 * STEP_SECONDS));
        } while (best > 0.7 * rate);
        return Math.max(best, trial.rate());
    }

    private static double served(Stats stats) {
        return stats.requests() - stats.failed();
    }
}
