package dev.decant.sim.store;

import dev.decant.protocol.port.BackgroundPolicy;
import dev.decant.protocol.port.BulkTransfer;
import dev.decant.protocol.port.NodeLoad;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.CorruptRow;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.sim.store.Call.Verb;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

@SuppressWarnings("ReferenceEquality") // newer() answers with one of its arguments
record SimulatedBulk(StoreConnection session) implements BulkTransfer {
    private static final long DISK_BYTES = 1L << 40;

    private record Doubts(List<Key> lacking, List<Key> surplus, List<HashRange> unproven) {}

    @Override
    public boolean serves(String placement) {
        return session.store.ring(placement).offersBulk();
    }

    @Override
    public CompletableFuture<Chunk> load(Storage from, Storage to, HashRange range, long bytes, WorkPriority priority) {
        int source = Replicas.one(session.site, session.store.random.nextInt(Replicas.PER_SITE));
        return cover(Verb.LOAD, from, to, source, range, bytes, (row, doubts) -> {
            boolean isMissed =
                    session.store.random.chance(session.store.faultRates().misses());
            int reached = isMissed ? session.store.random.nextInt(1 << Replicas.MOST) : -1;
            session.partition(to).put(Replicas.ofSite(session.site) & reached, Store.cell(row), Partition.BY_FILE);
        });
    }

    /** It looks no further than it must: a row that only one replica has raises no doubt. */
    @Override
    public CompletableFuture<Chunk> compare(
            Storage from, Storage to, HashRange range, long bytes, WorkPriority priority) {
        Partition<Key, Row> source = session.partition(from);
        Partition<Key, Row> target = session.partition(to);
        return cover(Verb.COMPARE, from, to, Replicas.ofSite(session.site), range, bytes, (row, doubts) -> {
            Partition.Cell<Key, Row> has = target.assured(session.site, row.key());
            Partition.Cell<Key, Row> had = source.assured(session.site, row.key());
            boolean isLacking = target.newer(has, had) != has;
            boolean differs = isLacking || source.newer(had, has) != had;
            HashRange doubt = new HashRange(row.key().hash(), row.key().hash() + 1);
            boolean isDamaged = has != null && !has.value().isIntact();
            if (differs && !isDamaged && session.store.random.chance(0.7)) {
                (isLacking ? doubts.lacking() : doubts.surplus()).add(row.key());
            } else if ((differs || isDamaged) && !doubts.unproven().contains(doubt)) {
                doubts.unproven().add(doubt);
            }
        });
    }

    private List<Row> rowsIn(Storage storage, int replicas, HashRange range) {
        Key first = SimulatedRowStore.edge(range.from());
        Key end = SimulatedRowStore.edge(range.to());
        return Store.values(session.partition(storage)
                .read(replicas, first, true, end, Integer.MAX_VALUE, session.site)
                .cells());
    }

    private CompletableFuture<Chunk> cover(
            Verb verb,
            Storage from,
            Storage to,
            int replicas,
            HashRange range,
            long budget,
            BiConsumer<Row, Doubts> visit) {
        if (range.isEmpty() || !serves(from.placement()) || !serves(to.placement())) {
            throw new IllegalArgumentException("cannot " + verb + " " + range + " of " + from + " and " + to);
        }
        Ring destination = session.ring(to);
        Call call = new Call(session.machine, verb, to, List.of(from));
        return session.send(call, session.ring(from), exchange -> {
            Ring.Health health = destination.health(session.site);
            if (health == Ring.Health.DEAD || (health == Ring.Health.FULL && verb == Verb.LOAD)) {
                exchange.fail("cannot use ring " + destination + ", which is " + health);
                return;
            }
            boolean isLopsided = verb == Verb.LOAD && exchange.outcome() == CallOutcome.LOPSIDED;
            boolean meetsGhosts = isLopsided || (verb == Verb.LOAD && exchange.outcome() == CallOutcome.GHOST);
            int asked = meetsGhosts ? session.store.ring(from.placement()).avoidedReplica(session.site) : replicas;
            Map<Key, Row> byKey = new TreeMap<>();
            if (verb == Verb.COMPARE) {
                rowsIn(to, replicas, range).stream().filter(Row::isIntact).forEach(row -> byKey.put(row.key(), row));
            }
            rowsIn(from, asked, range).forEach(row -> byKey.put(row.key(), row));
            List<Row> rows = List.copyOf(byKey.values());
            exchange.next(() -> {
                try {
                    boolean isIdle = verb == Verb.LOAD && exchange.outcome() == CallOutcome.SKIMPED;
                    BiConsumer<Row, Doubts> reach = isLopsided ? (row, doubts) -> loadOnOne(to, row) : visit;
                    exchange.answer(visit(from, rows, range, budget, isIdle ? (row, doubts) -> {} : reach));
                } catch (CorruptRow corrupt) {
                    exchange.fail(corrupt);
                }
            });
        });
    }

    private void loadOnOne(Storage to, Row row) {
        session.partition(to).put(session.ring(to).avoidedReplica(session.site), Store.cell(row), Partition.BY_FILE);
    }

    private static Chunk visit(
            Storage from, List<Row> rows, HashRange range, long budget, BiConsumer<Row, Doubts> visit) {
        Doubts doubts = new Doubts(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        long bytes = 0;
        for (int seen = 0; seen < rows.size(); seen++) {
            Row row = rows.get(seen);
            if (seen > 0
                    && bytes >= budget
                    && row.key().hash() > rows.get(seen - 1).key().hash()) {
                return new Chunk(row.key().hash(), seen, bytes, doubts.lacking(), doubts.surplus(), doubts.unproven());
            }
            visit.accept(CorruptRow.check(from, row), doubts);
            bytes += row.bytes();
        }
        return new Chunk(range.to(), rows.size(), bytes, doubts.lacking(), doubts.surplus(), doubts.unproven());
    }

    /** Nothing is too large to read here, so no storage counts as large. */
    @Override
    public CompletableFuture<Footprint> footprint(Storage storage) {
        Call call = new Call(session.machine, Verb.MEASURE, storage);
        return session.send(call, session.store.ring(storage.placement()), exchange -> {
            long bytes = exchange.outcome() == CallOutcome.LOPSIDED
                    ? medianBytes(storage)
                    : bytesOf(session.store.visible(session.site, storage));
            exchange.answer(new Footprint(bytes, 0));
        });
    }

    private long medianBytes(Storage storage) {
        NodeLogs logs = session.store.ring(storage.placement()).logs();
        long[] answers = IntStream.range(0, Replicas.PER_SITE)
                .filter(replica -> !logs.isSilent(session.site, 2 * replica))
                .mapToLong(replica -> bytesOf(session.store.heldBy(session.site, replica, storage)))
                .sorted()
                .toArray();
        return answers.length == 0 ? 0 : answers[answers.length / 2];
    }

    private static long bytesOf(List<Row> rows) {
        return rows.stream().mapToLong(Row::bytes).sum();
    }

    @Override
    public CompletableFuture<Void> requireRoom(Storage storage, HashRange range, long bytes) {
        Ring ring = session.store.ring(storage.placement());
        return session.send(new Call(session.machine, Verb.ROOM, storage), ring, exchange -> exchange.answer(null));
    }

    /** These nodes always have room. */
    @Override
    public CompletableFuture<Void> admit(WorkPriority priority, Storage storage, long hash, long rows, long bytes) {
        return Async.done();
    }

    @Override
    public CompletableFuture<List<NodeLoad>> follow(BackgroundPolicy policy) {
        return CompletableFuture.completedFuture(List.of());
    }

    @Override
    public CompletableFuture<Disk> disk(String placement) {
        Ring ring = session.store.ring(placement);
        return session.send(new Call(session.machine, Verb.MEASURE, placement), ring, exchange -> {
            boolean isFull = ring.health(session.site) == Ring.Health.FULL;
            exchange.answer(
                    isFull ? new Disk(DISK_BYTES, 0, Replicas.PER_SITE) : new Disk(0, DISK_BYTES, Replicas.PER_SITE));
        });
    }
}
