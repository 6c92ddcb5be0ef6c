package dev.decant.node.bulk;

import dev.decant.bulk.BulkNode.Load;
import dev.decant.bulk.BulkNode.Option;
import dev.decant.bulk.BulkNode.StorageRef;
import dev.decant.bulk.BulkNode.Tally;
import dev.decant.bulk.NodeConnections;
import dev.decant.bulk.RangeLists;
import dev.decant.bulk.ShardOwners;
import dev.decant.bulk.wire.ReusableBuffer;
import dev.decant.bulk.wire.RpcAddress;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Storage;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.cassandra.db.Clustering;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.Rows;

/**
 * Turns loads into SSTables. A large one streams into a file of its own, in constant memory. Small ones wait in memory
 * and share a file, or thousands of small tables would make thousands of files.
 */
final class SSTableLoader {
    /** A load that was expected to be small, and has turned out larger than this, streams after all. */
    private static final long MOST_HELD_BYTES = 2 * Load.SMALL_BYTES;

    /** @param table where the file is staged: the target's table if this node holds the rows, and else the source's */
    private record Destination(RowTable table, String keyspace, List<Option> compression, ShardOwners holders) {}

    private record Held(Storage storage, List<SourceRowStream.Entry> entries, Tally tally) {}

    private final LocalRingView site;
    private final NodeConnections nodes;
    private final SSTableReplicator replicator;
    private final Map<Destination, LoadCoalescer<Held>> carpools = new ConcurrentHashMap<>();
    private final Semaphore seats = new Semaphore((int) (Runtime.getRuntime().maxMemory() / 8 / MOST_HELD_BYTES));

    SSTableLoader(LocalRingView site, NodeConnections nodes, SSTableReplicator replicator) {
        this.site = site;
        this.nodes = nodes;
        this.replicator = replicator;
    }

    Tally load(Load load) {
        List<RpcAddress> replicas = load.targets().replicas();
        List<Option> compression =
                nodes.askAny(replicas, node -> node.prepare(load.to(), load.ranges(), load.expectedBytes()));
        StorageRef local = replicas.contains(site.self()) ? load.to() : load.from();
        Destination destination =
                new Destination(RowTable.of(local.keyspace()), load.to().keyspace(), compression, load.targets());
        return (load.isSmall() ? share(destination, load) : Optional.<Tally>empty())
                .orElseGet(() -> stream(destination, load));
    }

    private Tally stream(Destination to, Load load) {
        Storage storage = load.to().storage();
        SortedMap<DecoratedKey, HashRange> byToken = new TreeMap<>();
        for (HashRange range : RangeLists.byShard(load.ranges(), storage)) {
            byToken.put(to.table().partition(storage, storage.shardOf(range.from())), range);
        }
        ReusableBuffer page = new ReusableBuffer();
        SourceRowStream rowStream =
                new SourceRowStream(load, List.copyOf(byToken.values()), to.table(), site, nodes, () -> page);
        SortedMap<DecoratedKey, Supplier<Row>> partitions = new TreeMap<>();
        byToken.forEach((key, range) -> {
            int shard = storage.shardOf(range.from());
            partitions.put(
                    key,
                    () -> rowStream.hasNext() && rowStream.peek().shard() == shard
                            ? rowStream.next().row()
                            : null);
        });
        write(to, Set.of(storage.id()), partitions, load.expectedBytes());
        return rowStream.tally();
    }

    private Optional<Tally> share(Destination to, Load load) {
        seats.acquireUninterruptibly();
        try {
            Optional<Held> held = hold(to.table(), load);
            held.filter(rows -> !rows.entries().isEmpty())
                    .ifPresent(
                            carpools.computeIfAbsent(to, first -> new LoadCoalescer<>(all -> writeTogether(to, all)))
                                    ::ride);
            return held.map(Held::tally);
        } finally {
            seats.release();
        }
    }

    private Optional<Held> hold(RowTable table, Load load) {
        SourceRowStream rowStream = new SourceRowStream(load, load.ranges(), table, site, nodes, ReusableBuffer::new);
        List<SourceRowStream.Entry> entries = new ArrayList<>();
        while (rowStream.hasNext()) {
            entries.add(rowStream.next());
            if (rowStream.tally().weight() > MOST_HELD_BYTES) {
                return Optional.empty();
            }
        }
        return Optional.of(new Held(load.to().storage(), entries, rowStream.tally()));
    }

    /** Two loads may bring the same shard, and even the same row. */
    private void writeTogether(Destination to, List<Held> loads) {
        SortedMap<DecoratedKey, SortedMap<Clustering<?>, Row>> merged = new TreeMap<>();
        for (Held load : loads) {
            Map<Integer, SortedMap<Clustering<?>, Row>> shards = new TreeMap<>();
            for (SourceRowStream.Entry entry : load.entries()) {
                shards.computeIfAbsent(
                                entry.shard(),
                                shard -> merged.computeIfAbsent(
                                        to.table().partition(load.storage(), shard),
                                        first ->
                                                new TreeMap<>(to.table().store().getComparator())))
                        .merge(entry.row().clustering(), entry.row(), Rows::merge);
            }
        }
        SortedMap<DecoratedKey, Supplier<Row>> partitions = new TreeMap<>();
        merged.forEach((key, sorted) -> {
            Iterator<Row> rows = sorted.values().iterator();
            partitions.put(key, () -> rows.hasNext() ? rows.next() : null);
        });
        write(
                to,
                loads.stream().map(load -> load.storage().id()).collect(Collectors.toSet()),
                partitions,
                loads.stream().mapToLong(load -> load.tally().bytes()).sum());
    }

    private void write(
            Destination to,
            Set<String> storageIds,
            SortedMap<DecoratedKey, Supplier<Row>> partitions,
            long expectedBytes) {
        DataDisks.unchecked(() -> {
            StagedSSTable staged = StagedSSTable.empty(to.table().store(), expectedBytes);
            boolean filled = false;
            try {
                filled = staged.fill(to.table().compressedWith(to.compression()), partitions);
            } finally {
                if (!filled) {
                    staged.close();
                }
            }
            if (filled) {
                replicator.deliver(staged, to.keyspace(), storageIds, to.holders());
            }
        });
    }
}
