package dev.decant.protocol.lease;

import dev.decant.protocol.ProcessIdentity;
import dev.decant.protocol.Safeguard;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.LeaseStart;
import dev.decant.protocol.support.PeriodicTask;
import java.time.Duration;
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
    /** When the latest renewal began, unless it has failed. */
    private Optional<LeaseStart> tried = Optional.empty();
    /** When the latest heartbeat was sent that is known to be stored. */
    private Optional<LeaseStart> beaten = Optional.empty();
    /** The logs that had news at the last look. */
    private List<String> busyLogs = List.of();

    private long counter;
    private long renewalsBegun;
    private long renewalInForce;
    private long storedCounter;
    private long absences;
    private boolean isAnswering;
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
        ports.wakeup()
                .onNote(received -> HandshakeNote.open(
                                ports.wakeup(),
                                received,
                                server -> server.equals(run) ? ports.wakeup().key() : "")
                        .filter(note -> !note.isAnswer() && heartbeats.isStarted())
                        .ifPresent(this::answerDirectly));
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

    /** A renewal waits for nothing, not even for the last one. So slow calls make renewals overlap, but no more frequent. */
    private CompletableFuture<Void> round() {
        if (tried.filter(it -> it.isWithin(betweenRenewals())).isEmpty()) {
            renew();
        }
        if (woken && !isAnswering) {
            answerMovers();
        }
        return Async.done();
    }

    private Duration betweenRenewals() {
        return settings.lease().dividedBy(RENEWALS_PER_LEASE);
    }

    /** Movers wake a server when they need it. Reading first lets this very heartbeat tell them what they wait for. */
    private void answerMovers() {
        woken = false;
        isAnswering = true;
        CompletableFuture<Void> answer = Async.call(() -> applyInvalidations(List.of()))
                .thenCompose(foundAny -> heartbeats.isStarted() ? beat() : Async.done());
        Async.detach(answer.whenComplete((written, failure) -> {
            isAnswering = false;
            if (woken && failure == null) {
                heartbeats.hurry();
            }
        }));
    }

    /** The answer says just what a heartbeat would. It renews no lease, as the server has not looked at the other logs. */
    private void answerDirectly(HandshakeNote told) {
        Async.detach(applyUpTo(told)
                .thenRun(() -> HandshakeNote.answer(run, told.log(), appliedOf(told.log()))
                        .send(ports.wakeup(), told.answerTo(), ports.wakeup().key())));
    }

    /** After a note that was lost, only the log has the tables in between. */
    private CompletableFuture<?> applyUpTo(HandshakeNote told) {
        long missing = told.number() - appliedOf(told.log());
        if (missing <= 0) {
            return Async.done();
        }
        return told.tables()
                .filter(tables -> missing == 1)
                .<CompletableFuture<?>>map(tables -> cache.loadAhead(tables)
                        .thenAccept(ahead -> apply(told.log(), told.number(), Optional.of(tables), ahead)))
                .orElseGet(() -> applyInvalidations(List.of()));
    }

    /** The time is noted first: the lease must not outlast what the invalidation log said, however long the calls take. */
    private void renew() {
        LeaseStart noted = new LeaseStart(ports.loop(), ports.metadata());
        OptionalLong epoch = ports.metadata().siteEpoch();
        boolean overlaps = tried.isPresent() && renewalInForce < renewalsBegun;
        long number = ++renewalsBegun;
        tried = Optional.of(noted);
        Async.detach(Async.call(() -> beatAndRead(overlaps ? busyLogs : List.of()))
                .whenComplete((foundAny, failure) -> {
                    if (failure != null && number == renewalsBegun) {
                        tried = Optional.empty();
                    }
                })
                .thenAccept(foundAny -> {
                    if (number > renewalInForce && heartbeats.isStarted()) {
                        renewalInForce = number;
                        extend(noted, epoch);
                    }
                    if (foundAny) {
                        wake();
                    }
                }));
    }

    /**
     * A mover passes over a server whose heartbeat has stood still for a lease. So the logs must be read after the new one is stored,
     * unless the server has stayed in sight until then.
     */
    private CompletableFuture<Boolean> beatAndRead(List<String> readAhead) {
        if (!isInSight()) {
            return beat().thenCompose(stored -> applyInvalidations(readAhead));
        }
        long before = absences;
        CompletableFuture<Void> beat = beat();
        CompletableFuture<Boolean> read = applyInvalidations(readAhead);
        Async.detach(read);
        return beat.thenCompose(stored -> absences == before ? read : applyInvalidations(readAhead));
    }

    private boolean isInSight() {
        return beaten.isPresent() && beaten.get().isWithin(settings.lease());
    }

    private CompletableFuture<Void> beat() {
        LeaseStart sent = new LeaseStart(ports.loop(), ports.metadata());
        long number = ++counter;
        ServerRegistry.Heartbeat heartbeat = new ServerRegistry.Heartbeat(
                settings.lease(),
                ports.wakeup().address(),
                applied,
                ports.loop().wallMicros(),
                ports.level().hasReached(FormatLevel.V5) ? ports.wakeup().key() : "");
        return registry.beat(run, number, heartbeat).thenRun(() -> {
            if (!isInSight()) {
                absences++;
            }
            if (number > storedCounter) {
                storedCounter = number;
                beaten = Optional.of(sent);
            }
        });
    }

    private void extend(LeaseStart noted, OptionalLong epoch) {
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

    /**
     * Marks what has been announced as stale, and says whether there was anything.
     *
     * @param readAhead the logs whose new entries are read beside the heads, which saves a call after those
     */
    private CompletableFuture<Boolean> applyInvalidations(List<String> readAhead) {
        Map<String, Long> before = new TreeMap<>(applied);
        return invalidations
                .heads()
                .thenCombine(Async.map(readAhead, this::applyNewEntries), (heads, read) -> heads)
                .thenCompose(heads -> {
                    List<String> withNews = heads.stream()
                            .filter(head -> head.stamp() > before.getOrDefault(head.key(), 0L))
                            .map(MetadataRow::key)
                            .toList();
                    busyLogs = withNews;
                    // A later look may have ended first, and found a log that this one lacks.
                    heads.forEach(head -> before.remove(head.key()));
                    before.forEach(applied::remove);
                    return Async.map(heads, head -> applyUpTo(head)).thenApply(all -> !withNews.isEmpty());
                });
    }

    private CompletableFuture<Void> applyNewEntries(String log) {
        return invalidations
                .after(appliedOf(log), log)
                .thenAccept(
                        entries -> entries.forEach(it -> apply(log, it.number(), Optional.of(it.tables()), Map.of())));
    }

    private CompletableFuture<Void> applyUpTo(MetadataRow head) {
        return head.stamp() <= appliedOf(head.key())
                ? Async.done()
                : invalidations
                        .since(appliedOf(head.key()), head)
                        .thenCompose(tables -> cache.loadAhead(tables.orElse(List.of()))
                                .thenAccept(ahead -> apply(head.key(), head.stamp(), tables, ahead)));
    }

    private void apply(
            String log, long upTo, Optional<Collection<String>> tables, Map<String, ViewCache.Successor> ahead) {
        if (upTo <= appliedOf(log)) {
            return;
        }
        if (tables.isPresent()) {
            tables.get().stream().distinct().forEach(table -> cache.replace(table, ahead.get(table)));
        } else if (Safeguard.FLUSH_AT_GAP.holds()) {
            cache.markAllStale("a gap in the log of " + log);
        }
        applied.put(log, upTo);
    }

    private long appliedOf(String log) {
        return applied.getOrDefault(log, 0L);
    }
}
