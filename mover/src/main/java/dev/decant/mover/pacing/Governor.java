package dev.decant.mover.pacing;

import dev.decant.mover.config.Limits;
import dev.decant.mover.membership.MoverMembership;
import dev.decant.mover.pacing.RequestTimer.LatencySample;
import dev.decant.protocol.lease.ServerRegistry;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.PeriodicTask;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Sets one mover's {@link Pace} by what its site's servers say of their clients. Every mover of the site hears the
 * same, so they speed up and slow down together. The {@link Convoy} keeps them from running ahead of another site.
 */
public final class Governor {
    /** A lap is heard of up to this many heartbeats after it began. */
    private static final int LAG = 4;

    /** A repair's page spends its time on the way to other sites, so it takes many to keep the stores busy. */
    private static final int REPAIR_LANES = 16;

    private static final int MOST_LEAD = 2;

    /** A copy crawls when it is this many times slower than it began. */
    private static final int CRAWL = 2;

    private final Limits limits;
    private final MoverMembership membership;
    private final LongSupplier cap;
    private final ServerRegistry registry;
    private final Throttle throttle;
    private final Convoy convoy;
    private final Breaks breaks;
    private final Pace pace;
    private final RepairThrottle repairThrottle;
    private final Pace repairPace;
    private final PeriodicTask routine;

    private int idleBeats;
    private boolean hasClients;

    /** @param cap an operator's limit on this mover's bytes a second */
    public Governor(Ports ports, Limits limits, MoverMembership membership, String run, LongSupplier cap) {
        ProtocolLoop loop = ports.loop();
        this.limits = limits;
        this.membership = membership;
        this.cap = cap;
        this.registry = new ServerRegistry(ports, limits);
        this.throttle = new Throttle(limits);
        this.convoy = new Convoy(ports, limits, run);
        this.breaks = new Breaks(loop, limits);
        this.pace = new Pace(loop, limits.lanes(), () -> isListening() ? 0 : Math.min(cap.getAsLong(), share()));
        this.repairThrottle = new RepairThrottle(limits);
        this.repairPace = new Pace(loop, REPAIR_LANES, repairThrottle::bytesPerSecond);
        this.routine = new PeriodicTask(ports, limits::heartbeat, this::round);
    }

    public Pace pace() {
        return pace;
    }

    /** Done when the next move or purge may begin. An operator's cap is on bytes, so under one they pay as much less. */
    public CompletableFuture<?> opening() {
        return pace.pay(() -> (long) (limits.bytesWorthSteps() * Math.min(1, (double) cap.getAsLong() / share())));
    }

    /** For repairs that someone waits for. */
    public Pace repairPace() {
        return repairPace;
    }

    public List<PeriodicTask> routines() {
        return List.of(routine, convoy.routine());
    }

    private long share() {
        return siteRate() / (1 + membership.othersCopying());
    }

    private long siteRate() {
        return Math.min(throttle.bytesPerSecond(), convoy.slowest().orElse(Pace.UNLIMITED));
    }

    private CompletableFuture<Void> round() {
        return registry.read().thenAccept(servers -> {
            LatencySample sample = latestSamples(servers);
            paceRepairs(sample);
            Pace.Use use = pace.look();
            boolean copying = use.worked() || (use.heldBack() && !isListening() && cap.getAsLong() > 0);
            membership.setCopying(copying);
            idleBeats = copying || membership.othersCopying() > 0 ? 0 : Math.min(LAG + 1, idleBeats + 1);
            hasClients = Throttle.hasClients(sample);
            breaks.beat((use.heldBack() || convoy.slowest().isPresent())
                    && siteRate() < limits.firstBytesPerSecond() / CRAWL);

            if (idleBeats > LAG && (isListening() || convoy.slowest().isEmpty())) {
                throttle.quiet(sample);
                breaks.quiet();
            } else if (copying && !isListening()) {
                steer(sample, use.heldBack() && share() < cap.getAsLong());
            }
        });
    }

    /** Behind a slower site the rate may still rise a little, or every site's bad moments would lower it in turn. */
    private void steer(LatencySample sample, boolean heldBack) {
        throttle.busy(sample, heldBack && throttle.bytesPerSecond() / MOST_LEAD < siteRate());
        if (heldBack) {
            convoy.heldBackAt(throttle.bytesPerSecond());
        }
    }

    private void paceRepairs(LatencySample sample) {
        Pace.Use use = repairPace.look();
        if (use.worked() || use.heldBack()) {
            repairThrottle.busy(sample);
        } else {
            repairThrottle.idle(sample);
        }
    }

    private LatencySample latestSamples(List<ServerRegistry.Server> servers) {
        LatencySample site = LatencySample.empty();
        servers.stream()
                .filter(server -> server.still().compareTo(limits.heartbeat().multipliedBy(2)) < 0)
                .forEach(server ->
                        site.add(LatencySample.fromBytes(server.heartbeat().report())));
        return site;
    }

    private boolean isListening() {
        return hasClients && breaks.isOn();
    }
}
