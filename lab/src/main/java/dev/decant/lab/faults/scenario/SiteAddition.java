package dev.decant.lab.faults.scenario;

import dev.decant.client.Batch;
import dev.decant.client.DecantClient;
import dev.decant.client.Sites;
import dev.decant.cluster.ClusterProcess;
import dev.decant.lab.faults.DirectStore;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.faults.ScenarioTable;
import dev.decant.lab.history.HistoryEntry;
import dev.decant.lab.history.Table;
import dev.decant.lab.load.Client;
import dev.decant.lab.load.Load;
import dev.decant.lab.load.Move;
import dev.decant.lab.load.RequestMix;
import dev.decant.lab.load.Traffic;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.sites.SiteFact;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A site joins during a batch, and its processes are killed on the way. Its clients then share one record with the others'. */
public final class SiteAddition {
    private static final String SITE = "sa-east";

    private final ScenarioRun run;
    private final DecantClient operator;

    private SiteAddition(ScenarioRun run) {
        this.run = run;
        operator = run.cluster().client(run.sites().get(0));
    }

    public static void run(ScenarioRun run) {
        SiteAddition addition = new SiteAddition(run);
        addition.operator.addSite(SITE, List.of()).execute();
        run.expect(addition.state().equals("joining"), "a site that was added before it ran is not listed as joining");
        run.cluster().startSite(SITE);
        List<Table> tables = IntStream.range(0, run.form().of(8, 60))
                .mapToObj(it -> new Table("batched-" + it, "hot", 2, 100))
                .toList();
        try (Load load = run.besides("batched", tables)) {
            addition.play(load);
            run.note("with the new site: " + run.expectKept(load));
        }
    }

    private void play(Load load) {
        List<Client> old = load.clients().subList(0, load.clients().size() - 1);
        load.createTables(old);
        load.preloadPart(old, any -> true);
        Batch batch;
        try (Traffic traffic = load.start(old, RequestMix.SEARCHING, run.rate() / 4)) {
            // Every other move is held, so that the batch lasts however long the join takes.
            batch = operator.batches()
                    .apply(IntStream.range(0, load.tables().size())
                            .mapToObj(it -> "batched-%d placement=cold retain=0s hold=%s%n".formatted(it, it % 2 == 0))
                            .collect(Collectors.joining()))
                    .execute();
            long ordered = load.recorder().now();
            join();
            load.recorder()
                    .add(new HistoryEntry.Settled(ordered, load.recorder().now()));
            load.audit();
            run.expectServed("in the batch's tables during the join", traffic.sample(), 1);
        }
        try (Traffic traffic = load.start(RequestMix.SEARCHING, run.rate() / 2)) {
            run.expect(load.finishMoves(run.limit(Duration.ofMinutes(2))), "the batch's moves did not finish");
            run.await(
                    "the batch to be done",
                    () -> operator.batches().get(batch.name()).execute().moves().promoted()
                            == load.tables().size());
            ScenarioTable first = run.subjectOf(load);
            Move move = first.await(first.start("hot", false), "purged");
            run.expect(move.isConfirmed("copied", SITE), "a move did not wait for the new site: " + move);
            run.expectServed("in all sites after the join", traffic.sample(), 1);
        }
        run.expectServed("in the old sites throughout", run.sample(), 1);
        load.settle(run.limit(ScenarioRun.REPLICATION_SETTLES));
        load.repair();
        load.audit();
    }

    private void join() {
        List<ClusterProcess> servers = run.cluster().processes(ClusterProcess.Role.SERVER, SITE);
        List<ClusterProcess> movers = run.cluster().processes(ClusterProcess.Role.MOVER, SITE);
        List<ClusterProcess> nodes = run.faultCluster().nodes(SITE, "hot");
        movers.forEach(run.faultCluster()::kill);
        run.cluster().addSite(SITE);
        restart("as the catalog joins", List.of(nodes.get(0)));
        run.expect(
                state().equals("joining")
                        && servers.stream().noneMatch(it -> run.cluster().isReady(it.name())),
                "the site serves before it has its tables");

        run.faultCluster().revive(movers);
        run.await(
                "its replicas to be named",
                () -> operator.machines().groups().stream()
                        .anyMatch(group -> group.placement() != null
                                && group.replicas().stream()
                                        .anyMatch(it -> it.site().equals(SITE))));
        restart("as it copies", List.of(nodes.get(1), movers.get(0)));

        try (DirectStore store = new DirectStore(run.cluster(), run.sites().get(0))) {
            run.await(
                    "it to be counted",
                    () -> store.read(MetadataPartition.everywhere("sites")).stream()
                            .anyMatch(it -> it.key().startsWith(SITE + " " + SiteFact.Stage.COUNTED.code())));
        }
        restart(
                "once it counts",
                List.of(
                        movers.get(0),
                        run.cluster().processes(ClusterProcess.Role.MOVER).get(0)));

        run.await("the site to be active", () -> state().equals("active"));
        servers.forEach(it -> run.cluster().awaitReady(it.name()));
        run.note("the site serves");
    }

    private void restart(String when, List<ClusterProcess> victims) {
        victims.parallelStream().forEach(run.faultCluster()::kill);
        run.note("killed %s %s"
                .formatted(victims.stream().map(ClusterProcess::name).toList(), when));
        run.faultCluster().revive(victims);
    }

    private String state() {
        return operator.sites().execute().sites().stream()
                .filter(it -> it.name().equals(SITE))
                .map(Sites.Member::state)
                .findFirst()
                .orElse("");
    }
}
