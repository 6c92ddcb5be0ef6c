package dev.decant.node.repair;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.decant.bulk.BulkNode.ShardKeys;
import dev.decant.bulk.BulkNode.Stamp;
import dev.decant.bulk.wire.RpcThreads;
import dev.decant.node.admission.BackgroundBudget;
import dev.decant.node.bulk.RowTable;
import dev.decant.protocol.port.WorkPriority;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.apache.cassandra.db.Keyspace;
import org.apache.cassandra.db.Mutation;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.utils.ByteBufferUtil;

/** Serves one call that brings this node's rows to the other sites. It asks where they differ, and sends only that. */
public final class RowPusher {
    /** Of rows that one question is about, so that it is answered in time, and of rows that are on their way. */
    static final int BYTES_AT_ONCE = 2 << 20;

    /** A larger message takes Cassandra's slow path, with a thread and a sync of its own on each replica. */
    static final int BYTES_PER_WRITE = 32 << 10;

    private final RowTable table;
    private final Keyspace keyspace;
    private final Predicate<String> toSites;
    private final WorkPriority priority;
    private final PacedWrites writes;

    public RowPusher(RowTable table, Predicate<String> toSites, WorkPriority priority) {
        this.table = table;
        this.keyspace = table.store().keyspace;
        this.toSites = toSites;
        this.priority = priority;
        this.writes = new PacedWrites(BackgroundBudget.NODE, priority);
    }

    /** See {@link dev.decant.bulk.BulkNode#showRows}. */
    public List<List<Stamp>> versions(List<ShardKeys> shards) {
        shards.forEach(this::replicasOf);
        return stampsOf(HeldVersions.readAll(table, shards, priority));
    }

    /** See {@link dev.decant.bulk.BulkNode#pushRows}. */
    public List<List<Stamp>> push(List<ShardKeys> shards) {
        shards.forEach(this::replicasOf);
        List<HeldVersions> pushed = new ArrayList<>();
        for (Iterator<ShardKeys> rest = shards.iterator(); rest.hasNext(); ) {
            List<HeldVersions> some = HeldVersions.read(table, rest, VersionQuery.MOST_KEYS, BYTES_AT_ONCE, priority);
            compareAndSend(some);
            pushed.addAll(some);
        }
        writes.awaitAll();
        return stampsOf(pushed);
    }

    private void compareAndSend(List<HeldVersions> shards) {
        Map<RemoteReplicas, List<HeldVersions>> asked = new HashMap<>();
        shards.stream()
                .filter(held -> !held.stamps().isEmpty())
                .forEach(held -> replicasOf(held.keys())
                        .forEach(replicas -> asked.computeIfAbsent(replicas, first -> new ArrayList<>())
                                .add(held)));
        RemoteReplicas.Question question =
                (replica, some) -> VersionQuery.ask(replica, keyspace.getName(), some, priority);
        Map<RemoteReplicas, CompletableFuture<List<SortedSet<Long>>>> answers = new HashMap<>();
        asked.forEach((replicas, some) -> answers.put(replicas, replicas.lacking(some, question)));
        answers.forEach((replicas, answer) -> {
            List<HeldVersions> some = requireNonNull(asked.get(replicas));
            List<SortedSet<Long>> lacking = RpcThreads.await(answer);
            for (int i = 0; i < some.size(); i++) {
                HeldVersions held = some.get(i);
                Lists.partition(List.copyOf(lacking.get(i)), Math.max(1, BYTES_PER_WRITE / held.largest()))
                        .forEach(hashes -> send(held.keys().only(hashes), replicas));
            }
        });
    }

    /** The rows are read again, as few were lacking or they would not fit in memory. They can only have become later. */
    private void send(ShardKeys keys, RemoteReplicas replicas) {
        PartitionUpdate.Builder update = new PartitionUpdate.Builder(
                table.store().metadata(),
                table.partition(keys),
                table.store().metadata().regularAndStaticColumns(),
                keys.hashes().size());
        table.lookUp(
                keys,
                (hash, key, micros, cell) ->
                        update.add(table.row(hash, ByteBufferUtil.clone(key), micros, ByteBufferUtil.clone(cell))));
        PartitionUpdate rows = update.build();
        if (rows.isEmpty()) {
            return;
        }
        writes.send(rows.rowCount(), rows.dataSize(), () -> replicas.write(keyspace, new Mutation(rows)));
    }

    private List<RemoteReplicas> replicasOf(ShardKeys shard) {
        return RemoteReplicas.of(keyspace, table.partition(shard).getToken(), toSites);
    }

    private static List<List<Stamp>> stampsOf(List<HeldVersions> shards) {
        return shards.stream().map(HeldVersions::stamps).toList();
    }
}
