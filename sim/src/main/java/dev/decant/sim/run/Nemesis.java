package dev.decant.sim.run;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;

import dev.decant.operations.role.ServerRole;
import dev.decant.sim.Deployment;
import dev.decant.sim.SimulatedProcess;
import dev.decant.sim.World;
import dev.decant.sim.check.PurgeChecker;
import dev.decant.sim.machine.Clocks;
import dev.decant.sim.machine.Machine;
import dev.decant.sim.machine.SeededRandom;
import dev.decant.sim.machine.Trace;
import dev.decant.sim.store.NodeLogs;
import dev.decant.sim.store.Ring;
import dev.decant.sim.store.Store;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The large faults. Each run has only some kinds, so that no kind hides the races of another. */
final class Nemesis {
    /** The design lets clocks differ in rate by a tenth. */
    private static final double MOST_DRIFT = 0.04;

    private final Deployment deployment;
    private final PurgeChecker purgeChecker;
    private final World world;
    private final SeededRandom random;
    private final Store store;
    private final Duration longest;
    private final long meanGapNanos;
    private final List<Runnable> kinds = new ArrayList<>();
    private long furthestAheadMicros;
    private boolean isOver;

    Nemesis(Deployment deployment, PurgeChecker purgeChecker, boolean onlyBetweenSites) {
        this.purgeChecker = purgeChecker;
        this.deployment = deployment;
        world = deployment.world();
        random = world.random();
        store = world.store();
        longest = ofSeconds(random.oneOf(3, 3, 15, 60));
        meanGapNanos = ofMillis(random.oneOf(1_000, 4_000, 15_000)).toNanos();
        // A lease cannot outlive both a sleep and a wall clock that steps back by just as much. The design says so.
        Runnable clockFault = random.<Runnable>oneOf(this::suspend, this::stepClock);
        Stream<Runnable> gentle = Stream.of(
                this::cutSite,
                this::lag,
                this::turnReads,
                this::repairRing,
                this::drift,
                this::loseLogs,
                this::trimLogs,
                this::silenceLog);
        Stream<Runnable> harsh = Stream.of(
                clockFault,
                this::pause,
                this::crash,
                this::stopGently,
                this::isolate,
                this::failRing,
                this::replaceNode,
                this::loseCatalog);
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
        anyMachine().suspend(aWhile());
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
            machine.accept(server.role()::stop);
            world.timeline().after(random.nextLong(ofSeconds(3).toNanos()), () -> {
                machine.crash();
                server.restart();
            });
        }
    }

    private void isolate() {
        Machine machine = anyMachine();
        machine.setLink(random.oneOf(Machine.Link.MUTE, Machine.Link.DEAF));
        later(aWhile(), () -> machine.setLink(Machine.Link.UP));
    }

    private void stepClock() {
        step(anyMachine(), skew());
    }

    private void step(Machine machine, long step) {
        world.trace().note(machine, () -> "has its wall clock STEPPED by " + Trace.range(step));
        machine.clocks().stepWall(step);
        furthestAheadMicros = Math.max(furthestAheadMicros, machine.clocks().aheadMicros());
        purgeChecker.clocksDisagree();
    }

    private void drift() {
        anyMachine().clocks().drift(1 + random.oneOf(-MOST_DRIFT, MOST_DRIFT));
    }

    private void cutSite() {
        int site = anySite();
        boolean outward = random.chance(0.75);
        boolean inward = !outward || random.chance(0.67);
        note(site, "is CUT OFF" + (outward == inward ? "" : outward ? ", outward only" : ", inward only"));
        store.replication().cutOff(site, outward, inward);
        later(aWhile(), () -> {
            note(site, "is connected again");
            store.replication().cutOff(site, false, false);
            store.replication().replayHints();
        });
    }

    private void lag() {
        Ring ring = random.pick(store.rings());
        int site = anySite();
        long lag = random.between(ofSeconds(30), ofMinutes(10));
        note(site, "LAGS by " + Trace.range(lag) + " on ring " + ring);
        ring.setLag(site, lag);
        later(2 * aWhile(), () -> ring.setLag(site, 0));
    }

    private void failRing() {
        Ring ring = random.pick(store.rings());
        int site = anySite();
        Ring.Health health = random.oneOf(Ring.Health.DEAD, Ring.Health.FULL);
        note(site, "has ring " + ring + " " + health);
        ring.setHealth(site, health);
        later(aWhile(), () -> {
            note(site, "has ring " + ring + " back");
            ring.setHealth(site, Ring.Health.UP);
            store.replication().replayHints();
        });
    }

    private void turnReads() {
        int site = anySite();
        note(site, "turns its reads to other replicas");
        store.rings().forEach(ring -> ring.turnReads(site));
    }

    private void repairRing() {
        Ring ring = random.pick(store.rings());
        world.trace().note(ring, () -> "is REPAIRED by the store");
        ring.repair();
    }

    private void replaceNode() {
        Ring ring = random.pick(store.rings());
        int site = anySite();
        note(site, "loses a node of ring " + ring + ", and its hints");
        ring.replaceNode(site, random.nextInt(3));
        store.replication().loseHints();
    }

    /** What the protocol keeps in this site alone is gone. The catalog's nodes stay shut until every lease has lapsed. */
    private void loseCatalog() {
        Ring catalog = store.ring(Store.CATALOG);
        if (!catalog.isOpenEverywhere() || random.chance(0.5)) {
            return;
        }
        int site = anySite();
        note(site, "LOSES ITS CATALOG'S DISKS");
        Duration lease = deployment.shape().lease();
        catalog.setShut(site, true);
        store.loseSitePartitions(
                site, name -> name.matches("roster|movers|bulletin.*|baselines#.*|proofs#.*|disks#.*"));
        world.timeline().after(lease.plus(lease.dividedBy(5)).toNanos(), () -> catalog.setShut(site, false));
    }

    /** One node restarts uncleanly, or a whole site does. */
    private void loseLogs() {
        Ring ring = random.pick(store.rings());
        int site = anySite();
        for (int node : someNodes()) {
            note(site, "loses the change log of node " + node + " of ring " + ring);
            ring.logs().restartNode(site, node);
        }
    }

    private void trimLogs() {
        Ring ring = random.pick(store.rings());
        int site = anySite();
        for (int node : someNodes()) {
            note(site, "overflows the change log of node " + node + " of ring " + ring);
            ring.logs().trim(site, node);
        }
    }

    private void silenceLog() {
        Ring ring = random.pick(store.rings());
        int site = anySite();
        int node = random.nextInt(NodeLogs.NODES_PER_SITE);
        note(site, "cannot read the change log of node " + node + " of ring " + ring);
        ring.logs().setSilent(site, node, true);
        later(aWhile(), () -> ring.logs().setSilent(site, node, false));
    }

    private int[] someNodes() {
        return random.chance(0.5)
                ? new int[] {random.nextInt(NodeLogs.NODES_PER_SITE)}
                : IntStream.range(0, NodeLogs.NODES_PER_SITE).toArray();
    }

    private long skew() {
        return random.oneOf(-1, 1) * random.between(ofMillis(10), Duration.ofDays(2));
    }

    private long aWhile() {
        return random.between(longest.dividedBy(30), longest);
    }

    private Machine anyMachine() {
        return random.pick(deployment.members()).machine();
    }

    private int anySite() {
        return random.nextInt(world.sites().size());
    }

    private void note(int site, String what) {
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
