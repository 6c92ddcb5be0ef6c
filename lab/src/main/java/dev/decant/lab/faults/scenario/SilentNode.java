package dev.decant.lab.faults.scenario;

import dev.decant.cluster.ClusterProcess;
import dev.decant.lab.faults.ProcessLogs;
import dev.decant.lab.faults.ScenarioLength;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.load.Client;
import dev.decant.lab.load.RequestMix;
import dev.decant.lab.load.Stats;
import dev.decant.lab.load.Traffic;
import java.util.List;

/** One storage node, which also holds the catalog, is paused and later killed. Clients should barely notice. */
public final class SilentNode {

    private static final int TOLERATED = 3;

    private SilentNode() {}

    public static void run(ScenarioRun run) {
        List<ClusterProcess> nodes = run.faultCluster().nodes(run.lastSite(), "hot");
        run.pass(0, 40);
        run.sample();
        ProcessLogs logs = new ProcessLogs(run.cluster());
        if (run.form() == ScenarioLength.LONG) {
            measure(run, nodes.get(2));
        }

        run.cluster().pause(nodes.get(0).name());
        run.pass(6, 30);
        run.expectServed("with a node paused", run.sample(), 1);
        run.cluster().resume(nodes.get(0).name());
        run.pass(3, 20);
        run.expectServed("as the node woke", run.sample(), 1);

        run.faultCluster().kill(nodes.get(1));
        run.pass(6, 30);
        run.expectServed("with a node dead", run.sample(), 1);
        run.demand(logs.events("lease-lapsed").isEmpty(), "losing one catalog node cost a lease");
        run.endFaults();
        run.expectServed("as the node came back", run.sample(), 1);
    }

    /**
     * Latency is measured while the operators rest. Their moves fill the machine, and three times that "normal" would
     * hide any stall. The site gets more clients, so that two seconds hold enough requests for a p99.
     */
    private static void measure(ScenarioRun run, ClusterProcess node) {
        run.rest();
        Client client = run.load().clients().get(run.sites().indexOf(node.site()));
        try (Traffic probe = run.load().start(List.of(client), RequestMix.PLAIN, 2 * run.rate())) {
            run.pass(0, 15);
            probe.sample();
            run.pass(0, 30);
            Stats normal = probe.sample();
            run.note("normally: " + normal);

            run.cluster().pause(node.name());
            expectBarelyNoticed(run, probe, "paused", normal);
            run.cluster().resume(node.name());
            run.pass(0, 30);
            run.note("30 s after it woke: " + probe.sample());
            run.faultCluster().kill(node);
            expectBarelyNoticed(run, probe, "dead", normal);
        }
        run.endFaults();
        run.resume();
        run.pass(0, 20);
    }

    private static void expectBarelyNoticed(ScenarioRun run, Traffic probe, String how, Stats normal) {
        // Requests are counted as they end, so one that hangs from the first seconds shows in the rest.
        run.pass(0, 2);
        Stats first = probe.sample();
        run.pass(0, 28);
        Stats all = first.plus(probe.sample());
        run.note("the first 2 s with a node " + how + ": " + first);
        run.expectServed("30 s with a node " + how, all, 1);
        for (Stats stats : List.of(first, all)) {
            run.demand(
                    stats.reads().millisAt(99) <= TOLERATED * normal.reads().millisAt(99)
                            && stats.writes().millisAt(99)
                                    <= TOLERATED * normal.writes().millisAt(99),
                    "with a node %s, p99 was over %d times normal: %s against %s"
                            .formatted(how, TOLERATED, stats, normal));
        }
    }
}
