package dev.decant.lab.faults.scenario;

import dev.decant.cluster.ClusterProcess;
import dev.decant.lab.faults.ProcessLogs;
import dev.decant.lab.faults.ScenarioRun;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Every machine is replaced in turn, the catalog's too. At each step of that, each kind of process that takes part is killed once. */
public final class NewMachines {
    private static final List<String> STEPS =
            List.of("successor-named", "replica-cloned", "replica-joined", "replaced-folder-deleted");

    private NewMachines() {}

    public static void run(ScenarioRun run) {
        List<SiteMachines> sites =
                run.sites().stream().map(it -> new SiteMachines(run, it)).toList();
        run.sample();
        CompletableFuture.allOf(IntStream.range(0, sites.size())
                        .mapToObj(it -> CompletableFuture.runAsync(
                                () -> replaceAll(run, sites.get(it), STEPS.get(it), STEPS.get(STEPS.size() - 1 - it)),
                                task -> new Thread(task).start()))
                        .toArray(CompletableFuture[]::new))
                .join();
        sites.forEach(SiteMachines::awaitWhole);
        SiteMachines.expectNoFailure(run, "while every machine was replaced");
    }

    private static void replaceAll(ScenarioRun run, SiteMachines site, String stepOfDrain, String stepOfArrival) {
        List<ClusterProcess> first = site.nodes();
        for (ClusterProcess old : first) {
            ClusterProcess added = site.startBeside(old);
            List<ClusterProcess> movers = run.cluster().processes(ClusterProcess.Role.MOVER, old.site());
            List<ClusterProcess> victims =
                    List.of(List.of(added), List.of(old), movers).get(first.indexOf(old));
            List<ClusterProcess> parties =
                    Stream.concat(Stream.of(added, old), movers.stream()).toList();

            killAt(run, stepOfArrival, parties, victims, () -> site.add(added));
            site.await(added, "settled");
            killAt(run, stepOfDrain, parties, victims, () -> site.drain(old));
            site.removeOnceDrained(old);
        }
    }

    private static void killAt(
            ScenarioRun run, String step, List<ClusterProcess> parties, List<ClusterProcess> victims, Runnable order) {
        ProcessLogs logs = new ProcessLogs(run.cluster(), parties);
        order.run();
        run.await(step, () -> !logs.events(step).isEmpty());
        victims.forEach(run.faultCluster()::kill);
        run.faultCluster().revive(victims);
    }
}
