package dev.decant.sim.wide;

import dev.decant.operations.role.ServerRole;
import dev.decant.operations.tables.MoveRequest;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.row.Storage;
import dev.decant.sim.Deployment;
import dev.decant.sim.SimulatedProcess;
import dev.decant.sim.World;
import dev.decant.sim.check.Violation;
import dev.decant.sim.machine.Answers;
import dev.decant.sim.machine.SeededRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Keeps ordering moves, and follows each to its purge. It counts the rows of the source that scans of any disk have passed. */
final class SteadyMoves {
    private static final int MOST_READINGS = 3;

    /** Of two orders that race, one is superseded, and rightly never purged. */
    private static final Duration AN_ORDER_LANDS_WITHIN = Duration.ofSeconds(10);

    private static final double SHARE_THAT_MAY_READ_MORE = 0.01;

    private final Deployment deployment;
    private final World world;
    private final SeededRandom random;
    private final Watch watch;
    private final int rows;
    private final Set<String> moving = new HashSet<>();
    private final Map<String, Long> mayBeOrderedAt = new HashMap<>();

    /** By the source's id, and then by site. */
    private final Map<String, long[]> scanned = new HashMap<>();

    private int purged;
    private int wasteful;

    SteadyMoves(Deployment deployment, Watch watch, int rowsOfEachTable) {
        this.deployment = deployment;
        this.watch = watch;
        world = deployment.world();
        random = world.random();
        rows = rowsOfEachTable;
        world.nodes()
                .onScanned((storage, site) ->
                        Optional.ofNullable(scanned.get(storage)).ifPresent(bySite -> bySite[site]++));
    }

    /** Most tables are small, and a few lie in every group of their placement. */
    static int drawShards(SeededRandom random) {
        return random.chance(0.04) ? 256 : random.oneOf(1, 2, 4, 8, 16, 32);
    }

    void orderOneOf(List<String> tables) {
        String table = random.pick(tables);
        long now = world.timeline().now();
        if (moving.contains(table) || now < mayBeOrderedAt.getOrDefault(table, 0L)) {
            return;
        }
        mayBeOrderedAt.put(table, now + AN_ORDER_LANDS_WITHIN.toNanos());
        MoveRequest request = new MoveRequest(
                Optional.of(random.pick(world.placements())),
                Optional.of(drawShards(random)),
                Order.Terms.retaining(Duration.ofSeconds(random.oneOf(0, 0, 20))),
                Optional.empty());
        Answers.detach(anyServer()
                .ask(role -> role.moves().start(TableRef.named(table), request, "operator"))
                .thenAccept(move -> {
                    if (moving.add(table)) {
                        follow(table, move.order(), move.from());
                    }
                }));
    }

    boolean haveEnded() {
        return moving.isEmpty();
    }

    void expectFewReadings() {
        if (purged == 0 || wasteful > SHARE_THAT_MAY_READ_MORE * purged) {
            throw new Violation(
                    "cost", "%d of %d moves read their table over %d times in a site", wasteful, purged, MOST_READINGS);
        }
    }

    private void follow(String table, Order order, Storage from) {
        long began = world.timeline().now() + order.terms().retain().toNanos();
        long[] bySite = new long[world.sites().size()];
        scanned.put(from.id(), bySite);
        String[] complaint = {"no server tells of the move of " + table};
        watch.expect(
                () -> {
                    Answers.detach(anyServer()
                            .ask(role -> role.moves().status(table, order.moveId()))
                            .thenAccept(move -> complaint[0] = move.step() == Step.PURGED
                                    ? ""
                                    : "move %s of %s is %s, waiting for %s"
                                            .formatted(
                                                    move.id(),
                                                    table,
                                                    move.state(),
                                                    move.waitingFor().orElse("nothing"))));
                    return complaint[0];
                },
                () -> {
                    double readings = (double) Arrays.stream(bySite).max().orElseThrow() / rows;
                    world.trace().note(table, () -> "is purged, and was read " + readings + " times");
                    watch.countUpTo("move-read-its-table-at-most-%d-times", readings, 1);
                    watch.countUpTo(
                            "move-purged-within-%03d-s", (world.timeline().now() - began) / 1e9, 15);
                    purged++;
                    wasteful += readings > MOST_READINGS ? 1 : 0;
                    scanned.remove(from.id());
                    moving.remove(table);
                });
    }

    private SimulatedProcess<ServerRole> anyServer() {
        return random.pick(deployment.servers());
    }
}
