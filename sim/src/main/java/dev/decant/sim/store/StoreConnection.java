package dev.decant.sim.store;

import dev.decant.protocol.port.BulkTransfer;
import dev.decant.protocol.port.ChangeLog;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.RowStore;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.sim.machine.Machine;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One process's connection to its site's storage nodes. It deals each call its {@link CallOutcome}, and plays it out. */
public final class StoreConnection {
    private static final long FASTEST_NANOS = 200_000;
    private static final long JITTER_NANOS = 2_000_000;

    final Store store;
    final Machine machine;
    final int site;

    public StoreConnection(Store store, Machine machine) {
        this.store = store;
        this.machine = machine;
        site = machine.site();
    }

    public MetadataStore metadata() {
        return new SimulatedMetadataStore(this);
    }

    public RowStore rows() {
        return new SimulatedRowStore(this);
    }

    public BulkTransfer bulk() {
        return new SimulatedBulk(this);
    }

    public ChangeLog changeLog() {
        return new SimulatedChangeLog(this);
    }

    Partition<Key, Row> partition(Storage storage) {
        return store.rows(store.locate(machine, storage));
    }

    Ring ring(Storage storage) {
        return store.ring(store.locate(machine, storage).placement());
    }

    /** Carries a call to the ring, where the work must end it. */
    <T> CompletableFuture<T> send(Call call, Ring ring, Consumer<CallInFlight<T>> work) {
        CallInFlight<T> exchange = new CallInFlight<>(store, call, ring, store.outcomeOf(call));
        Runnable arrive = () -> {
            if (exchange.outcome() == CallOutcome.REFUSED || ring.health(site) == Ring.Health.DEAD) {
                exchange.fail("did not answer");
            } else {
                work.accept(exchange);
            }
        };
        long travel = FASTEST_NANOS + store.random.nextLong(JITTER_NANOS) + exchange.gap();
        switch (exchange.outcome()) {
            case HELD -> store.timeline.after(travel, () -> machine.accept(arrive));
            case PARKED -> store.park(arrive);
            default -> store.timeline.after(travel, arrive);
        }
        return exchange.future();
    }

    /** A write of several parts, each of which lands by itself. */
    CompletableFuture<Void> write(Call call, Ring ring, int home, List<IntConsumer> parts) {
        store.sent(call);
        return send(call, ring, exchange -> {
            if (ring.health(site) == Ring.Health.FULL) {
                exchange.fail("is full");
            } else if (exchange.outcome() == CallOutcome.GHOST) {
                parts.forEach(part -> part.accept(ring.avoidedReplica(site)));
                exchange.fail("timed out");
            } else if (exchange.outcome() == CallOutcome.SKIMPED) {
                parts.forEach(part -> part.accept(Replicas.ofSite(site) & ~ring.avoidedReplica(site)));
                store.stored(call);
                exchange.answer(null);
            } else if (exchange.outcome() == CallOutcome.SCATTERED) {
                parts.forEach(part -> store.replication().scatter(ring, site, home, part));
                exchange.fail("timed out");
            } else {
                land(call, exchange, ring, home, parts);
            }
        });
    }

    /** In a ragged write, some parts are on one replica for a while before all are on a quorum. */
    private void land(Call call, CallInFlight<Void> exchange, Ring ring, int home, List<IntConsumer> parts) {
        int replicas = store.random.chance(store.faultRates().misses())
                ? Replicas.allBut(site, store.random.nextInt(Replicas.PER_SITE))
                : Replicas.ofSite(site);
        IntConsumer whole = targets -> parts.forEach(part -> part.accept(targets));
        if (exchange.outcome() == CallOutcome.RAGGED) {
            parts.forEach(part -> part.accept(replicas & store.random.nextInt(1 << Replicas.MOST)));
        }
        if (home != replicas) {
            store.replication().follow(ring, site, home & ~replicas, whole);
        }
        exchange.next(() -> {
            whole.accept(replicas);
            store.stored(call);
            exchange.answer(null);
        });
    }

    /** The keys that a read asks for: from {@code from}, below {@code to} unless that is null. */
    record Range<K>(K from, @Nullable K to, int limit) {}

    /** Reads, then repairs the replicas that it asked, then answers. A ragged read takes its page in two halves. */
    <K extends Comparable<K>, V, T> CompletableFuture<T> read(
            Call call, Ring ring, Partition<K, V> partition, Range<K> range, Function<List<V>, T> shape) {
        return send(call, ring, exchange -> {
            int replicas = quorums(call, ring, partition.home());
            if (replicas == 0
                    || exchange.outcome() == CallOutcome.GHOST
                    || exchange.outcome() == CallOutcome.SCATTERED) {
                exchange.fail("timed out");
                return;
            }
            int repaired = call.verb() == Call.Verb.PEEK ? 0 : replicas;
            int early = exchange.outcome() == CallOutcome.RAGGED
                    ? Math.min(range.limit, 1 + store.random.nextInt(4))
                    : range.limit;
            Partition.Found<K, V> head = partition.read(replicas, range.from, true, range.to, early, site);
            if (early == range.limit || head.cells().size() < early) {
                finishRead(exchange, repaired, head, shape);
                return;
            }
            exchange.next(() -> {
                K last = head.cells().get(early - 1).key();
                Partition.Found<K, V> tail = partition.read(replicas, last, false, range.to, range.limit - early, site);
                finishRead(
                        exchange,
                        repaired,
                        new Partition.Found<>(join(head.cells(), tail.cells()), join(head.repairs(), tail.repairs())),
                        shape);
            });
        });
    }

    /** Reads several ranges of one partition in one step. */
    <K extends Comparable<K>, V, T> CompletableFuture<T> readEach(
            Call call, Ring ring, Partition<K, V> partition, List<Range<K>> ranges, Function<List<V>, T> shape) {
        return send(call, ring, exchange -> {
            int replicas = quorums(call, ring, partition.home());
            if (replicas == 0
                    || exchange.outcome() == CallOutcome.GHOST
                    || exchange.outcome() == CallOutcome.SCATTERED) {
                exchange.fail("timed out");
                return;
            }
            Partition.Found<K, V> all = new Partition.Found<>(new ArrayList<>(), new ArrayList<>());
            for (Range<K> range : ranges) {
                Partition.Found<K, V> found = partition.read(replicas, range.from, true, range.to, range.limit, site);
                all.cells().addAll(found.cells());
                all.repairs().addAll(found.repairs());
            }
            finishRead(exchange, replicas, all, shape);
        });
    }

    /**
     * Does the least that the contract allows: it reads one quorum of this site, repairs nothing here, and a step later
     * writes to one quorum of each other site what that lacks. If it fails, some of those writes may have landed.
     */
    CompletableFuture<Void> push(Storage storage, Optional<String> onlySite, List<Long> hashes) {
        Call call = new Call(machine, Call.Verb.SETTLE, storage, hashes);
        Ring ring = ring(storage);
        Partition<Key, Row> partition = partition(storage);
        return send(call, ring, exchange -> {
            int replicas = quorums(call, ring, onlySite.map(store::replicasIn).orElse(partition.home()));
            if (replicas == 0 || exchange.outcome() == CallOutcome.GHOST) {
                exchange.fail("timed out");
                return;
            }
            int here = replicas & Replicas.ofSite(site);
            List<Partition.Cell<Key, Row>> cells = new ArrayList<>();
            hashes.forEach(hash -> cells.addAll(partition
                    .read(
                            here,
                            SimulatedRowStore.edge(hash),
                            true,
                            SimulatedRowStore.edge(hash + 1),
                            Integer.MAX_VALUE,
                            site)
                    .cells()));
            exchange.next(() -> {
                boolean fails = exchange.outcome() == CallOutcome.SCATTERED;
                int reached = replicas & ~here & (fails ? store.random.nextInt(1 << Replicas.MOST) : -1);
                cells.forEach(cell -> partition.put(reached, cell, site));
                if (fails) {
                    exchange.fail("timed out");
                } else {
                    exchange.answer(null);
                }
            });
        });
    }

    private <K, V, T> void finishRead(
            CallInFlight<T> exchange, int replicas, Partition.Found<K, V> found, Function<List<V>, T> shape) {
        T result = shape.apply(Store.values(found.cells()));
        if (result == null) {
            exchange.fail("cannot send so large a page");
        } else if (found.repairs().isEmpty()) {
            exchange.answer(result);
        } else {
            exchange.next(() -> {
                found.repairs().forEach(repair -> repair.accept(replicas));
                exchange.answer(result);
            });
        }
    }

    /** The replicas that a read asks, or none if a site that it needs is out of reach. */
    private int quorums(Call call, Ring ring, int home) {
        if (call.verb() == Call.Verb.MEND) {
            return majority(ring, home);
        }
        double wander = store.faultRates().wander();
        int replicas = ring.quorum(site, store.random, wander);
        boolean asksAll = call.verb() == Call.Verb.GATHER || call.verb() == Call.Verb.PEEK;
        for (int other = 0; (asksAll || call.verb() == Call.Verb.SETTLE) && other < store.sites; other++) {
            if (other != site && (home & Replicas.ofSite(other)) != 0 && !ring.fences(site, other)) {
                if (!reaches(ring, other)) {
                    return 0;
                }
                replicas |= asksAll ? Replicas.ofSite(other) : ring.quorum(other, store.random, wander);
            }
        }
        return asksAll ? replicas | Replicas.ofSite(site) : replicas;
    }

    /** The sites with the nearest numbers first. The last of them may give less than its quorum. */
    private int majority(Ring ring, int home) {
        List<Integer> replicas = IntStream.range(0, Replicas.PER_SITE * store.sites)
                .filter(it -> (home & (1 << it)) != 0 && !ring.fences(site, it / Replicas.PER_SITE))
                .boxed()
                .toList();
        int needed = replicas.size() / 2 + 1;
        int asked = replicas.stream()
                .filter(it -> it / Replicas.PER_SITE == site || reaches(ring, it / Replicas.PER_SITE))
                .sorted(Comparator.comparingInt(it -> Math.abs(it / Replicas.PER_SITE - site)))
                .limit(needed)
                .mapToInt(it -> 1 << it)
                .sum();
        return Integer.bitCount(asked) == needed ? asked : 0;
    }

    boolean reaches(Ring ring, int other) {
        return store.replication().connects(site, other)
                && ring.health(other) == Ring.Health.UP
                && !ring.fences(other, site);
    }

    private static <T> List<T> join(List<T> head, List<T> tail) {
        List<T> all = new ArrayList<>(head);
        all.addAll(tail);
        return all;
    }
}
