package dev.decant.sim.run;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;

import dev.decant.operations.role.ServerRole;
import dev.decant.protocol.support.Async;
import dev.decant.sim.Deployment;
import dev.decant.sim.SimulatedProcess;
import dev.decant.sim.World;
import dev.decant.sim.machine.Clocks;
import dev.decant.sim.machine.Machine;
import dev.decant.sim.machine.SeededRandom;
import dev.decant.sim.machine.Trace;
import dev.decant.sim.store.Backend;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The large faults. Each run has only some kinds, so that no kind hides the races of another. */
final class Nemesis {
    /** The design lets clocks differ in rate by a tenth. */
    private static final double MOST_DRIFT = 0.04;

    private final Deployment deployment;

    private final World world;
    private final SeededRandom random;
    private final Backend store;
    private final NodeFaults nodeFaults;
    private final Duration longest;
    private final long meanGapNanos;
    private final List<Runnable> kinds = new ArrayList<>();
    private long furthestAheadMicros;
    private boolean isOver;

    Nemesis(Deployment deployment, boolean onlyBetweenSites) {

        this.deployment = deployment;
        world = deployment.world();
        random = world.random();
        store = world.backend();
        longest = ofSeconds(random.oneOf(3, 3, 15, 60));
        meanGapNanos = ofMillis(random.oneOf(500, 2_000, 7_500)).toNanos();
        // A lease cannot outlive both a sleep and a wall clock that steps back by just as much. The design says so.
        Runnable clockFault = random.<Runnable>oneOf(this::suspend, this::stepClock);
        nodeFaults = new NodeFaults(this, world);
        Stream<Runnable> gentle = Stream.<List<Runnable>>of(
                        List.of(this::cutSite, this::lag),
                        nodeFaults.stirring(),
                        List.of(this::drift),
                        nodeFaults.gentle())
                .flatMap(List::stream);
        Stream<Runnable> harsh = Stream.concat(
                Stream.of(clockFault, this::pause, this::crash, this::stopGently, () -> isolate(anyMachine())),
                nodeFaults.harsh().stream());
        (onlyBetweenSites ? gentle : Stream.concat(gentle, harsh))
                .filter(kind -> random.chance(0.5))
                .forEach(kinds::add);
    }

    void start() {
        if (random.chance(0.3)) {
            deployment.members().forEach(member -> step(member.machine(), skew()));
        }
        schedule();
    }

    void stop() {
        isOver = true;
    }

    /** Retention is counted by wall clocks. Rather than wait days for the slowest, all jump to the fastest. */
    void setClocksRight() {
        for (SimulatedProcess<?> member : deployment.members()) {
            Clocks clocks = member.machine().clocks();
            clocks.stepWall(Math.max(0, furthestAheadMicros - clocks.aheadMicros()) * 1000);
        }
        world.nodes().setClocksAhead(furthestAheadMicros);
    }

    NodeFaults nodeFaults() {
        return nodeFaults;
    }

    void strike() {
        if (!isOver && !kinds.isEmpty()) {
            random.pick(kinds).run();
        }
    }

    private void schedule() {
        later(random.nextLong(2 * meanGapNanos), () -> {
            strike();
            schedule();
        });
    }

    private void pause() {
        anyMachine().pause(aWhile());
    }

    private void suspend() {
        if (random.chance(0.5)) {
            anyMachine().suspend(aWhile());
        } else {
            anyMachine().freeze(aWhile());
        }
    }

    private void crash() {
        SimulatedProcess<?> member = random.pick(deployment.members());
        member.machine().crash();
        later(aWhile(), member::restart);
    }

    /** The process gives up its lease, and lingers: requests may still reach it. */
    private void stopGently() {
        SimulatedProcess<ServerRole> server = random.pick(deployment.servers());
        Machine machine = server.machine();
        if (machine.isRunning()) {
            world.trace().note(server, () -> "STOPS");
            machine.accept(() -> Async.detach(server.role().stop()));
            world.timeline().after(random.nextLong(ofSeconds(3).toNanos()), () -> {
                machine.crash();
                server.restart();
            });
        }
    }

    void isolate(Machine machine) {
        machine.setLink(random.oneOf(Machine.Link.MUTE, Machine.Link.DEAF));
        later(aWhile(), () -> machine.setLink(Machine.Link.UP));
    }

    private void stepClock() {
        step(anyMachine(), skew());
    }

    private void step(Machine machine, long step) {
        world.trace().note(machine, () -> "has its wall clock STEPPED by " + Trace.range(step));
        machine.clocks().stepWall(step);
        noteClock(machine);
    }

    void noteClock(Machine machine) {
        furthestAheadMicros = Math.max(furthestAheadMicros, machine.clocks().aheadMicros());
    }

    private void drift() {
        anyMachine().clocks().drift(1 + random.oneOf(-MOST_DRIFT, MOST_DRIFT));
    }

    private void cutSite() {
        int site = anySite();
        boolean outward = random.chance(0.75);
        boolean inward = !outward || random.chance(0.67);
        note(site, "is CUT OFF" + (outward == inward ? "" : outward ? ", outward only" : ", inward only"));
        store.cutOff(site, outward, inward);
        later(aWhile(), () -> {
            note(site, "is connected again");
            store.cutOff(site, false, false);
        });
    }

    private void lag() {
        String ring = anyRing();
        int site = anySite();
        long lag = random.between(ofSeconds(30), ofMinutes(10));
        note(site, "LAGS by " + Trace.range(lag) + " on ring " + ring);
        store.setLag(ring, site, lag);
        later(2 * aWhile(), () -> store.setLag(ring, site, 0));
    }

    long skew() {
        return random.oneOf(-1, 1) * random.between(ofMillis(10), Duration.ofDays(2));
    }

    long aWhile() {
        return random.between(longest.dividedBy(30), longest);
    }

    private Machine anyMachine() {
        return random.pick(deployment.members()).machine();
    }

    String anyRing() {
        return random.pick(store.ringNames());
    }

    int anySite() {
        return random.nextInt(world.sites().size());
    }

    void note(int site, String what) {
        world.trace().note(world.sites().get(site), () -> what);
    }

    void later(long nanos, Runnable action) {
        world.timeline().after(nanos, () -> {
            if (!isOver) {
                action.run();
            }
        });
    }
}
