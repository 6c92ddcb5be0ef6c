package dev.decant.sim.catchup;

import dev.decant.protocol.catchup.ReplicaCatchUp;
import dev.decant.protocol.catchup.RollCall;
import dev.decant.protocol.port.ReplicaPeers;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.sim.catchup.CatchUpSimulation.Evidence;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One storage node. After any fault it starts again by itself, sooner or later. */
final class SimulatedReplica {
    /** What it can tell of its disk at a start. */
    private enum Proof {
        INTACT,
        UNPROVEN,
        DAMAGED
    }

    private static final Duration SLOWEST_MESSAGE = Duration.ofMillis(500);
    private static final Duration SLOWEST_STEP = Duration.ofSeconds(10);

    final int site;
    final String name;
    BitSet disk = new BitSet();
    int timesFoundOut;

    private final CatchUpSimulation world;
    private BitSet oldDisk = new BitSet();
    private List<Consumer<RollCall<String>>> oldMemory = List.of();
    private long oldBeginning;
    /** On the disk, like the rows. */
    private Map<String, Long> heardCalls = new HashMap<>();

    private Map<String, Long> oldCalls = Map.of();
    private Proof proof = Proof.INTACT;
    private boolean lacksWhatItHad;
    private int starts;
    /** Null while it is down. */
    private Run run;

    SimulatedReplica(CatchUpSimulation world, int site, String name) {
        this.world = world;
        this.site = site;
        this.name = name;
        this.run = new Run(0);
    }

    boolean answersReads() {
        return run != null && proof == Proof.INTACT;
    }

    boolean lacksWhatItHad() {
        return lacksWhatItHad;
    }

    /** It takes writes also while it catches up. */
    boolean take(int write) {
        if (run != null) {
            disk.set(write);
        }
        return run != null;
    }

    /** It does not start again by itself. */
    void stop() {
        run = null;
        starts++;
    }

    void kill() {
        stop();
        int start = starts;
        world.time.after(world.random.between(Duration.ofMillis(10), SLOWEST_STEP), () -> {
            if (start == starts) {
                run = new Run(world.time.now());
                run.catchUp(new ReplicaCatchUp(run, proof == Proof.DAMAGED));
            }
        });
    }

    void losePower() {
        proof = proof == Proof.DAMAGED ? proof : Proof.UNPROVEN;
        kill();
    }

    void copyDisk() {
        oldDisk = (BitSet) disk.clone();
        oldCalls = Map.copyOf(heardCalls);
        if (run != null) {
            oldBeginning = run.began;
            oldMemory = List.copyOf(run.memory);
        }
    }

    void emptyDisk() {
        heardCalls.clear();
        replaceDisk(new BitSet(), Proof.DAMAGED);
    }

    void findDamagedFile() {
        BitSet rest = new BitSet();
        disk.stream().filter(write -> world.random.chance(0.7)).forEach(rest::set);
        replaceDisk(rest, Proof.DAMAGED);
    }

    void putBackOldDisk() {
        heardCalls = new HashMap<>(oldCalls);
        replaceDisk((BitSet) oldDisk.clone(), Proof.DAMAGED);
    }

    void putBackOldDiskAndReboot() {
        heardCalls = new HashMap<>(oldCalls);
        replaceDisk((BitSet) oldDisk.clone(), Proof.UNPROVEN);
    }

    /** A snapshot of the running machine is resumed, so no process starts. */
    void putBackOldDiskAndMemory() {
        heardCalls = new HashMap<>(oldCalls);
        disk = (BitSet) oldDisk.clone();
        lacksWhatItHad = true;
        run = new Run(oldBeginning);
        oldMemory.forEach(run::remember);
    }

    /** The greatest call that it remembers of that node. */
    long heardFrom(SimulatedReplica caller) {
        return heardCalls.getOrDefault(caller.name, 0L);
    }

    /** Calls and answers are late, and some are lost. */
    void callTheRoll() {
        if (run != null) {
            world.replicas.stream().filter(peer -> peer != this).forEach(run::call);
        }
    }

    private void replaceDisk(BitSet next, Proof shown) {
        BitSet lost = disk;
        lost.andNot(next);
        disk = next;
        proof = shown;
        lacksWhatItHad = true;
        world.noteLost(lost);
        kill();
    }

    private final class Run implements ReplicaPeers {
        private final int id = starts;
        private final long began;

        private final RollCall<String> roll;
        /** All that has changed the roll, so that a snapshot can be made of it. */
        private final List<Consumer<RollCall<String>>> memory = new ArrayList<>();

        Run(long began) {
            this.began = began;
            this.roll = new RollCall<>(began);
        }

        void remember(Consumer<RollCall<String>> change) {
            change.accept(roll);
            memory.add(change);
        }

        void call(SimulatedReplica peer) {
            long call = roll.callTo(peer.name);
            // It is on its way even if this run ends.
            world.time.after(world.random.between(Duration.ofMillis(1), SLOWEST_STEP), () -> {
                if (peer.run != null && (peer.site == site || !world.cut) && world.random.chance(0.9)) {
                    long answer = peer.heardCalls.merge(name, call, Math::max);
                    later(SLOWEST_STEP, () -> answer).thenAccept(heard -> hear(peer.name, heard));
                }
            });
        }

        private void hear(String witness, long answer) {
            memory.add(own -> own.accept(witness, answer));
            if (!roll.accept(witness, answer)) {
                timesFoundOut++;
                proof = Proof.DAMAGED;
                kill();
            }
        }

        void catchUp(ReplicaCatchUp protocol) {
            if (proof == Proof.INTACT) {
                world.check();
                return;
            }
            protocol.attempt().whenComplete((done, failure) -> {
                if (failure == null) {
                    proof = Proof.INTACT;
                    lacksWhatItHad = false;
                } else if (!(Async.cause(failure) instanceof Unavailable)) {
                    return;
                }
                later(SLOWEST_MESSAGE, () -> null).thenRun(() -> catchUp(protocol));
                world.check();
            });
        }

        @Override
        public List<String> inThisSite() {
            return peers(true);
        }

        @Override
        public List<String> inOtherSites() {
            return peers(false);
        }

        private List<String> peers(boolean near) {
            return world.replicas.stream()
                    .filter(peer -> peer != SimulatedReplica.this && (peer.site == site) == near)
                    .map(peer -> peer.name)
                    .toList();
        }

        @Override
        public CompletableFuture<Status> status(String peer) {
            return later(SLOWEST_MESSAGE, () -> reach(peer))
                    .thenApply(it -> new Status(
                            world.hidden == Evidence.A_PEER_RESTARTED ? 0 : it.run.id,
                            world.hidden == Evidence.A_PEER_IS_BEHIND || it.answersReads()))
                    .thenCompose(status -> later(SLOWEST_MESSAGE, () -> status));
        }

        @Override
        public CompletableFuture<Void> pull(String peer) {
            return later(SLOWEST_STEP, () -> (BitSet) reach(peer).disk.clone())
                    .thenCompose(given -> later(SLOWEST_STEP, () -> given))
                    .thenAccept(given -> disk.or(given));
        }

        /** The other site has always seen the later disk. This one's nodes may have been down, or put back too. */
        @Override
        public CompletableFuture<Void> hearWitnesses(List<String> inTheSitesOf) {
            return later(SLOWEST_MESSAGE, () -> {
                boolean isSeen = !world.cut || world.random.chance(0.3);
                if (lacksWhatItHad && isSeen && world.hidden != Evidence.GENERATIONS) {
                    proof = Proof.DAMAGED;
                    kill();
                    throw new Unavailable("this run has ended");
                }
                if (world.cut && !inTheSitesOf.isEmpty() && !isToldToGoOn()) {
                    throw new Unavailable("waiting for a witness");
                }
                return null;
            });
        }

        @Override
        public boolean isToldToGoOn() {
            return world.hidden == Evidence.THE_OTHER_SITE;
        }

        @Override
        public Duration uptime() {
            return Duration.ofNanos(world.time.now() - began);
        }

        @Override
        public Duration requestTimeout() {
            return world.hidden == Evidence.WRITES_ARE_UNDER_WAY ? Duration.ZERO : CatchUpSimulation.REQUEST_TIMEOUT;
        }

        @Override
        public Duration lease() {
            return world.holdsCatalog && world.hidden != Evidence.LEASES_STILL_RUN
                    ? CatchUpSimulation.LEASE
                    : Duration.ZERO;
        }

        private SimulatedReplica reach(String peer) {
            return world.replicas.stream()
                    .filter(it -> it.name.equals(peer) && it.run != null && (it.site == site || !world.cut))
                    .findAny()
                    .orElseThrow(() -> new Unavailable(peer + " does not answer"));
        }

        /** Never completes if this run has ended by then. */
        private <T> CompletableFuture<T> later(Duration atMost, Supplier<T> step) {
            CompletableFuture<Void> due = new CompletableFuture<>();
            world.time.after(world.random.between(atMost.dividedBy(100), atMost), () -> {
                if (run == this) {
                    due.complete(null);
                }
            });
            return due.thenApply(now -> step.get());
        }
    }
}
