package dev.decant.lab.faults.scenario;

import dev.decant.cluster.ClusterProcess;
import dev.decant.lab.faults.Logs;
import dev.decant.lab.faults.ScenarioLength;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.load.Client;
import dev.decant.lab.load.Mix;
import dev.decant.lab.load.Stats;
import dev.decant.lab.load.Traffic;
import java.util.List;

/** One storage node, which also holds the catalog, is paused and later killed. Clients should barely notice. */
public final class SilentNode {

    private static final int TOLERATED = 3;

    private SilentNode() {}

    public static void run(ScenarioRun trial) {
        List<ClusterProcess> nodes = trial.stage().nodes(trial.lastSite(), "hot");
        trial.pass(0, 40);
        trial.sample();
        Logs logs = new Logs(trial.cluster());
        if (trial.form() == ScenarioLength.LONG) {
            measure(trial, nodes.get(2));
        }

        trial.cluster().pause(nodes.get(0).name());
        trial.pass(6, 30);
        trial.expectServed("with a node paused", trial.sample(), 1);
        trial.cluster().resume(nodes.get(0).name());
        trial.pass(3, 20);
        trial.expectServed("as the node woke", trial.sample(), 1);

        trial.stage().kill(nodes.get(1));
        trial.pass(6, 30);
        trial.expectServed("with a node dead", trial.sample(), 1);
        trial.demand(logs.events("lease-lapsed").isEmpty(), "losing one catalog node cost a lease");
        trial.endFaults();
        trial.expectServed("as the node came back", trial.sample(), 1);
    }

    /**
     * Latency is measured while the operators rest. Their moves fill the machine, and three times that "normal" would
     * hide any stall. The site gets more clients, so that two seconds hold enough requests for a p99.
     */
    private static void measure(ScenarioRun trial, ClusterProcess node) {
        trial.rest();
        Client client = trial.load().clients().get(trial.sites().indexOf(node.site()));
        try (Traffic probe = trial.load().start(List.of(client), Mix.PLAIN, 2 * trial.rate())) {
            trial.pass(0, 15);
            probe.sample();
            trial.pass(0, 30);
            Stats normal = probe.sample();
            trial.note("normally: " + normal);

            trial.cluster().pause(node.name());
            expectBarelyNoticed(trial, probe, "paused", normal);
            trial.cluster().resume(node.name());
            trial.pass(0, 30);
            trial.note("30 s after it woke: " + probe.sample());
            trial.stage().kill(node);
            expectBarelyNoticed(trial, probe, "dead", normal);
        }
        trial.endFaults();
        trial.resume();
        trial.pass(0, 20);
    }

    private static void expectBarelyNoticed(ScenarioRun trial, Traffic probe, String how, Stats normal) {
        // Requests are counted as they end, so one that hangs from the first seconds shows in the rest.
        trial.pass(0, 2);
        Stats first = probe.sample();
        trial.pass(0, 28);
        Stats all = first.plus(probe.sample());
        trial.note("the first 2 s with a node " + how + ": " + first);
        trial.expectServed("30 s with a node " + how, all, 1);
        for (Stats stats : List.of(first, all)) {
            trial.demand(
                    stats.reads().millisAt(99) <= TOLERATED * normal.reads().millisAt(99)
                            && stats.writes().millisAt(99)
                                    <= TOLERATED * normal.writes().millisAt(99),
                    "with a node %s, p99 was over %d times normal: %s against %s"
                            .formatted(how, TOLERATED, stats, normal));
        }
    }
}
