package dev.decant.protocol.lease;

import dev.decant.protocol.ProtocolLimits;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** A mover's side of the leases. One announcement, and one wait, covers every table that asked in the meantime. */
public final class InvalidationHandshake {
    private static final Duration FIRST_LOOK = Duration.ofMillis(4);

    /** A wakeup may be lost, or its server may be new, and the next heartbeat is seconds away. */
    private static final Duration WAKE_AGAIN_AFTER = Duration.ofMillis(100);

    private static final int ANSWERS_A_GATHERING = 32;

    /** A direct answer costs the catalog no write, and mostly no read. */
    private static final int DIRECT_ANSWERS_A_GATHERING = 512;

    /** Each makes three calls to the catalog, and requests that need a view would queue behind those of a whole site. */
    private static final int WOKEN_AT_ONCE = 8;

    private static final Duration BETWEEN_WAKEUPS = Duration.ofMillis(12);

    /** An announcement on its way. */
    private record Unsent(InvalidationLog.Entry entry, List<CompletableFuture<Void>> waiters) {}

    /** An announcement that is on a quorum, since that time. */
    private record Stored(long number, long nanos, List<CompletableFuture<Void>> waiters) {}

    private final Ports ports;
    private final ProtocolLimits limits;
    private final String run;
    private final Supplier<Duration> gathering;
    private final IntSupplier movers;
    private final ServerRegistry registry;
    private final InvalidationLog invalidations;
    private final PeriodicTask announcing;
    private final PeriodicTask watching;
    private final PeriodicTask tidying;

    private final Map<String, CompletableFuture<Void>> asked = new LinkedHashMap<>();
    private final Deque<Unsent> unsent = new ArrayDeque<>(1);
    private final Deque<Stored> stored = new ArrayDeque<>();
    private List<ServerRegistry.Server> servers = List.of();

    /** By server, its key, and the last announcement that it has answered directly. */
    private final Map<String, String> keys = new HashMap<>();

    private final Map<String, Long> answered = new HashMap<>();
    private List<String> awaited = List.of();
    private long announced;
    private long trimmed;
    private long trimNext;
    private long trimNextSince;

    /** @param gathering how long to let further tables ask, after an announcement */
    public InvalidationHandshake(
            Ports ports, ProtocolLimits limits, String run, Supplier<Duration> gathering, IntSupplier movers) {
        this.movers = movers;
        this.gathering = gathering;
        this.ports = ports;
        this.limits = limits;
        this.run = run;
        this.registry = new ServerRegistry(ports, limits);
        this.invalidations = new InvalidationLog(ports, limits);
        this.announcing = new PeriodicTask(ports, limits::heartbeat, this::announce);
        this.watching = new PeriodicTask(ports, this::untilNextLook, this::watch);
        this.tidying = new PeriodicTask(ports, () -> limits.logKeep().dividedBy(8), this::tidy);
        ports.wakeup().onNote(this::hear);
    }

    private void hear(byte[] sealed) {
        HandshakeNote.open(ports.wakeup(), sealed, server -> keys.getOrDefault(server, ""))
                .filter(note -> note.isAnswer() && note.log().equals(run))
                .ifPresent(note -> answered.merge(note.server(), note.number(), Math::max));
    }

    public List<PeriodicTask> routines() {
        return List.of(announcing, watching, tidying);
    }

    /** Done when no server of this site can answer by facts of the table that it loaded before this call. */
    public CompletableFuture<Void> announceAndWait(String table) {
        CompletableFuture<Void> heard = asked.computeIfAbsent(table, it -> new CompletableFuture<>());
        // Not at once: other tables may be about to ask too.
        ports.loop().execute(announcing::hurry);
        return heard;
    }

    /** How many this site had at the last look. */
    public int servers() {
        return servers.size();
    }

    /** The servers that hold up the oldest handshake. */
    public List<String> awaited() {
        return awaited;
    }

    private CompletableFuture<Void> announce() {
        if (unsent.isEmpty() && asked.isEmpty()) {
            return Async.done();
        }
        if (unsent.isEmpty()) {
            unsent.add(gather());
        }
        Unsent next = unsent.element();
        return invalidations.announce(next.entry()).thenCompose(written -> {
            unsent.remove();
            announced = next.entry().number();
            stored.add(new Stored(announced, ports.loop().nanos(), next.waiters()));
            boolean isDirect = servers.size() >= limits.leastServersToTell() && !keys.isEmpty();
            inTurns(servers, isDirect ? server -> tell(server, next.entry()) : this::wake);
            ports.loop().after(FIRST_LOOK.plus(untilWakeup(servers.size() - 1)), watching::hurry);
            if (!asked.isEmpty()) {
                announcing.hurry();
            }
            // Every server answers every announcement of every mover, so the more there are, the longer the next
            // gathers.
            long answers = (long) servers.size() * movers.getAsInt();
            return Async.sleep(
                    ports.loop(),
                    gathering
                            .get()
                            .multipliedBy(1 + answers / (isDirect ? DIRECT_ANSWERS_A_GATHERING : ANSWERS_A_GATHERING))
                            .plusMillis(20 + 2L * servers.size()));
        });
    }

    /** Only once the announcement is stored. Should the note or its answer be lost, a wakeup follows. */
    private void tell(ServerRegistry.Server server, InvalidationLog.Entry entry) {
        ServerRegistry.Heartbeat heartbeat = server.heartbeat();
        if (heartbeat.key().isEmpty()) {
            wake(server);
            return;
        }
        HandshakeNote note = new HandshakeNote(
                server.run(), run, entry.number(), ports.wakeup().address(), Optional.of(entry.tables()));
        note.send(ports.wakeup(), heartbeat.wakeup(), heartbeat.key());
    }

    private void wake(ServerRegistry.Server server) {
        ports.wakeup().wake(server.heartbeat().wakeup());
    }

    private void inTurns(List<ServerRegistry.Server> some, Consumer<ServerRegistry.Server> call) {
        some.stream().limit(WOKEN_AT_ONCE).forEach(call);
        if (some.size() > WOKEN_AT_ONCE) {
            ports.loop().after(BETWEEN_WAKEUPS, () -> inTurns(some.subList(WOKEN_AT_ONCE, some.size()), call));
        }
    }

    private static Duration untilWakeup(int index) {
        return BETWEEN_WAKEUPS.multipliedBy(index / WOKEN_AT_ONCE);
    }

    private Unsent gather() {
        List<String> tables = new ArrayList<>();
        List<CompletableFuture<Void>> waiters = new ArrayList<>();
        Iterator<Map.Entry<String, CompletableFuture<Void>>> oldest =
                asked.entrySet().iterator();
        while (oldest.hasNext() && tables.size() < limits.tablesPerAnnouncement()) {
            Map.Entry<String, CompletableFuture<Void>> next = oldest.next();
            tables.add(next.getKey());
            waiters.add(next.getValue());
            oldest.remove();
        }
        return new Unsent(new InvalidationLog.Entry(run, announced + 1, tables), waiters);
    }

    /** A server registry read counts only for what was stored before it began: a server may have joined in between. */
    private CompletableFuture<Void> watch() {
        long upTo = announced;
        long began = ports.loop().nanos();
        return registry.read().thenAccept(read -> {
            servers = read;
            keys.clear();
            read.stream()
                    .filter(it -> !it.heartbeat().key().isEmpty())
                    .forEach(it -> keys.put(it.run(), it.heartbeat().key()));
            answered.keySet().retainAll(keys.keySet());
            awaited = List.of();
            while (!stored.isEmpty() && stored.element().number() <= upTo && isOver(stored.element(), began)) {
                stored.remove().waiters().forEach(waiter -> waiter.complete(null));
            }
        });
    }

    private boolean isOver(Stored announcement, long now) {
        Duration age = Duration.ofNanos(now - announcement.nanos());
        List<ServerRegistry.Server> behind = servers.stream()
                .filter(server -> server.heartbeat().applied().getOrDefault(run, 0L) < announcement.number())
                .filter(server -> answered.getOrDefault(server.run(), 0L) < announcement.number())
                .toList();
        List<ServerRegistry.Server> leased = behind.stream()
                .filter(server -> !server.leaseEndsWithin(server.still()) && !server.leaseEndsWithin(age))
                .toList();
        awaited = leased.stream().map(ServerRegistry.Server::name).toList();
        if (age.compareTo(WAKE_AGAIN_AFTER.plus(untilWakeup(servers.size() - 1))) > 0) {
            inTurns(leased, this::wake);
        }
        if (awaited.isEmpty()) {
            // A dead server stays in the registry for minutes after its lease.
            boolean hasWaited = behind.stream()
                    .anyMatch(server -> !server.leaseEndsWithin(server.still().minus(age)));
            Event how = hasWaited ? Event.HANDSHAKE_OUTWAITED : Event.HANDSHAKE_DONE;
            ports.events().record(how, run, announcement.waiters().size() + " tables in " + age.toMillis() + " ms");
        }
        return awaited.isEmpty();
    }

    /** Looks often at first, when servers answer the wakeup channel, and seldom once it waits for a lease to end. */
    private Duration untilNextLook() {
        if (stored.isEmpty()) {
            return limits.heartbeat().multipliedBy(4);
        }
        long waited = ports.loop().nanos() - stored.element().nanos();
        long least = FIRST_LOOK.toNanos() * (1 + servers.size() / 16);
        return Duration.ofNanos(
                Math.min(Math.max(least, waited / 4), limits.heartbeat().toNanos()));
    }

    private CompletableFuture<Void> tidy() {
        return trimOwnLog().thenCompose(done -> registry.tidy()).thenCompose(done -> invalidations.tidy());
    }

    private CompletableFuture<Void> trimOwnLog() {
        long now = ports.loop().nanos();
        if (trimNext == trimmed) {
            trimNext = announced;
            trimNextSince = now;
        }
        if (trimNext == trimmed || now - trimNextSince < limits.logKeep().toNanos()) {
            return Async.done();
        }
        return invalidations.trim(run, trimNext).thenRun(() -> trimmed = trimNext);
    }
}
