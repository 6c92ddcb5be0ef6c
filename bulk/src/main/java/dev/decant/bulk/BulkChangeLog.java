package dev.decant.bulk;

import dev.decant.bulk.BulkNode.ChangePage;
import dev.decant.bulk.BulkNode.ShardKeys;
import dev.decant.bulk.BulkNode.StorageRef;
import dev.decant.bulk.wire.RpcAddress;
import dev.decant.protocol.port.ChangeLog;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.RowPage;
import dev.decant.protocol.row.ShardId;
import dev.decant.protocol.row.Storage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** The {@link ChangeLog} port, over the nodes' bulk ports. A node's name is the address of that port. */
final class BulkChangeLog implements ChangeLog {
    private record Log(String placement, String node) {}

    private final BulkClient client;
    private final Executor loop;

    /** The calls of one turn of the loop share a mark. None joins once it is asked for, or it could be older than the call. */
    private final Map<Log, CompletableFuture<Mark>> unsentMarks = new ConcurrentHashMap<>();

    BulkChangeLog(BulkClient client, Executor loop) {
        this.client = client;
        this.loop = loop;
    }

    @Override
    public boolean covers(String placement) {
        return client.serves(placement);
    }

    @Override
    public CompletableFuture<List<String>> nodes(String placement) {
        return client.call(() -> client.ring(placement).members().stream()
                .map(RpcAddress::toString)
                .sorted()
                .toList());
    }

    @Override
    public CompletableFuture<Map<String, List<Integer>>> replicas(Storage storage) {
        return client.call(() -> {
            Map<String, List<Integer>> shards = new TreeMap<>();
            for (HashRange rest = HashRange.ALL; !rest.isEmpty(); ) {
                RangeOwnership layout = client.locate(storage, rest).layout();
                for (HashRange shard : RangeLists.byShard(List.of(rest.endingAt(layout.end())), storage)) {
                    for (RpcAddress node : layout.at(shard.from()).holders().replicas()) {
                        shards.computeIfAbsent(node.toString(), first -> new ArrayList<>())
                                .add(storage.shardOf(shard.from()));
                    }
                }
                rest = rest.startingAt(layout.end());
            }
            return shards;
        });
    }

    @Override
    public CompletableFuture<Mark> mark(String placement, String node) {
        Log log = new Log(placement, node);
        CompletableFuture<Void> turnEnded = new CompletableFuture<>();
        CompletableFuture<Mark> mark =
                unsentMarks.computeIfAbsent(log, first -> turnEnded.thenCompose(ended -> askForMark(log)));
        loop.execute(() -> turnEnded.complete(null));
        return mark;
    }

    private CompletableFuture<Mark> askForMark(Log log) {
        unsentMarks.remove(log);
        return client.call(() -> {
            RingTopology ring = client.ring(log.placement());
            return ring.ask(RpcAddress.parse(log.node()), reached -> reached.mark(ring.keyspace()));
        });
    }

    @Override
    public CompletableFuture<Optional<Excerpt>> read(
            String placement, String node, Optional<String> storage, Mark from, int limit) {
        return client.call(() -> {
            RingTopology ring = client.ring(placement);
            List<ChangePage> known = ring.ask(
                    RpcAddress.parse(node),
                    reached -> reached.changes(ring.keyspace(), storage.orElse(BulkNode.EVERY_STORAGE), from, limit));
            return known.stream().findAny().map(page -> excerpt(placement, page));
        });
    }

    @Override
    public CompletableFuture<Long> diskId(String placement, String node) {
        return client.call(() -> client.ring(placement).ask(RpcAddress.parse(node), BulkNode::diskId));
    }

    @Override
    public CompletableFuture<Boolean> hasRows(String node, Storage storage) {
        RpcAddress address = RpcAddress.parse(node);
        return client.callApart(WorkPriority.MOVE, () -> {
            for (HashRange rest = HashRange.ALL; !rest.isEmpty(); ) {
                ReplicaReader replicas = client.locate(storage, rest);
                for (RangeOwnership.Run run : replicas.layout().runs()) {
                    if (run.holders().replicas().contains(address)
                            && replicas.nodes()
                                            .ask(address, reached -> reached.sample(replicas.ref(), run.range()))
                                            .tally()
                                            .rows()
                                    > 0) {
                        return true;
                    }
                }
                rest = rest.startingAt(replicas.layout().end());
            }
            return false;
        });
    }

    @Override
    public CompletableFuture<RowPage> rowsOn(String node, Storage storage, HashRange range, int limit) {
        return client.callApart(WorkPriority.MOVE, () -> {
            RingTopology ring = client.ring(storage.placement());
            return ring.ask(
                    RpcAddress.parse(node),
                    reached -> reached.page(new StorageRef(ring.keyspace(), storage), range, limit));
        });
    }

    @Override
    public CompletableFuture<Map<ShardId, String>> push(
            String placement, Optional<String> onlySite, Map<ShardId, List<Long>> hashes, WorkPriority priority) {
        List<ShardKeys> shards = new ArrayList<>();
        hashes.forEach((shard, ofShard) -> {
            List<Long> sorted = ofShard.stream().sorted().distinct().toList();
            for (int first = 0; first < sorted.size(); first += ShardKeys.MOST) {
                shards.add(new ShardKeys(
                        shard.storage(),
                        shard.index(),
                        sorted.subList(first, Math.min(sorted.size(), first + ShardKeys.MOST))));
            }
        });
        return client.callApart(priority, () -> client.ring(placement).push(onlySite, shards))
                .handle((reasons, failure) -> {
                    Map<ShardId, String> failed = new HashMap<>();
                    if (failure == null) {
                        reasons.forEach(
                                (keys, why) -> failed.put(new ShardId(placement, keys.storageId(), keys.shard()), why));
                    } else {
                        hashes.keySet().forEach(shard -> failed.put(shard, String.valueOf(failure.getMessage())));
                    }
                    return failed;
                });
    }

    private static Excerpt excerpt(String placement, ChangePage page) {
        return new Excerpt(
                page.changes().stream().map(change -> change.in(placement)).toList(), page.next(), page.unread() == 0);
    }
}
