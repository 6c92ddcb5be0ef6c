package dev.decant.lab.faults.scenario;

import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.load.Stats;

/** Three times the load that the cluster can take, and then the usual load again. */
public final class Overload {

    private static final int STEP_SECONDS = 3;

    private Overload() {}

    public static void run(ScenarioRun run) {
        run.pass(0, 30);
        double capacity = findCapacity(run);
        int seconds = run.form().of(5, 45);
        run.traffic().rate(3 * capacity);
        run.sample();
        run.pass(seconds, seconds);
        Stats crush = run.sampleApart().usual();
        run.traffic().rate(run.rate());
        double served = served(crush) / seconds;
        run.note("offered %.0f a second, three times capacity, and served %.0f: %s"
                .formatted(3 * capacity, served, crush));
        run.demand(served < 2.5 * capacity, "the cluster was not overloaded");
        run.demand(served > 0.3 * capacity, "under overload the cluster served less than a third of what it can");

        run.demand(
                crush.failures().containsKey("429 overloaded"),
                "the excess was left waiting, and never refused with a 429");

        long eased = System.nanoTime();
        run.await("the cluster to recover", () -> {
            run.pass(2, 2);
            Stats now = run.sample();
            return now.requests() > 0 && now.failed() == 0 && now.millisAt(50) < 1000;
        });
        double recovery = (System.nanoTime() - eased) / 1e9;
        run.note("recovered within %.0f s".formatted(recovery));
        run.demand(recovery < 60, "recovery took over a minute");
        run.pass(2, 20);
        run.expectServed("after recovery", run.sample(), 0.999);
    }

    /** Raises the rate until the cluster falls behind, and returns the most that it served in a second. */
    private static double findCapacity(ScenarioRun run) {
        double best = 0;
        double rate = run.rate();
        do {
            rate *= run.form().of(2.0, 1.3);
            run.traffic().rate(rate);
            run.sample();
            run.pass(STEP_SECONDS, 2 * STEP_SECONDS);
            best = Math.max(best, served(run.sampleApart().usual()) / run.form().of(STEP_SECONDS, 2 * STEP_SECONDS));
        } while (best > 0.7 * rate);
        return Math.max(best, run.rate());
    }

    private static double served(Stats stats) {
        return stats.requests() - stats.failed();
    }
}
