package dev.decant.lab.faults.scenario;

import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.lab.faults.DataFolderFaults;
import dev.decant.lab.faults.ProcessLogs;
import dev.decant.lab.faults.ScenarioLength;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.faults.ScenarioTable;
import dev.decant.lab.load.Move;
import dev.decant.lab.load.RetryingCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Processes that end, politely or not. */
public final class CrashScenarios {

    private CrashScenarios() {}

    /** As moves are at each step: kill -9 of a server, both movers and a storage node of some site. */
    public static void atEachStep(ScenarioRun run) {
        int turn = 0;
        for (String step : PausedProcesses.STEPS) {
            String site = run.sites().get(turn++ % run.sites().size());
            List<ClusterProcess> victims = new ArrayList<>(run.cluster().processes(Role.MOVER, site));
            victims.add(run.cluster().processes(Role.SERVER, site).get(turn / 2 % 2));
            // A storage node is slow to start, so the short form kills one only once.
            if (run.form() == ScenarioLength.LONG || step.equals("mirroring")) {
                victims.add(run.faultCluster().nodes(site, "hot").get(turn % 3));
            }
            // Only a held move stays at this step, and the operators hold one only by chance.
            ScenarioTable subject = run.subject(0);
            Optional<Move> held =
                    step.equals("consistent") ? Optional.of(subject.start("cold", true)) : Optional.empty();
            boolean seen = held.map(move -> RetryingCalls.await(
                            Duration.ofSeconds(60),
                            () -> subject.status(move).state().equals(step)))
                    .orElseGet(() -> run.catchMoveIn(step));
            run.demand(seen, "no move was seen at " + step);
            victims.parallelStream().forEach(run.faultCluster()::kill);
            run.faultCluster().revive(victims);
            run.note("killed %s at %s; %s"
                    .formatted(victims.stream().map(ClusterProcess::name).toList(), step, run.sample()));
            int before = run.operators().promoted();
            run.await(
                    "moves to go on",
                    () -> run.form() == ScenarioLength.SHORT || run.operators().promoted() > before + 4);
            held.ifPresent(move -> {
                subject.tell(move, "promote");
                subject.await(move, "purged");
            });
        }
    }

    /**
     * A site is cut off for longer than the network keeps bytes, and a node on each side dies with its disk.
     * Clients then nearly stop, so that new writes do not hide the missing ones.
     */
    public static void lostLogs(ScenarioRun run) {
        if (run.form() == ScenarioLength.LONG) {
            // First for a repair that is asked for: the moment it is done, nothing may be missing.
            loseLogs(run);
            run.operators().rest(true);
            run.endFaults();
            run.load().repair();
            run.load().audit();
            run.operators().rest(false);
            run.traffic().rate(run.rate());
        }
        loseLogs(run);
    }

    private static void loseLogs(ScenarioRun run) {
        run.cluster().cut(run.lastSite());
        run.pass(33, 60);
        run.traffic().rate(2);
        long lost = 0;
        List<ClusterProcess> nodes = Stream.of(run.sites().get(0), run.lastSite())
                .map(site -> run.faultCluster().nodes(site, "hot").get(1))
                .toList();
        for (ClusterProcess node : nodes) {
            run.faultCluster().kill(node);
            lost += new DataFolderFaults(node).loseLogAndRows();
        }
        run.note("%,d bytes of logs and rows are lost".formatted(lost));
        run.expect(lost > 0, "the nodes had nothing to lose");
    }

    /** Every process of a site dies at once, and all are started together. The kernel's cache survives this. */
    public static void wholeSite(ScenarioRun run) {
        for (int round = run.form().of(1, 3); round > 0; round--) {
            String site = run.sites().get(round);
            List<ClusterProcess> victims = run.cluster().processes().stream()
                    .filter(member -> member.site().equals(site))
                    .toList();
            run.catchMoveIn("mirroring");
            run.sample();
            victims.parallelStream().forEach(run.faultCluster()::kill);
            run.pass(2, 15);
            run.faultCluster().revive(victims);
            ScenarioRun.Sample meanwhile = run.sampleApart();
            run.expect(meanwhile.usual().in(site).failed() > 0, "the dead site's clients noticed nothing");
            run.expectServed(
                    "in another site while " + site + " was down",
                    meanwhile.all().in(run.sites().get(0)),
                    0.999);
            run.pass(2, 20);
        }
    }

    /** Each server in turn gets SIGTERM and is started again. No request may fail, and no handshake wait for a lease. */
    public static void rollingRestart(ScenarioRun run) {
        ProcessLogs logs = new ProcessLogs(run.cluster());
        for (ClusterProcess server : run.cluster().processes(Role.SERVER)) {
            run.cluster().terminate(server.name());
            run.faultCluster().revive(List.of(server));
            run.pass(1, 5);
        }
        run.expectServed("through the restarts", run.sample(), 1);
        List<String> waits = logs.events("handshake-outwaited");
        run.demand(
                waits.isEmpty(),
                "a handshake waited for a lease: " + waits.stream().findFirst().orElse(""));
    }
}
