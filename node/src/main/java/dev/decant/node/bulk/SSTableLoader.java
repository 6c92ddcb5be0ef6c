package dev.decant.node.bulk;

import com.google.common.collect.AbstractIterator;
import dev.decant.bulk.BulkNode.Load;
import dev.decant.bulk.BulkNode.OfferedSSTable;
import dev.decant.bulk.BulkNode.Option;
import dev.decant.bulk.BulkNode.Tally;
import dev.decant.bulk.NodeConnections;
import dev.decant.bulk.RangeLists;
import dev.decant.bulk.wire.ReusableBuffer;
import dev.decant.bulk.wire.RpcAddress;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Storage;
import java.util.Iterator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.rows.Row;

/** Streams a load into an SSTable of its own, in memory that grows with its shards, but not with its rows. */
final class SSTableLoader {
    /** A page, and the writer's buffers. */
    private static final int BYTES_A_LOAD = 2 << 20;

    /** Every shard is put in the order of its token beforehand, whether it has rows or not. */
    private static final int BYTES_A_SHARD = 512;

    private final LoadMemory memory = new LoadMemory(Runtime.getRuntime().maxMemory() / 8);
    private final LocalRingView site;
    private final NodeConnections nodes;
    private final SourceReader reader;
    private final SSTableReplicator replicator;

    SSTableLoader(LocalRingView site, NodeConnections nodes, SourceReader reader, SSTableReplicator replicator) {
        this.reader = reader;
        this.site = site;
        this.nodes = nodes;
        this.replicator = replicator;
    }

    Tally load(Load load) {
        Storage to = load.to().storage();
        long shards = load.ranges().stream()
                .mapToLong(range -> to.shardOf(range.to() - 1) - to.shardOf(range.from()) + 1L)
                .sum();
        return memory.holding(BYTES_A_LOAD + BYTES_A_SHARD * shards, () -> build(load));
    }

    private Tally build(Load load) {
        List<RpcAddress> replicas = load.targets().replicas();
        List<Option> compression =
                nodes.askAny(replicas, node -> node.prepare(load.to(), load.ranges(), load.expectedBytes()));
        RowTable table = replicas.contains(site.self()) ? RowTable.of(load.to().keyspace()) : RowTable.any();
        Storage storage = load.to().storage();
        SortedMap<DecoratedKey, HashRange> byToken = new TreeMap<>();
        for (HashRange range : RangeLists.byShard(load.ranges(), storage)) {
            byToken.put(table.partition(storage, storage.shardOf(range.from())), range);
        }
        ReusableBuffer page = new ReusableBuffer();
        SourceRowStream rows =
                new SourceRowStream(load.from(), load.sources(), List.copyOf(byToken.values()), reader, () -> page);
        DigestRecorder digests = new DigestRecorder();
        SortedMap<DecoratedKey, Iterable<Row>> partitions = new TreeMap<>();
        byToken.forEach((key, range) -> partitions.put(key, () -> partition(table, rows, range, digests)));
        DataDisks.unchecked(() -> {
            StagedSSTable staged = StagedSSTable.empty(table.store(), load.expectedBytes());
            OfferedSSTable offer = null;
            try {
                if (staged.fill(table.compressedWith(compression), partitions)) {
                    offer = staged.seal(site.self(), load.to(), digests.blocks());
                }
            } finally {
                if (offer == null) {
                    staged.close();
                }
            }
            if (offer != null) {
                replicator.deliver(staged, offer, load.targets());
            }
        });
        return rows.tally();
    }

    /** The next rows, for as long as they lie in the range. */
    private static Iterator<Row> partition(
            RowTable table, SourceRowStream rows, HashRange range, DigestRecorder digests) {
        digests.begin(range.from());
        return new AbstractIterator<>() {
            @Override
            protected Row computeNext() {
                if (!rows.hasNext() || !range.contains(rows.peek().hash())) {
                    digests.end(range.to());
                    return endOfData();
                }
                SourceRowStream.Entry entry = rows.next();
                digests.row(entry.hash(), entry.key(), entry.micros(), entry.cell());
                return entry.asRowOf(table);
            }
        };
    }
}
