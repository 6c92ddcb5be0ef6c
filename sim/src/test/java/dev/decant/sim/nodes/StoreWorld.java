package dev.decant.sim.nodes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;

import dev.decant.mover.config.Limits;
import dev.decant.operations.role.ServerRole;
import dev.decant.operations.tables.MoveRequest;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.row.Key;
import dev.decant.sim.Deployment;
import dev.decant.sim.SimulatedProcess;
import dev.decant.sim.World;
import dev.decant.sim.check.Client;
import dev.decant.sim.check.InvariantChecker;
import dev.decant.sim.check.RecoveryChecks;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * A founded cluster of real nodes, servers and movers, under all of the simulator's checks. With {@code -Dtrace=1} it tells what
 * happens, and with 2 every call too.
 */
public final class StoreWorld {
    private static final String BY = "operator";

    private final World world;
    private final Deployment deployment;
    private final Client client;
    private final RecoveryChecks ending;

    /** Each site has three nodes in each of the rings catalog, hot and cold. */
    public StoreWorld(long seed, String... sites) {
        this(seed, SimulatedStore.Shape.of(3, StoreLimits.STANDARD), Limits.STANDARD, sites);
    }

    public StoreWorld(long seed, SimulatedStore.Shape shape, Limits limits, String... sites) {
        this(founded(seed, shape, sites), limits);
    }

    StoreWorld(World founded, Limits limits) {
        world = founded;
        deployment = new Deployment(
                world, new Deployment.Shape(2, 1, world.nodes().shape().lease(), limits));
        InvariantChecker checker = new InvariantChecker(deployment);
        client = new Client(checker);
        ending = new RecoveryChecks(checker, client);
        world.runFor(ofSeconds(2));
    }

    /** With one node in each ring, for tests that fail only whole sites and rings. */
    public static StoreWorld small(Limits limits, String... sites) {
        return new StoreWorld(1, SimulatedStore.Shape.of(1, StoreLimits.STANDARD), limits, sites);
    }

    /** The nodes alone, with no server or mover. {@link SimulatedStore#clientIn} reaches them. */
    public static World founded(long seed, SimulatedStore.Shape shape, String... sites) {
        World world = new World(seed, List.of(sites), shape);
        int trace = Integer.getInteger("trace", 0);
        if (trace > 0) {
            world.trace().tell(System.out::println, trace > 1);
        }
        world.found();
        return world;
    }

    public World world() {
        return world;
    }

    public Deployment deployment() {
        return deployment;
    }

    /** Such as {@code east-hot1}. */
    public SimulatedNode node(String name) {
        return world.nodes().node(name);
    }

    public SimulatedProcess<ServerRole> server(String site) {
        return deployment.serversOf(world.sites().indexOf(site)).get(0);
    }

    /** Runs until every site serves it. */
    public void create(String table, String placement, int shards) {
        ask(role -> role.tables().create(table, placement, shards, Optional.empty(), BY));
        for (String site : world.sites()) {
            ending.eventually(
                    "P4",
                    () -> world.await(server(site)
                            .ask(role -> role.tables().describe(table))
                            .handle((status, failure) ->
                                    failure == null && status.primary().isPresent() ? "" : site + " has " + status)));
        }
    }

    public void put(String site, String table, String key, String document) {
        world.await(client.put(server(site), table, Key.of(key), document));
    }

    public Optional<String> get(String site, String table, String key) {
        return world.await(client.get(server(site), table, Key.of(key)))
                .map(row -> UTF_8.decode(row.document()).toString());
    }

    /** Orders a move that retains nothing. */
    public MoveStatus move(String table, String placement, int shards) {
        MoveRequest request = new MoveRequest(
                Optional.of(placement),
                Optional.of(shards),
                new Order.Terms(Duration.ZERO, false, 0, ""),
                Optional.empty());
        return ask(role -> role.moves().start(TableRef.named(table), request, BY));
    }

    public void await(MoveStatus move, Step step) {
        ending.eventually("P4", () -> {
            MoveStatus now = ask(role -> role.moves().status(move.table(), move.id()));
            return now.step().isAtLeast(step) ? "" : now.state() + ", waiting for " + now.waitingFor();
        });
    }

    public void awaitNodes() {
        ending.eventually("P4", world.nodes()::unready);
    }

    boolean haveAllSitesJoined() {
        return ending.unjoined().isEmpty();
    }

    /** Ends all faults, and checks that everything comes right. */
    public void end() {
        ending.heal();
        ending.run();
    }

    public <T> T ask(Function<ServerRole, CompletableFuture<T>> call) {
        return world.await(deployment.servers().get(0).ask(call));
    }

    public <T> T ask(String site, Function<ServerRole, CompletableFuture<T>> call) {
        return world.await(server(site).ask(call));
    }

    public void restartMovers() {
        deployment.movers().forEach(mover -> {
            mover.machine().crash();
            mover.restart();
        });
    }
}
