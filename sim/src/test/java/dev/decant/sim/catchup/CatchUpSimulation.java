package dev.decant.sim.catchup;

import dev.decant.sim.machine.EventQueue;
import dev.decant.sim.machine.SeededRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Two sites of three replicas, each running the real catch-up protocol, while up to two of them at once have lost
 * something from their disks. A write is just a number, and a disk a set of them.
 *
 * <p>The check: any two replicas of a site that answer reads hold between them every write that the site acknowledged.
 */
final class CatchUpSimulation {
    /** What the protocol goes by. To take one away, the port hides it. */
    enum Evidence {
        A_PEER_RESTARTED,
        A_PEER_IS_BEHIND,
        WRITES_ARE_UNDER_WAY,
        LEASES_STILL_RUN,
        THE_OTHER_SITE,
        /** No row may rest on these: a copy can be too late for any witness to have seen its disk get further. */
        GENERATIONS
    }

    static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(4);
    static final Duration LEASE = Duration.ofSeconds(40);

    private static final int MOST_LOST_DISKS = 2;
    private static final Duration FAULT_PERIOD = Duration.ofMinutes(3);
    private static final Duration RECOVERY_PERIOD = Duration.ofMinutes(10);

    final EventQueue time = new EventQueue();
    final SeededRandom random;
    final Evidence hidden;
    final boolean holdsCatalog;
    final List<SimulatedReplica> replicas = new ArrayList<>();
    boolean cut;

    private final double missedWrites;
    private final List<BitSet> acknowledged = List.of(new BitSet(), new BitSet());
    private final BitSet lostOnce = new BitSet();
    /** Lost by two replicas, at a time when no other had it. Nothing can bring those back. */
    private final BitSet beyondHelp = new BitSet();

    /** Writes that never leave their site, and that count for a lease from their start, however many disks are lost. */
    private final BitSet heartbeats = new BitSet();

    private int writes;
    private String violation;

    /** @param hidden null for the whole protocol */
    CatchUpSimulation(long seed, Evidence hidden) {
        this(seed, hidden, hidden == Evidence.LEASES_STILL_RUN);
    }

    CatchUpSimulation(long seed, Evidence hidden, boolean holdsCatalog) {
        this.holdsCatalog = holdsCatalog;
        this.random = new SeededRandom(seed);
        this.hidden = hidden;
        this.missedWrites = random.oneOf(0.0, 0.1, 0.4);
        IntStream.range(0, 6).forEach(n -> replicas.add(new SimulatedReplica(this, n / 3, "node" + n)));
    }

    /** The first promise that was broken. */
    Optional<String> run() {
        repeat(Duration.ofMillis(50), Duration.ofSeconds(5), this::write);
        repeat(Duration.ofMillis(20), Duration.ofSeconds(random.oneOf(5, 20, 60)), this::injectFault);
        pass(FAULT_PERIOD);
        cut = false;
        pass(RECOVERY_PERIOD);
        if (violation == null && !replicas.stream().allMatch(SimulatedReplica::answersReads)) {
            violation = "a replica never caught up";
        }
        return Optional.ofNullable(violation);
    }

    /** Only on request, since it would take most of a run's time. */
    void keepCallingTheRoll() {
        replicas.forEach(SimulatedReplica::callTheRoll);
        time.after(Duration.ofSeconds(2).toNanos(), this::keepCallingTheRoll);
    }

    void pass(Duration duration) {
        for (long end = time.now() + duration.toNanos(); violation == null && time.step(end); ) {}
    }

    private void repeat(Duration least, Duration most, Runnable action) {
        if (time.now() < FAULT_PERIOD.toNanos()) {
            action.run();
            time.after(random.between(least, most), () -> repeat(least, most, action));
        }
    }

    /** A replica that misses it gets no hint. */
    private void write() {
        int write = writes++;
        int site = random.nextInt(2);
        long deadline = time.now() + REQUEST_TIMEOUT.toNanos();
        int[] acks = {0};
        if (holdsCatalog && random.chance(0.2)) {
            heartbeats.set(write);
            time.after(LEASE.toNanos(), () -> acknowledged.get(site).clear(write));
        }
        for (SimulatedReplica replica : replicas) {
            time.after(random.between(Duration.ofMillis(1), REQUEST_TIMEOUT.multipliedBy(2)), () -> {
                boolean local = replica.site == site;
                boolean arrives = (local || (!cut && !heartbeats.get(write))) && !random.chance(missedWrites);
                if (arrives && replica.take(write) && local && ++acks[0] == 2 && time.now() < deadline) {
                    acknowledged.get(site).set(write);
                    check();
                }
            });
        }
    }

    /** Mostly in one site, where faults have to meet to matter. */
    private void injectFault() {
        SimulatedReplica victim = replicas.get(random.nextInt(random.chance(0.8) ? 3 : 6));
        long others = replicas.stream()
                .filter(replica -> replica != victim && replica.lacksWhatItHad())
                .count();
        switch (random.nextInt(others < MOST_LOST_DISKS ? 9 : 5)) {
            case 0 -> cut = !cut;
            case 1 -> victim.kill();
            case 2 -> victim.losePower();
            case 3 -> victim.copyDisk();
            case 4 -> sameSite(victim).forEach(SimulatedReplica::losePower);
            case 5 -> victim.emptyDisk();
            case 6 -> victim.findDamagedFile();
            case 7 -> victim.putBackOldDisk();
            default -> victim.putBackOldDiskAndReboot();
        }
    }

    List<SimulatedReplica> sameSite(SimulatedReplica one) {
        return replicas.stream().filter(replica -> replica.site == one.site).toList();
    }

    void noteLost(BitSet lost) {
        lost.stream()
                .filter(write -> !heartbeats.get(write))
                .filter(write -> lostOnce.get(write) && replicas.stream().noneMatch(it -> it.disk.get(write)))
                .forEach(beyondHelp::set);
        lostOnce.or(lost);
    }

    void check() {
        List<SimulatedReplica> answering =
                replicas.stream().filter(SimulatedReplica::answersReads).toList();
        for (SimulatedReplica one : answering) {
            answering.stream()
                    .filter(other -> other != one && other.site == one.site)
                    .forEach(other -> check(one, other));
        }
    }

    private void check(SimulatedReplica one, SimulatedReplica other) {
        BitSet missing = (BitSet) acknowledged.get(one.site).clone();
        List.of(one.disk, other.disk, beyondHelp).forEach(missing::andNot);
        if (!missing.isEmpty() && violation == null) {
            violation = "at %d ms, %s and %s would answer without the writes %s"
                    .formatted(time.now() / 1_000_000, one.name, other.name, missing);
        }
    }
}
