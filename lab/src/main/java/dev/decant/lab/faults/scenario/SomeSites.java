package dev.decant.lab.faults.scenario;

import dev.decant.cluster.ClusterProcess;
import dev.decant.lab.faults.DirectStore;
import dev.decant.lab.faults.ScenarioLength;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.faults.ScenarioTable;
import dev.decant.lab.load.HttpAnswer;
import dev.decant.lab.load.Move;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Tables go to a placement in half of the sites, and come back. The operators use it too, once it is there. */
public final class SomeSites {
    public static final String PLACEMENT = "abroad";

    private static final List<String> STEPS =
            List.of("created", "mirroring", "copied", "consistent", "promoted", "dropped");

    private final ScenarioRun run;
    private final ScenarioTable subject;
    private final List<String> guests;
    private final List<String> hosts;
    private int turn;

    private SomeSites(ScenarioRun run) {
        this.run = run;
        subject = run.subject(0);
        guests = run.sites().subList(0, run.sites().size() / 2);
        hosts = run.sites().subList(guests.size(), run.sites().size());
    }

    public static void run(ScenarioRun run) {
        new SomeSites(run).play();
    }

    private void play() {
        run.cluster()
                .client(guests.get(0))
                .placements()
                .add(PLACEMENT, "hot", "hot", hosts)
                .execute();
        Move there = subject.await(subject.start(PLACEMENT, false), "purged");
        expectOnlyIn(hosts, there);
        expectOnlyIn(run.sites(), subject.await(subject.start("hot", false), "purged"));
        run.expectServed("there and back", run.sample(), 1);

        killAtEachStep(PLACEMENT);
        run.expectServed("through the kills on the way there", run.sample(), 0.99);
        cutOffGuest();
        killAtEachStep("hot");
        run.note("through the kills on the way back: " + run.sample());
    }

    private void expectOnlyIn(List<String> holding, Move move) {
        for (String site : run.sites()) {
            try (DirectStore store = new DirectStore(run.cluster(), site)) {
                Set<String> wanted = holding.contains(site) ? Set.of(move.to()) : Set.of();
                run.await(
                        site + " to hold just " + wanted + " of the table",
                        () -> store.unpurgedShards().stream()
                                .map(it -> it.shard().storage())
                                .filter(it -> it.equals(move.from()) || it.equals(move.to()))
                                .collect(Collectors.toSet())
                                .equals(wanted));
            }
        }
    }

    /** A guest's and a host's processes in turn. A move gets no further while either's mover is dead. */
    private void killAtEachStep(String placement) {
        Move move = subject.start(placement, true);
        for (String step : STEPS) {
            String site = (turn++ % 2 == 0 ? guests : hosts).get(0);
            List<ClusterProcess> victims = new ArrayList<>(run.cluster().processes(ClusterProcess.Role.MOVER, site));
            if (run.form() == ScenarioLength.LONG) {
                victims.add(run.cluster()
                        .processes(ClusterProcess.Role.SERVER, site)
                        .get(0));
            }
            // A storage node is slow to start, so the short form kills one only once.
            if (run.form() == ScenarioLength.LONG || step.equals("mirroring")) {
                victims.add(run.faultCluster().nodes(site, "hot").get(turn % 3));
            }
            String seen = subject.await(move, step).state();
            victims.parallelStream().forEach(run.faultCluster()::kill);
            run.faultCluster().revive(victims);
            run.note("killed %s at %s"
                    .formatted(victims.stream().map(ClusterProcess::name).toList(), seen));
            if (step.equals("consistent")) {
                subject.tell(move, "promote");
            }
        }
        turn++;
        subject.await(move, "purged");
    }

    private void cutOffGuest() {
        String path = "/v1/tables/" + run.load().tables().get(0).name() + "/docs/none";
        run.cluster().cut(guests.get(0));
        HttpAnswer away =
                run.load().clients().get(0).site().call("GET", path, "").join();
        HttpAnswer home = run.load()
                .clients()
                .get(guests.size())
                .site()
                .call("GET", path, "")
                .join();
        run.expect(
                away.status() == 503 && home.status() == 404,
                "in a cut, the guest said " + away + " and its host " + home);
        run.endFaults();
        run.await(
                "the guest to serve again",
                () -> run.load()
                                .clients()
                                .get(0)
                                .site()
                                .call("GET", path, "")
                                .join()
                                .status()
                        == 404);
        run.note("through the cut: " + run.sample());
    }
}
