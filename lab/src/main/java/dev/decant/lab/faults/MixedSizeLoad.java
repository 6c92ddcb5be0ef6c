package dev.decant.lab.faults;

import dev.decant.lab.history.Table;
import dev.decant.lab.load.Load;
import dev.decant.lab.load.MixedSizes;
import dev.decant.lab.load.Operators;
import dev.decant.lab.load.RequestMix;
import dev.decant.lab.load.Stats;
import dev.decant.lab.load.Traffic;
import java.time.Duration;
import java.util.List;

/**
 * Clients and an operator of one more table, of {@link MixedSizes}, in every scenario. They have a record and random
 * numbers of their own, so they add to the scenario's load and take nothing from it.
 */
final class MixedSizeLoad implements AutoCloseable {
    private static final double REQUESTS_A_SECOND = 10;
    private static final Duration TICK = Duration.ofSeconds(1);

    private final ScenarioRun run;
    private final Load load;
    private final Traffic traffic;
    private final Operators operators;
    private Stats total = new Stats();

    MixedSizeLoad(ScenarioRun run, Scenario scenario) {
        this.run = run;
        Table table =
                new Table(MixedSizes.PREFIX + scenario, "hot", 1, run.form().of(400, 1_600));
        load = run.besides("mixed-sizes", List.of(table));
        load.createTables();
        load.preload();
        traffic = load.start(RequestMix.SEARCHING, REQUESTS_A_SECOND);
        operators = new Operators(
                load, 0, 1, scenario.placements(), TICK, run.runner().seed());
    }

    Operators operators() {
        return operators;
    }

    /** The requests that have ended since the last sample. */
    Stats sample() {
        Stats sample = traffic.sample();
        total = total.plus(sample);
        return sample;
    }

    /** Once the faults have ended: the move finishes, every site has every write, and a repair gets through. */
    void finish() {
        operators.close();
        traffic.close();
        if (!load.finishMoves(run.limit(FinalChecks.MOVES_FINISH))) {
            throw new IllegalStateException("the move of the table of mixed sizes did not finish in time");
        }
        load.settle(run.limit(ScenarioRun.REPLICATION_SETTLES));
        load.repair();
        load.audit();
    }

    @Override
    public void close() {
        operators.close();
        traffic.close();
        run.note("mixed sizes: %d moves; %s; %s"
                .formatted(operators.promoted(), run.expectKept(load), total.plus(traffic.sample())));
        load.close();
    }
}
