package dev.decant.sim.store;

import dev.decant.sim.machine.EventQueue;
import dev.decant.sim.machine.SeededRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/** Writes on their way to replicas that no caller waits for: across links that lag or are cut, and as hints. */
public final class Replication {
    private static final long ONE_WAY_NANOS = 35_000_000;
    private static final long REPLAY_NANOS = 10_000_000_000L;
    private static final Duration SOONEST = Duration.ofMillis(1);

    private final class Shipment implements Runnable {
        final Ring ring;
        final int from;
        final int to;
        final int replicas;
        final IntConsumer write;

        Shipment(Ring ring, int from, int to, int replicas, IntConsumer write) {
            this.ring = ring;
            this.from = from;
            this.to = to;
            this.replicas = replicas;
            this.write = write;
        }

        @Override
        public void run() {
            if (!underWay.remove(this) || ring.fences(to, from)) {
                return;
            }
            if (!cut[from][to] && ring.health(to) == Ring.Health.UP) {
                write.accept(replicas);
            } else if (!random.chance(faultRates.get().lostHints())) {
                hints.add(this);
            }
        }
    }

    private final EventQueue timeline;
    private final SeededRandom random;
    private final Supplier<FaultRates> faultRates;
    private final int sites;
    private final boolean[][] cut;
    private final Set<Shipment> underWay = new LinkedHashSet<>();
    private List<Shipment> hints = new ArrayList<>();

    Replication(EventQueue timeline, SeededRandom random, Supplier<FaultRates> faultRates, int sites) {
        this.timeline = timeline;
        this.random = random;
        this.faultRates = faultRates;
        this.sites = sites;
        cut = new boolean[sites][sites];
    }

    /** Whether what the first site sends is lost. The other direction is a link of its own. */
    public void setCut(int from, int to, boolean isCut) {
        cut[from][to] = isCut && from != to;
    }

    /** Sets both directions between the site and all others. */
    public void cutOff(int site, boolean outward, boolean inward) {
        for (int other = 0; other < sites; other++) {
            setCut(site, other, outward);
            setCut(other, site, inward);
        }
    }

    /** Tries again what could not be delivered. */
    public void replayHints() {
        List<Shipment> waiting = hints;
        hints = new ArrayList<>();
        waiting.forEach(hint -> dispatch(hint, random.nextLong(REPLAY_NANOS)));
    }

    public void loseHints() {
        hints.clear();
    }

    /** Whatever is still under way, however slow, arrives now. */
    public void hurry() {
        replayHints();
        List.copyOf(underWay).forEach(Shipment::run);
    }

    void mendCuts() {
        Arrays.stream(cut).forEach(row -> Arrays.fill(row, false));
    }

    boolean connects(int site, int other) {
        return !cut[site][other] && !cut[other][site];
    }

    /** The rest of a write that a quorum of its site is getting. */
    void follow(Ring ring, int site, int remaining, IntConsumer write) {
        FaultRates now = faultRates.get();
        for (int to = 0; to < sites; to++) {
            int replicas = ring.fences(site, to) ? 0 : remaining & Replicas.ofSite(to);
            int missed = to == site || random.chance(now.misses() / 2) ? replicas & missable(site, to) : 0;
            if (missed != 0 && !random.chance(now.lostHints())) {
                dispatch(new Shipment(ring, site, to, missed, write), random.nextLong(REPLAY_NANOS));
            }
            if (replicas != missed) {
                long travel = ONE_WAY_NANOS + random.nextLong(ONE_WAY_NANOS) + ring.lagNanos(to);
                dispatch(new Shipment(ring, site, to, replicas & ~missed, write), travel);
            }
        }
    }

    /** Another site may miss a write on any of its replicas, even on all: nobody waited for it. */
    private int missable(int site, int to) {
        return to == site ? Replicas.ofSite(to) : random.nextInt(1 << Replicas.MOST);
    }

    /** A write that failed. */
    void scatter(Ring ring, int site, int home, IntConsumer write) {
        for (int to = 0; to < sites; to++) {
            int replicas = home & Replicas.ofSite(to) & random.nextInt(1 << Replicas.MOST);
            if (replicas != 0 && !ring.fences(site, to) && random.chance(0.7)) {
                long delay = random.between(SOONEST, faultRates.get().lateness());
                dispatch(new Shipment(ring, site, to, replicas, write), delay);
            }
        }
    }

    private void dispatch(Shipment shipment, long delay) {
        underWay.add(shipment);
        timeline.after(delay, shipment);
    }
}
