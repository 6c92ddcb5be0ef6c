package dev.decant.sim;

import static java.util.Objects.requireNonNull;

import dev.decant.mover.config.Limits;
import dev.decant.mover.config.Placement;
import dev.decant.mover.config.PlacementRegistry;
import dev.decant.mover.config.Settings;
import dev.decant.operations.role.ClusterFounder;
import dev.decant.operations.role.MoverRole;
import dev.decant.operations.role.ServerRole;
import dev.decant.protocol.port.Aside;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.sites.SiteRegistry;
import dev.decant.protocol.support.Async;
import dev.decant.sim.machine.Machine;
import dev.decant.sim.nodes.SimulatedStore;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.port.Buckets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** The production roles, running in every site of a world. They are named like {@code east-s1} and {@code east-m1}. */
public final class Deployment {
    /** So many servers and movers in each site. */
    public record Shape(int servers, int movers, Duration lease, Limits limits, boolean hasBucket) {
        public Shape(int servers, int movers, Duration lease, Limits limits) {
            this(servers, movers, lease, limits, false);
        }
    }

    private static final List<String> EVENT_NAMES = Stream.of(Event.values())
            .map(event -> event.name().toLowerCase(Locale.ROOT).replace('_', '-'))
            .toList();

    private static final Duration LONGEST_LOOK = Duration.ofSeconds(2);

    private final World world;
    private final Shape shape;
    private final List<SimulatedProcess<ServerRole>> servers = new ArrayList<>();
    private final List<SimulatedProcess<MoverRole>> movers = new ArrayList<>();
    private final List<SimulatedProcess<?>> members = new ArrayList<>();

    private final Map<ServerRole, StoreClient> clients = new HashMap<>();
    private final Map<Integer, Long> firstServedAt = new HashMap<>();

    private BiConsumer<Machine, ServerRole> afterServerTask = (machine, role) -> {};

    public Deployment(World world, Shape shape) {
        this.world = world;
        this.shape = shape;

        for (String site : world.sites()) {
            for (int number = 1; number <= shape.servers(); number++) {
                servers.add(new SimulatedProcess<>(world, site + "-s" + number, site, this::startServer));
            }
            for (int number = 1; number <= shape.movers(); number++) {
                movers.add(new SimulatedProcess<>(world, site + "-m" + number, site, this::startMover));
            }
        }
        members.addAll(servers);
        members.addAll(movers);
    }

    /** Runs until every server is ready. */
    public Deployment ready() {
        world.runUntil(() -> servers.stream().allMatch(it -> it.role().isReady()), shape.lease());
        return this;
    }

    public World world() {
        return world;
    }

    public Shape shape() {
        return shape;
    }

    public List<SimulatedProcess<ServerRole>> servers() {
        return servers;
    }

    public List<SimulatedProcess<ServerRole>> serversOf(int site) {
        return servers.subList(site * shape.servers(), (site + 1) * shape.servers());
    }

    /** The sites that go on. If two sides have retired each other, those of the first. */
    public List<String> remainingSites() {
        return servers.stream()
                .filter(server -> !world.backend().isAbandoned(server.site()))
                .map(server -> server.role().sites())
                .filter(sites -> !sites.isRetiredHere())
                .findFirst()
                .orElseThrow()
                .remaining();
    }

    public List<SimulatedProcess<ServerRole>> remainingServers() {
        List<String> remaining = remainingSites();
        return servers.stream()
                .filter(server -> remaining.contains(world.sites().get(server.site())))
                .toList();
    }

    public List<SimulatedProcess<MoverRole>> movers() {
        return movers;
    }

    public List<SimulatedProcess<?>> members() {
        return members;
    }

    /** As an operator's request does it. */
    public CompletableFuture<Void> addPlacement(ServerRole role, Placement placement) {
        return role.plans()
                .placements()
                .requireCompatible(placement)
                .thenCompose(fits -> new ClusterFounder(clientOf(role)).withGroups(placement))
                .thenCompose(role.plans().placements()::add);
    }

    public StoreClient clientOf(ServerRole role) {
        return requireNonNull(clients.get(role));
    }

    public void listen(World.Listener listener) {
        world.listen(listener);
    }

    public void afterEachServerTask(BiConsumer<Machine, ServerRole> check) {
        afterServerTask = check;
    }

    private ServerRole startServer(Machine machine) {
        SimulatedStore.Connection store = world.connect(machine, world.eventsOf(machine), shape.lease());
        ServerRole role = new ServerRole(
                store.ports(),
                settings(machine, store.ports(), store.client()),
                store.client(),
                Aside.none(machine),
                bucketsOf(machine));
        clients.put(role, store.client());
        Async.detach(role.sites()
                .whenActive()
                .thenRun(() -> firstServedAt.putIfAbsent(
                        machine.site(), world.timeline().now())));
        machine.afterEachTask(() -> afterServerTask.accept(machine, role));
        machine.execute(role::start);
        return role;
    }

    private MoverRole startMover(Machine machine) {
        SimulatedStore.Connection store = world.connect(machine, world.eventsOf(machine), shape.lease());
        MoverRole role = new MoverRole(
                store.ports(), settings(machine, store.ports(), store.client()), store.client(), bucketsOf(machine));
        machine.execute(role::start);
        return role;
    }

    private Buckets bucketsOf(Machine machine) {
        return shape.hasBucket() || world.nodes().hasArchive()
                ? world.nodes().bucket().seenFrom(machine)
                : Buckets.NONE;
    }

    private Settings settings(Machine machine, Ports ports, StoreClient store) {
        PlacementRegistry placements = new PlacementRegistry(ports, shape.limits());
        String site = world.sites().get(machine.site());
        return new Settings(
                new SiteRegistry(
                        ports,
                        shape.limits(),
                        site,
                        world.nodes().founders().contains(site) ? world.nodes().founders() : world.sites()),
                machine.toString(),
                store.charters().leases(),
                placements,
                shape.limits());
    }

    @SuppressWarnings("EnumOrdinal") // an index that is never stored or sent
    public static String nameOf(Event event) {
        return EVENT_NAMES.get(event.ordinal());
    }

    /** Each server of an added site learns that it serves at its next look, so none may be more than one look behind the first. */
    public boolean mustServe(SimulatedProcess<ServerRole> server) {
        long now = world.timeline().now();
        return hasJoined(server)
                || now - firstServedAt.getOrDefault(server.site(), now)
                        > shape.limits().serversSitePoll().plus(LONGEST_LOOK).toNanos();
    }

    /** The servers of an added site begin to serve one by one. */
    public boolean hasJoined(SimulatedProcess<ServerRole> server) {
        return server.role().sites().whenActive().isDone()
                || world.nodes().founders().contains(world.sites().get(server.site()));
    }
}
