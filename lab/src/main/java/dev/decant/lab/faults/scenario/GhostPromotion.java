package dev.decant.lab.faults.scenario;

import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.lab.faults.DirectStore;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.faults.ScenarioTable;
import dev.decant.lab.load.Move;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.port.MetadataRow;
import java.util.List;
import java.util.Map;

/**
 * A promotion that reached one replica and failed, and comes out during a later move. It does so for two tables at
 * once: under a cancel that is still on its way, and under a further move, after its target has been purged.
 *
 * <p>The write is lost on its way to two replicas, and the third dies before any other has followed it.
 */
public final class GhostPromotion {

    private GhostPromotion() {}

    public static void run(ScenarioRun run) {
        ScenarioTable early = run.subject(0);
        ScenarioTable late = run.subject(1);
        Move first = early.start("cold", true);
        Move second = late.start("cold", true);
        early.await(first, "consistent");
        late.await(second, "consistent");

        List<ClusterProcess> nodes = run.faultCluster().nodes(run.sites().get(0), "hot");
        ClusterProcess withGhost = nodes.get(2);
        MetadataRow ghost = promotionOf(run, nodes.get(0), first);
        Map<Move, MetadataRow> ghosts = Map.of(first, ghost, second, promotionOf(run, nodes.get(0), second));

        plant(run, withGhost, nodes.subList(0, 2), ghosts);
        run.note("two promotions lie on " + withGhost.name() + " alone");

        late.await(late.cancel(second), "purged");
        Move further = late.await(late.start("cold", true), "consistent");

        // Another site's movers are paused, so that the cancel cannot finish before the ghost comes out.
        List<ClusterProcess> movers = run.cluster().processes(Role.MOVER, run.lastSite());
        movers.forEach(mover -> run.cluster().pause(mover.name()));
        Move cancel = early.cancel(first);
        run.expect(!isIn(run, nodes.get(0), first, ghost), "the promotion came out before its replica was back");
        run.faultCluster().revive(List.of(withGhost));
        run.await("the promotion to come out", () -> isIn(run, nodes.get(0), first, ghost));
        run.load().repair();
        run.expect(
                isIn(run, run.faultCluster().nodes(run.lastSite(), "hot").get(0), first, ghost),
                "the promotion did not reach the other sites");
        run.expect(!early.status(cancel).reached("promoted"), "the cancel did not wait for every site");
        run.note("the promotion is out in every site, under a cancel that is "
                + early.status(cancel).state());

        // Long enough for every server to serve from the storage that the ghost promoted.
        run.pass(3, 25);
        movers.forEach(mover -> run.cluster().resume(mover.name()));
        late.tell(further, "promote");
        run.expect(early.await(cancel, "purged").to().equals(first.from()), "the cancel did not go back");
        late.await(further, "purged");
    }

    private static MetadataRow promotionOf(ScenarioRun run, ClusterProcess node, Move move) {
        return lines(run, node, move).stream()
                .map(Fact::of)
                .filter(fact ->
                        fact instanceof Fact.Reached && fact.rank().moveId().equals(move.id()))
                .map(fact -> new Fact.Reached(((Fact.Reached) fact).order(), Step.PROMOTED).toRow())
                .findFirst()
                .orElseThrow();
    }

    private static void plant(
            ScenarioRun run, ClusterProcess node, List<ClusterProcess> neighbours, Map<Move, MetadataRow> ghosts) {
        try (DirectStore store = new DirectStore(run.cluster(), node.site())) {
            run.cluster().cut(node.site());
            neighbours.forEach(run.faultCluster()::kill);
            ghosts.forEach((move, line) -> store.writeOnlyTo(node, Catalog.partitionOf(move.table()), line));
        }
        run.faultCluster().kill(node);
        run.faultCluster().revive(neighbours);
        run.cluster().loseWhatIsHeld();
        run.cluster().heal();
    }

    private static boolean isIn(ScenarioRun run, ClusterProcess node, Move move, MetadataRow ghost) {
        return lines(run, node, move).stream().anyMatch(line -> line.key().equals(ghost.key()));
    }

    private static List<MetadataRow> lines(ScenarioRun run, ClusterProcess node, Move move) {
        try (DirectStore store = new DirectStore(run.cluster(), node.site())) {
            return store.read(Catalog.partitionOf(move.table()));
        }
    }
}
