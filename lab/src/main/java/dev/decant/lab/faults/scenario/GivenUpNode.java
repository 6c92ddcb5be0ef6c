package dev.decant.lab.faults.scenario;

import dev.decant.cluster.ClusterProcess;
import dev.decant.lab.faults.DirectStore;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.faults.ScenarioTable;
import dev.decant.lab.history.Table;
import dev.decant.lab.load.Load;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Version;
import dev.decant.store.format.Holder;
import dev.decant.store.format.Shard;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** A node dies with a row that no other replica has, and is given up and replaced. Then it returns with its disk, after the table has moved. */
public final class GivenUpNode {
    private static final String TABLE = "lone";
    private static final String KEY = "only-here";

    private GivenUpNode() {}

    public static void run(ScenarioRun run) {
        SiteMachines site = new SiteMachines(run, run.lastSite());
        ClusterProcess lost = site.nodes().get(0);
        ClusterProcess spare = site.startBeside(lost);
        try (Load lone = run.besides(TABLE, List.of(new Table(TABLE, "hot", 1, 1)))) {
            lone.createTables();
            run.sample();
            dieWithRow(run, site, lost);
            site.client().machines().remove(lost.name(), true).execute();
            site.add(spare);
            run.await("its replicas to be rebuilt", () -> site.shown(lost).isEmpty());
            site.awaitWhole();
            ScenarioTable table = run.subjectOf(lone);
            table.await(table.start("cold", false), "purged");
            run.expect(run.sites().stream().noneMatch(it -> hasRow(run, it)), "the row was not on that node alone");

            run.cluster().start(lost.name());
            run.await(
                    "the row to be read in every site",
                    () -> run.sites().stream().allMatch(it -> hasRow(run, it)));
            run.await("the node to delete its folders", () -> SiteMachines.isEmpty(lost));
            run.expect(
                    !run.cluster().isReady(lost.name()) && site.shown(lost).isEmpty(),
                    "the node is back in its cluster");
            run.faultCluster().switchOff(lost);
            SiteMachines.expectNoFailure(run, "while a node was given up and returned");
        }
    }

    /** Its neighbours stand still for that moment, and requests wait. */
    private static void dieWithRow(ScenarioRun run, SiteMachines site, ClusterProcess node) {
        String storage = site.client().tables().get(TABLE).execute().primary().id();
        List<ClusterProcess> neighbours = site.nodes().stream()
                .filter(it -> !it.name().equals(node.name()))
                .toList();
        try (DirectStore store = new DirectStore(run.cluster(), node.site())) {
            Supplier<Optional<Shard>> held = () -> store.shardsOn(node).stream()
                    .filter(it -> it.storage().equals(storage))
                    .findFirst();
            run.await("the node to have the table", () -> held.get().isPresent());
            Shard shard = held.get().orElseThrow();
            Holder holder = store.holdersOf(shard.group()).stream()
                    .filter(it -> it.node().name().equals(node.name()))
                    .findFirst()
                    .orElseThrow();
            // The first call of its kind is slow.
            store.writeBareTo(holder, shard, rowOf("everywhere"));
            run.cluster().cut(node.site());
            neighbours.forEach(it -> run.cluster().pause(it.name()));
            store.writeBareTo(holder, shard, rowOf(KEY));
            run.cluster().pause(node.name());
            neighbours.forEach(it -> run.cluster().resume(it.name()));
            run.faultCluster().kill(node);
            run.cluster().heal();
        }
    }

    private static Row rowOf(String key) {
        return Row.document(
                Key.of(key), new Version(System.currentTimeMillis() * 1000, 1), "{}".getBytes(StandardCharsets.UTF_8));
    }

    private static boolean hasRow(ScenarioRun run, String site) {
        return run.load()
                .clients()
                .get(run.sites().indexOf(site))
                .site()
                .call("GET", "/v1/tables/" + TABLE + "/docs/" + KEY, "")
                .join()
                .ok();
    }
}
