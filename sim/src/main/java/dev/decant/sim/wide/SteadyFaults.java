package dev.decant.sim.wide;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;

import dev.decant.sim.Deployment;
import dev.decant.sim.SimulatedProcess;
import dev.decant.sim.World;
import dev.decant.sim.machine.SeededRandom;
import dev.decant.sim.nodes.SimulatedNode;
import dev.decant.sim.nodes.SimulatedStore;
import dev.decant.sim.nodes.Trio;
import dev.decant.sim.store.Backend;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What befalls a large cluster all the time, only far more often. No fault takes a second replica of a group in one site. */
final class SteadyFaults {
    static final String REPLACED = "node-replaced";

    private static final double DEAD_SHARE = 0.003;
    private static final Duration EACH_NODE_REBOOTS_EVERY = ofMinutes(60);
    private static final double CATALOGS_SHARE_OF_REBOOTS = 0.1;
    private static final Duration LONGEST_REBOOT = ofSeconds(40);
    private static final Duration A_PROCESS_CRASHES_EVERY = ofSeconds(45);

    private final Deployment deployment;
    private final Watch watch;
    private final World world;
    private final SimulatedStore store;
    private final SeededRandom random;

    SteadyFaults(Deployment deployment, Watch watch) {
        this.deployment = deployment;
        this.watch = watch;
        world = deployment.world();
        store = world.nodes();
        random = world.random();
    }

    void start() {
        int nodes = store.nodes().size() / world.sites().size();
        for (int number = 0; number < world.sites().size(); number++) {
            int site = number;
            for (int dead = 0; dead < nodes * DEAD_SHARE; dead++) {
                loseMachine(site);
            }
            watch.keepDoing(EACH_NODE_REBOOTS_EVERY.dividedBy(nodes), () -> reboot(site));
        }
        watch.keepDoing(A_PROCESS_CRASHES_EVERY, this::crashProcess);
    }

    /** Once it has been replaced the next one dies, and this one comes back empty. */
    private void loseMachine(int site) {
        victim(site, it -> !isOfCatalog(it) && triosOf(it).findAny().isPresent())
                .ifPresentOrElse(
                        node -> {
                            node.die();
                            watch.expect(
                                    () -> triosOf(node)
                                            .map(it -> "the dead " + node + " is still among " + it)
                                            .findFirst()
                                            .orElse(""),
                                    () -> {
                                        watch.count(REPLACED);
                                        loseMachine(site);
                                        node.revive();
                                    });
                        },
                        () -> world.timeline().after(ofSeconds(1).toNanos(), () -> loseMachine(site)));
    }

    private void reboot(int site) {
        boolean ofCatalog = random.chance(CATALOGS_SHARE_OF_REBOOTS);
        victim(site, it -> isOfCatalog(it) == ofCatalog).ifPresent(node -> {
            node.cutPower();
            world.timeline().after(random.between(ofSeconds(2), LONGEST_REBOOT), node::restart);
            watch.expect(
                    () -> triosOf(node)
                                    .flatMap(trio -> trio.members().stream().filter(it -> !trio.isSuperseded(it)))
                                    .anyMatch(it ->
                                            it.node().equals(node) && it.vote().isEmpty())
                            ? node + " has rebooted, and does not vote"
                            : "",
                    () -> watch.count("node-rebooted"));
        });
    }

    private void crashProcess() {
        SimulatedProcess<?> process = random.pick(deployment.members());
        process.machine().crash();
        world.timeline().after(random.between(ofSeconds(1), ofSeconds(10)), process::restart);
    }

    private Optional<SimulatedNode> victim(int site, Predicate<SimulatedNode> wanted) {
        List<SimulatedNode> spare = store.nodes().stream()
                .filter(it -> it.site() == site && it.machine().isRunning() && wanted.test(it))
                .filter(node -> triosOf(node).allMatch(it -> it.votingSeats().count() == it.seats()))
                .toList();
        return spare.isEmpty() ? Optional.empty() : Optional.of(random.pick(spare));
    }

    /** Those in which nobody has taken its place. */
    private Stream<Trio> triosOf(SimulatedNode node) {
        return node.drive().folders().stream()
                .map(it -> store.trios().of(it.replica().group(), node.site()))
                .filter(trio ->
                        trio.members().stream().anyMatch(it -> it.node().equals(node) && !trio.isSuperseded(it)));
    }

    private static boolean isOfCatalog(SimulatedNode node) {
        return node.self().ring().equals(Backend.CATALOG);
    }
}
