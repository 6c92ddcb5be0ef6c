package dev.decant.sim;

import dev.decant.core.port.Ports;
import dev.decant.core.port.Witness;
import dev.decant.sim.machine.Dice;
import dev.decant.sim.machine.Doorbells;
import dev.decant.sim.machine.Machine;
import dev.decant.sim.machine.Timeline;
import dev.decant.sim.machine.Trace;
import dev.decant.sim.store.Session;
import dev.decant.sim.store.Store;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Sites, their store and their processes, on the calling thread. Time passes only inside the methods that run it. */
public final class World {
    private static final Duration LONGEST_WAIT = Duration.ofMinutes(10);

    private final List<String> sites;
    private final List<String> placements;
    private final Timeline timeline = new Timeline();
    private final Trace trace = new Trace(timeline);
    private final Dice dice;
    private final Store store;
    private final Doorbells doorbells;
    private Error halt;

    /** @param placements each one's name, and whether its ring offers the bulk calls */
    public World(long seed, List<String> sites, Map<String, Boolean> placements) {
        this.sites = List.copyOf(sites);
        this.placements = placements.keySet().stream().sorted().toList();
        dice = new Dice(seed);
        store = new Store(timeline, dice, trace, sites.size(), placements);
        doorbells = new Doorbells(timeline, dice, () -> store.weather().lostRings());
    }

    public List<String> sites() {
        return sites;
    }

    public List<String> placements() {
        return placements;
    }

    public Timeline timeline() {
        return timeline;
    }

    public Trace trace() {
        return trace;
    }

    public Dice dice() {
        return dice;
    }

    public Store store() {
        return store;
    }

    public Machine boot(String name, String site) {
        return new Machine(name, sites.indexOf(site), timeline, dice, trace);
    }

    public Ports ports(Machine machine, Witness witness) {
        Session session = new Session(store, machine);
        return new Ports(
                machine,
                session.ledger(),
                session.rows(),
                session.bulk(),
                session.changeLog(),
                doorbells.install(machine),
                witness);
    }

    /** What the check throws ends the run after this event. Thrown on, the future that called it would swallow it. */
    public void check(Runnable check) {
        try {
            check.run();
        } catch (Error | RuntimeException thrown) {
            if (halt == null) {
                halt = thrown instanceof Error error ? error : new AssertionError(thrown);
            }
        }
    }

    public void runFor(Duration duration) {
        runUntil(() -> false, duration);
    }

    /** Whether the condition came true in time. It is asked after every event. */
    public boolean runUntil(BooleanSupplier condition, Duration atMost) {
        long deadline = timeline.now() + atMost.toNanos();
        while (halt == null && !condition.getAsBoolean()) {
            if (!timeline.step(deadline)) {
                return false;
            }
        }
        if (halt != null) {
            throw halt;
        }
        return true;
    }

    /** Runs until the future is done, and then acts as its {@code join}. */
    public <T> T await(CompletableFuture<T> future) {
        if (!runUntil(future::isDone, LONGEST_WAIT)) {
            throw new AssertionError("no answer within " + LONGEST_WAIT);
        }
        return future.join();
    }
}
