package dev.decant.protocol.lease;

import dev.decant.protocol.ProcessIdentity;
import dev.decant.protocol.Safeguard;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.LeaseStart;
import dev.decant.protocol.support.PeriodicTask;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A server's right to trust its cache, which it renews with a heartbeat. */
public final class ServerLease {
    private static final int RENEWALS_PER_LEASE = 4;

    private final Ports ports;
    private final ProcessIdentity settings;
    private final String run;
    private final ViewCache cache;
    private final ServerRegistry registry;
    private final InvalidationLog invalidations;
    private final PeriodicTask heartbeats;

    private final Map<String, Long> applied = new TreeMap<>();
    private Optional<LeaseStart> renewed = Optional.empty();
    private CompletableFuture<Void> nextRenewal = new CompletableFuture<>();
    private OptionalLong renewedIn = OptionalLong.empty();
    private long counter;
    private boolean woken;

    public ServerLease(Ports ports, ProcessIdentity settings, String run, ViewCache cache) {
        this.ports = ports;
        this.settings = settings;
        this.run = run;
        this.cache = cache;
        this.registry = new ServerRegistry(ports, settings.limits());
        this.invalidations = new InvalidationLog(ports, settings.limits());
        this.heartbeats = new PeriodicTask(ports, settings.limits()::heartbeat, this::round);
    }

    public void start() {
        ports.wakeup().onWakeup(this::wake);
        heartbeats.start();
    }

    /** The lease ends here before the server registry says so, or a mover would go on while this server still answers. */
    public CompletableFuture<Void> giveUp() {
        heartbeats.stop();
        renewed = Optional.empty();
        return registry.leave(run, counter);
    }

    public boolean holds() {
        return renewed.isPresent() && renewed.get().isWithin(settings.lease());
    }

    /** Done at the next renewal, if that comes soon enough for a request to wait for it. */
    public CompletableFuture<Void> renewal() {
        CompletableFuture<Void> renewal = nextRenewal.copy();
        ports.loop()
                .after(
                        settings.limits().leaseWait(),
                        () -> renewal.completeExceptionally(new Unavailable("server " + settings.name()
                                + " has no lease: it cannot reach the catalog in " + settings.site()
                                + (heartbeats.isStarted() ? "" : ", or that site is still joining"))));
        return renewal;
    }

    private void wake() {
        woken = true;
        heartbeats.hurry();
    }

    /**
     * Movers wake a server when they need it. Reading first lets this very heartbeat tell them what they wait for. But a renewal that is due
     * goes before that: in a burst of moves the server is always woken, and its calls are slowest.
     */
    private CompletableFuture<Void> round() {
        if (isRenewalDue()) {
            return renew();
        }
        if (!woken) {
            return Async.done();
        }
        woken = false;
        return applyInvalidations().thenCompose(foundAny -> {
            if (!heartbeats.isStarted()) {
                return Async.done();
            }
            return isRenewalDue() ? renew() : beat();
        });
    }

    private boolean isRenewalDue() {
        return renewed.isEmpty() || !renewed.get().isWithin(settings.lease().dividedBy(RENEWALS_PER_LEASE));
    }

    /** The time is noted first: the lease must not outlast what the invalidation log said, however long the calls take. */
    private CompletableFuture<Void> renew() {
        LeaseStart noted = new LeaseStart(ports.loop(), ports.metadata());
        OptionalLong epoch = ports.metadata().siteEpoch();
        return beat().thenCompose(written -> applyInvalidations()).thenAccept(foundAny -> {
            extend(noted, epoch);
            if (foundAny || woken) {
                wake();
            }
        });
    }

    private CompletableFuture<Void> beat() {
        return registry.beat(
                run,
                ++counter,
                new ServerRegistry.Heartbeat(
                        settings.lease(),
                        ports.wakeup().address(),
                        applied,
                        ports.loop().wallMicros()));
    }

    private void extend(LeaseStart noted, OptionalLong epoch) {
        if (!heartbeats.isStarted()) {
            return;
        }
        if (renewed.isPresent() && !holds()) {
            ports.events().record(Event.LEASE_LAPSED, run, "");
        }
        // A log may have appeared meanwhile and left no gap to see: erased for its age, or lost with the site's disks.
        boolean isNothingLost = holds()
                || (renewedIn.isPresent() && renewedIn.equals(ports.metadata().siteEpoch()));
        boolean keptUp = isNothingLost
                && renewed.isPresent()
                && renewed.get().isWithin(settings.limits().logKeep().dividedBy(2));
        if (!keptUp && Safeguard.FLUSH_AFTER_LAPSE.holds()) {
            cache.markAllStale("after a lapse");
        }
        renewed = Optional.of(noted);
        renewedIn = epoch;
        CompletableFuture<Void> waiting = nextRenewal;
        nextRenewal = new CompletableFuture<>();
        waiting.complete(null);
    }

    /** Marks what has been announced as stale, and says whether there was anything. */
    private CompletableFuture<Boolean> applyInvalidations() {
        return invalidations.heads().thenCompose(heads -> {
            applied.keySet().retainAll(heads.stream().map(MetadataRow::key).toList());
            List<MetadataRow> ahead = heads.stream()
                    .filter(head -> head.stamp() > appliedOf(head))
                    .toList();
            return Async.map(
                            ahead,
                            head -> invalidations
                                    .since(appliedOf(head), head)
                                    .thenAccept(tables -> apply(head, tables)))
                    .thenApply(all -> !ahead.isEmpty());
        });
    }

    private void apply(MetadataRow head, Optional<Collection<String>> tables) {
        if (tables.isPresent()) {
            tables.get().forEach(cache::markStale);
        } else if (Safeguard.FLUSH_AT_GAP.holds()) {
            cache.markAllStale("a gap in the log of " + head.key());
        }
        applied.put(head.key(), head.stamp());
    }

    private long appliedOf(MetadataRow head) {
        return applied.getOrDefault(head.key(), 0L);
    }
}
