package dev.decant.core.lease;

import dev.decant.core.Event;
import dev.decant.core.ProtocolSettings;
import dev.decant.core.Safeguard;
import dev.decant.core.flow.Async;
import dev.decant.core.flow.Routine;
import dev.decant.core.port.Line;
import dev.decant.core.port.Loop;
import dev.decant.core.port.Ports;
import dev.decant.core.port.Unavailable;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A server's right to trust its cache, renewed with every heartbeat. */
public final class Lease {
    /** A moment by both clocks, because the monotonic one may stand still while the machine is suspended. */
    private record Moment(long nanos, long wallMicros) {
        static Moment now(Loop loop) {
            return new Moment(loop.nanos(), loop.wallMicros());
        }

        boolean isWithin(Duration duration, Loop loop) {
            long limit = duration.toNanos();
            return loop.nanos() - nanos < limit
                    && (loop.wallMicros() - wallMicros < limit / 1000 || !Safeguard.WALL_CLOCK_LEASE.holds());
        }
    }

    private final Ports ports;
    private final ProtocolSettings settings;
    private final String run;
    private final ViewCache cache;
    private final Roster roster;
    private final Bulletin bulletin;
    private final Routine heartbeats;
    private final Supplier<byte[]> report;
    private final Map<String, Long> applied = new TreeMap<>();
    private Optional<Moment> renewed = Optional.empty();
    private CompletableFuture<Void> nextRenewal = new CompletableFuture<>();
    private long counter;
    private boolean rung;

    /** @param report gives what else goes out with each heartbeat */
    public Lease(Ports ports, ProtocolSettings settings, String run, ViewCache cache, Supplier<byte[]> report) {
        this.ports = ports;
        this.settings = settings;
        this.run = run;
        this.cache = cache;
        this.roster = new Roster(ports, settings.limits());
        this.bulletin = new Bulletin(ports, settings.limits());
        this.heartbeats = new Routine(ports, settings.limits()::heartbeat, this::round);
        this.report = report;
    }

    public void start() {
        ports.doorbell().onRing(() -> {
            rung = true;
            heartbeats.hurry();
        });
        heartbeats.start();
    }

    /** The lease ends here before the roster says so, or a mover would go on while this server still answers. */
    public CompletableFuture<Void> giveUp() {
        heartbeats.stop();
        renewed = Optional.empty();
        return roster.leave(run, counter);
    }

    public boolean holds() {
        return renewed.isPresent() && renewed.get().isWithin(settings.lease(), ports.loop());
    }

    /** Done at the next renewal, if that comes soon enough for a request to wait for it. */
    public CompletableFuture<Void> renewal() {
        CompletableFuture<Void> renewal = nextRenewal.copy();
        ports.loop()
                .after(
                        settings.limits().leaseWait(),
                        () -> renewal.completeExceptionally(new Unavailable("server " + settings.name()
                                + " has no lease: it cannot reach the catalog in " + settings.site())));
        return renewal;
    }

    /** After a ring, reading first lets this very heartbeat tell the mover what it waits for. */
    private CompletableFuture<Void> round() {
        CompletableFuture<Boolean> early = rung ? applyBulletin() : CompletableFuture.completedFuture(false);
        rung = false;
        return early.thenCompose(ignored -> heartbeats.isStarted() ? renew() : Async.done());
    }

    /** The time is noted first: the lease must not outlast what the bulletin said, however long the calls take. */
    private CompletableFuture<Void> renew() {
        Moment noted = Moment.now(ports.loop());
        Roster.Heartbeat heartbeat =
                new Roster.Heartbeat(settings.lease(), ports.doorbell().address(), applied, report.get());
        return roster.beat(run, ++counter, heartbeat)
                .thenCompose(written -> applyBulletin())
                .thenAccept(foundNews -> {
                    extend(noted);
                    if (foundNews) {
                        heartbeats.hurry();
                    }
                });
    }

    private void extend(Moment noted) {
        if (!heartbeats.isStarted()) {
            return;
        }
        if (renewed.isPresent() && !holds()) {
            ports.witness().saw(Event.LEASE_LAPSED, run, "");
        }
        // A whole log may have appeared and been erased meanwhile, and left no gap to see.
        boolean longLapse = renewed.filter(
                        last -> last.isWithin(settings.limits().longLapse(), ports.loop()))
                .isEmpty();
        if (longLapse && Safeguard.FLUSH_AFTER_LAPSE.holds()) {
            cache.markAllStale("after a long lapse");
        }
        renewed = Optional.of(noted);
        CompletableFuture<Void> waiting = nextRenewal;
        nextRenewal = new CompletableFuture<>();
        waiting.complete(null);
    }

    /** Marks what has been announced as stale, and says whether there was anything. */
    private CompletableFuture<Boolean> applyBulletin() {
        return bulletin.heads().thenCompose(heads -> {
            applied.keySet().retainAll(heads.stream().map(Line::key).toList());
            List<Line> ahead = heads.stream()
                    .filter(head -> head.stamp() > appliedOf(head))
                    .toList();
            return Async.map(
                            ahead,
                            head -> bulletin.since(appliedOf(head), head).thenAccept(tables -> apply(head, tables)))
                    .thenApply(all -> !ahead.isEmpty());
        });
    }

    private void apply(Line head, Optional<Collection<String>> tables) {
        if (tables.isPresent()) {
            tables.get().forEach(cache::markStale);
        } else if (Safeguard.FLUSH_AT_GAP.holds()) {
            cache.markAllStale("a gap in the log of " + head.key());
        }
        applied.put(head.key(), head.stamp());
    }

    private long appliedOf(Line head) {
        return applied.getOrDefault(head.key(), 0L);
    }
}
