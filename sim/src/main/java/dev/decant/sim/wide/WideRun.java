package dev.decant.sim.wide;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;

import dev.decant.mover.agreement.RepairWatermark;
import dev.decant.mover.config.Limits;
import dev.decant.operations.role.ServerRole;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.support.Async;
import dev.decant.sim.Deployment;
import dev.decant.sim.SimulatedProcess;
import dev.decant.sim.World;
import dev.decant.sim.campaign.Outcome;
import dev.decant.sim.campaign.Simulator;
import dev.decant.sim.check.Client;
import dev.decant.sim.check.InvariantChecker;
import dev.decant.sim.check.Violation;
import dev.decant.sim.machine.Answers;
import dev.decant.sim.machine.SeededRandom;
import dev.decant.sim.nodes.SimulatedStore;
import dev.decant.sim.run.Run;
import dev.decant.sim.store.Backend;
import dev.decant.store.format.Group;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One seed of the wide shape, with nearly all of production's limits. The faults go on through its last check. */
public final class WideRun {
    private static final Duration LEASE = ofSeconds(10);
    private static final Duration SITES_AGREE_WITHIN = ofMinutes(1);
    private static final Duration TRY_AGAIN_AFTER = ofSeconds(3);
    private static final List<String> TABLES =
            IntStream.range(0, 48).mapToObj(number -> "t" + number).toList();
    private static final List<Key> KEYS =
            IntStream.range(0, 32).mapToObj(number -> Key.of("k" + number)).toList();

    private record MoverLimits(Duration replaceAfter, long firstChunkBytes, long pageBytes) implements Limits {
        /** With an odd seed the tables count as large ones, whose passes keep checkpoints. */
        static MoverLimits of(long seed) {
            return seed % 2 == 0
                    ? new MoverLimits(ofMinutes(1), Limits.STANDARD.firstChunkBytes(), Limits.STANDARD.pageBytes())
                    : new MoverLimits(ofMinutes(1), 1, 1);
        }
    }

    private final World world;
    private final SeededRandom random;
    private final Deployment deployment;
    private final InvariantChecker checker;
    private final Client client;
    private final Watch watch;
    private long documents;
    private long agreedUpTo;
    private boolean areClientsDone;
    private boolean areOperatorsDone;

    private WideRun(long seed, Simulator.Width width, Simulator.@Nullable Reader reader) {
        int cold = width.nodes() / 3;
        Map<String, Integer> rings =
                Map.of(Backend.CATALOG, Group.FULL_SEATS, "hot", width.nodes() - cold, "cold", cold);
        world = new World(
                seed,
                Run.SITES.subList(0, width.sites()),
                new SimulatedStore.Shape(rings, LEASE, StoreLimits.STANDARD));
        if (reader != null) {
            world.trace().tell(reader.lines(), reader.everyCall());
        }
        random = world.random();
        world.found();
        deployment = new Deployment(world, new Deployment.Shape(3, 2, LEASE, MoverLimits.of(seed))).ready();
        checker = new InvariantChecker(deployment);
        client = new Client(checker);
        watch = new Watch(world, checker.paths());
    }

    public static Outcome play(long seed, Simulator.Width width, Simulator.@Nullable Reader reader) {
        WideRun run = new WideRun(seed, width, reader);
        return Run.outcomeOf(seed, run.checker, run.client, () -> run.play(ofMinutes(width.minutes())));
    }

    private void play(Duration length) {
        new SteadyFaults(deployment, watch).start();
        world.await(Async.map(TABLES, this::createAndFill));

        SteadyMoves moves = new SteadyMoves(deployment, watch, KEYS.size());
        watch.keepDoing(ofMillis(50), this::request);
        watch.keepDoing(ofSeconds(1), () -> {
            if (!areOperatorsDone) {
                moves.orderOneOf(TABLES);
            }
        });
        world.timeline().after(SITES_AGREE_WITHIN.toNanos(), () -> watch.keepDoing(ofSeconds(1), this::askAge));
        world.runFor(length);

        areOperatorsDone = true;
        world.runUntil(
                () -> moves.haveEnded() && checker.timesTaken(SteadyFaults.REPLACED) > 0,
                Watch.PATIENCE.multipliedBy(2));
        moves.expectFewReadings();
        areClientsDone = true;
        long lastAnswer = world.timeline().now() + LEASE.toNanos();
        world.runUntil(() -> agreedUpTo > lastAnswer, Watch.PATIENCE);
        world.await(Async.map(TABLES, this::expectSitesEqual));
    }

    private CompletableFuture<?> createAndFill(String table) {
        int site = random.nextInt(world.sites().size());
        String placement = random.pick(world.placements());
        int shards = SteadyMoves.drawShards(random);
        return insist(
                        site,
                        server -> server.ask(
                                role -> role.tables().create(table, placement, shards, Optional.empty(), "operator")))
                .thenCompose(created -> Async.map(
                        KEYS, key -> insist(site, server -> client.put(server, table, key, "d" + documents++))));
    }

    /** Clients do not scan, so that all scans count as the moves' own. */
    private void request() {
        SimulatedProcess<ServerRole> server = random.pick(deployment.servers());
        if (areClientsDone || !server.role().isReady()) {
            return;
        }
        String table = random.pick(TABLES);
        Key key = random.pick(KEYS);
        CompletableFuture<?> answer = random.chance(0.6)
                ? client.get(server, table, key)
                : random.chance(0.1)
                        ? client.delete(server, table, key)
                        : client.put(server, table, key, "d" + documents++);
        Async.whenEnded(
                answer, (answered, failure) -> watch.count(failure == null ? "request-served" : "request-failed"));
    }

    private void askAge() {
        long askedAt = world.timeline().now();
        SimulatedProcess<ServerRole> server = random.pick(deployment.servers());
        if (!server.role().isReady()) {
            return;
        }
        Answers.detach(server.ask(role -> role.repairs().agreement())
                .thenAccept(
                        all -> world.check(() -> expectRecent(RepairWatermark.ofAll(all.values().stream()), askedAt))));
    }

    private void expectRecent(RepairWatermark agreed, long askedAt) {
        Duration age = agreed.age()
                .filter(it -> it.compareTo(SITES_AGREE_WITHIN) <= 0)
                .orElseThrow(() -> new Violation("P1", "with every quorum up, the sites' agreement is %s", agreed));
        agreedUpTo = Math.max(agreedUpTo, askedAt - age.toNanos());
        watch.countUpTo("sites-agreed-within-%d-s", age.toMillis() / 1e3, 10);
    }

    private CompletableFuture<Void> expectSitesEqual(String table) {
        List<Integer> sites = world.unfencedSites();
        return Async.<Integer, List<Row>>map(sites, site -> insist(site, server -> client.scanAll(server, table)))
                .thenAccept(scans -> world.check(() -> {
                    if (scans.stream().distinct().count() > 1) {
                        throw new Violation("P1", "the sites are said to agree, and differ on %s", table);
                    }
                }));
    }

    /** Tries one server of the site after another. One that has crashed never answers. */
    private <T> CompletableFuture<T> insist(
            int site, Function<SimulatedProcess<ServerRole>, CompletableFuture<T>> call) {
        CompletableFuture<T> answer = new CompletableFuture<>();
        Answers.detach(call.apply(random.pick(deployment.serversOf(site))).thenAccept(answer::complete));
        world.timeline().after(TRY_AGAIN_AFTER.toNanos(), () -> {
            if (!answer.isDone()) {
                Answers.detach(insist(site, call).thenAccept(answer::complete));
            }
        });
        return answer;
    }
}
