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
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.rows.Row;

/** Streams a load into an SSTable of its own, in constant memory. */
final class SSTableLoader {
    /** @param table where the file is staged: the target's table if this node holds the rows, and else the source's */
    private record Destination(RowTable table, String keyspace, List<Option> compression, ShardOwners holders) {}

    private final LocalRingView site;
    private final NodeConnections nodes;
    private final SSTableReplicator replicator;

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
        return stream(destination, load);
    }

    private Tally stream(Destination to, Load load) {
        Storage storage = load.to().storage();
        SortedMap<DecoratedKey, HashRange> byToken = new TreeMap<>();
        for (HashRange range : RangeLists.byShard(load.ranges(), storage)) {
            byToken.put(to.table().partition(storage, storage.shardOf(range.from())), range);
        }
        ReusableBuffer page = new ReusableBuffer();
        SourceRowStream rowStream = new SourceRowStream(
                load.from(),
                load.sources(),
                storage,
                List.copyOf(byToken.values()),
                to.table(),
                site,
                nodes,
                () -> page);
        SortedMap<DecoratedKey, Supplier<Row>> partitions = new TreeMap<>();
        byToken.forEach((key, range) -> {
            int shard = storage.shardOf(range.from());
            partitions.put(
                    key,
                    () -> rowStream.hasNext() && rowStream.peek().shard() == shard
                            ? rowStream.next().row()
                            : null);
        });
        write(to, storage.id(), partitions, load.expectedBytes());
        return rowStream.tally();
    }

    private void write(
            Destination to, String storageId, SortedMap<DecoratedKey, Supplier<Row>> partitions, long expectedBytes) {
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
                replicator.deliver(staged, to.keyspace(), storageId, to.holders());
            }
        });
    }
}
