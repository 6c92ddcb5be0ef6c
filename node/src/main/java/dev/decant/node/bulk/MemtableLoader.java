package dev.decant.node.bulk;

import static java.util.concurrent.CompletableFuture.runAsync;

import dev.decant.bulk.BulkNode.SmallLoad;
import dev.decant.bulk.BulkNode.Tally;
import dev.decant.bulk.NodeConnections;
import dev.decant.bulk.wire.CallPriority;
import dev.decant.bulk.wire.ReusableBuffer;
import dev.decant.bulk.wire.RpcAddress;
import dev.decant.bulk.wire.RpcThreads;
import dev.decant.node.admission.BackgroundBudget;
import dev.decant.node.internals.GroupCommit;
import dev.decant.protocol.port.ChangeLog.Source;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.HashRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.zip.CRC32C;
import org.apache.cassandra.db.Mutation;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.hints.Hint;
import org.apache.cassandra.hints.HintsService;
import org.apache.cassandra.io.util.DataInputBuffer;
import org.apache.cassandra.io.util.DataOutputBuffer;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.locator.SystemReplicas;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.service.StorageProxy;
import org.apache.cassandra.service.StorageService;
import org.apache.cassandra.utils.FBUtilities;

/**
 * Loads a small table through the commit logs and memtables of this site's replicas, so that it leaves no file of its
 * own. Each node gets all its shards in one call, and syncs once. A node that misses them gets hints.
 */
final class MemtableLoader {
    private static final int BATCH_BYTES = 1 << 20;

    /** Each shard of a batch is a mutation of its own. */
    private static final int BYTES_A_SHARD = 256;

    private static final int FORMAT = MessagingService.VERSION_50;

    /** The flush will not ask the budget. */
    private static final long FLUSH_NANOS_PER_BYTE = 6;

    private final LocalRingView site;
    private final NodeConnections nodes;
    private final SourceReader reader;

    /** Bounded all the same: each load has one thread here for each node that it writes to. */
    private final Executor callers =
            CallPriority.inheritedBy(Executors.newCachedThreadPool(RpcThreads.named("bulk-write")));

    private final LoadMemory memory = new LoadMemory(Runtime.getRuntime().maxMemory() / 8);

    MemtableLoader(LocalRingView site, NodeConnections nodes, SourceReader reader) {
        this.reader = reader;
        this.site = site;
        this.nodes = nodes;
    }

    Tally load(RowTable table, SmallLoad load) {
        // A page, a batch, and that batch once more for each replica.
        return memory.holding(6 * BATCH_BYTES, () -> loadInBatches(table, load));
    }

    private Tally loadInBatches(RowTable table, SmallLoad load) {
        // Ranges that the same nodes hold come in one page.
        List<HashRange> ranges = load.sources().cut(List.of(load.range())).stream()
                .sorted(Comparator.comparingInt(
                        range -> load.sources().at(range.from()).holders().hashCode()))
                .toList();
        SourceRowStream rows = new SourceRowStream(load.from(), load.sources(), ranges, reader, ReusableBuffer::new);
        while (rows.hasNext()) {
            Map<Integer, PartitionUpdate.Builder> shards = new HashMap<>();
            for (long bytes = 0; bytes + (long) BYTES_A_SHARD * shards.size() < BATCH_BYTES && rows.hasNext(); ) {
                SourceRowStream.Entry entry = rows.next();
                Row row = entry.asRowOf(table);
                shards.computeIfAbsent(
                                load.to().storage().shardOf(entry.hash()),
                                shard -> new PartitionUpdate.Builder(
                                        table.store().metadata(),
                                        table.partition(load.to().storage(), shard),
                                        table.store().metadata().regularAndStaticColumns(),
                                        1))
                        .add(row);
                bytes += row.dataSize();
            }
            deliver(
                    table,
                    shards.values().stream()
                            .map(shard -> new Mutation(shard.build()))
                            .toList());
        }
        return rows.tally();
    }

    /** It waits for no quorum, since the comparison that follows a load carries what too few replicas have. */
    private void deliver(RowTable table, List<Mutation> shards) {
        Map<InetAddressAndPort, List<Mutation>> byNode = new HashMap<>();
        for (Mutation shard : shards) {
            for (InetAddressAndPort node : site.takers(table, shard.key().getToken())) {
                byNode.computeIfAbsent(node, first -> new ArrayList<>()).add(shard);
            }
        }
        List<Mutation> own = byNode.remove(FBUtilities.getBroadcastAddressAndPort());
        List<CompletableFuture<Void>> sent = new ArrayList<>();
        byNode.forEach((node, writes) -> sent.add(runAsync(() -> send(node, writes), callers)));
        if (own != null) {
            apply(own, 0);
        }
        sent.forEach(RpcThreads::await);
    }

    private void send(InetAddressAndPort node, List<Mutation> shards) {
        RpcAddress address = site.address(node);
        if (nodes.isSuspect(address)) {
            hint(node, shards);
            return;
        }
        try (DataOutputBuffer out = new DataOutputBuffer()) {
            for (Mutation shard : shards) {
                Mutation.serializer.serialize(shard, out, FORMAT);
            }
            byte[] bytes = out.toByteArray();
            nodes.tell(address, replica -> replica.write(bytes, checksum(bytes)));
            BackgroundBudget.NODE.admit(bytes.length);
        } catch (Unavailable | IOException missed) {
            hint(node, shards);
        }
    }

    private static void hint(InetAddressAndPort node, List<Mutation> shards) {
        if (StorageProxy.shouldHint(SystemReplicas.getSystemReplica(node))) {
            UUID host = StorageService.instance.getHostIdForEndpoint(node);
            shards.forEach(shard -> HintsService.instance.write(host, Hint.create(shard, System.currentTimeMillis())));
        }
    }

    /** What another node's load has sent. */
    static void take(byte[] bytes, long checksum) throws IOException {
        if (checksum(bytes) != checksum) {
            throw new IOException("the rows of a load have changed on their way");
        }
        List<Mutation> shards = new ArrayList<>();
        try (DataInputBuffer in = new DataInputBuffer(bytes)) {
            while (in.available() > 0) {
                shards.add(Mutation.serializer.deserialize(in, FORMAT));
            }
        }
        apply(shards, bytes.length);
    }

    /** Logged as a file would be: key by key, the repair would take them for writes that other sites lack. */
    private static void apply(List<Mutation> shards, long networkBytes) {
        WriteHook.logAs(Source.FILE, () -> GroupCommit.apply(shards));
        long bytes =
                shards.stream().mapToLong(shard -> shard.serializedSize(FORMAT)).sum();
        BackgroundBudget.NODE.admit(CallPriority.current(), networkBytes, bytes * FLUSH_NANOS_PER_BYTE);
    }

    private static long checksum(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return crc.getValue();
    }
}
