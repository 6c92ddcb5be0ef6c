package dev.decant.bulk;

import dev.decant.bulk.BulkNode.Digest;
import dev.decant.bulk.BulkNode.Sample;
import dev.decant.bulk.BulkNode.Stamp;
import dev.decant.bulk.BulkNode.Tally;
import dev.decant.bulk.wire.RpcAddress;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.row.Version;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** One site's nodes of a ring that holds one storage, three replicas of each shard, in memory. */
final class FakeRing {
    final Storage storage;
    final Set<Integer> down = new HashSet<>();
    List<RpcAddress> joining = List.of();

    /** What a sample says of a shard. Above some size a comparison asks what the nodes recall. */
    int sampledRows = 200;

    /** The nodes that recall, which they do truly unless they have a {@link #claim}. */
    final Set<Integer> recalling = new HashSet<>();

    /** What they recall instead of their rows, as of a file that cannot be read back. */
    FakeRing claim = this;

    /** Of every row, as if all had another text than in another ring. */
    int checksum;

    int scannedBuckets;

    private final List<TreeMap<Key, Version>> nodes = new ArrayList<>();

    FakeRing(int size, int shards) {
        storage = new Storage("0".repeat(32), "placement", shards);
        IntStream.range(0, size).forEach(node -> nodes.add(new TreeMap<>()));
    }

    /** Writes to the key's first, second or third replica. */
    void put(Key key, Version version, int... replicas) {
        for (int replica : replicas) {
            nodes.get(node(storage.shardOf(key.hash()), replica))
                    .merge(key, version, (old, given) -> old.compareTo(given) > 0 ? old : given);
        }
    }

    long replicasWith(Key key, Version atLeast) {
        return nodes.stream()
                .filter(rows -> rows.containsKey(key) && rows.get(key).compareTo(atLeast) >= 0)
                .count();
    }

    RingTopology ring() {
        List<RpcAddress> all =
                IntStream.range(0, nodes.size()).mapToObj(FakeRing::address).toList();
        return new RingTopology("keyspace", all, new NodeConnections(this::dial), Runnable::run);
    }

    private int node(int shard, int replica) {
        return (shard + replica) % nodes.size();
    }

    static RpcAddress address(int node) {
        return new RpcAddress("node", node);
    }

    private BulkNode dial(RpcAddress address) {
        return (BulkNode) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {BulkNode.class}, (proxy, method, arguments) -> {
                    if (down.contains(address.port())) {
                        throw new Unavailable(address + " is down");
                    }
                    return switch (method.getName()) {
                        case "locate" -> layout((HashRange) arguments[1]);
                        case "sample" -> new Sample(new Tally(sampledRows, 0), ((HashRange) arguments[1]).to(), 0);
                        case "digest" -> {
                            scannedBuckets += ((List<?>) arguments[1]).size();
                            yield list(address, arguments[1]).stream()
                                    .map(FakeRing::digest)
                                    .toList();
                        }
                        case "recall" ->
                            claim.list(address, arguments[1]).stream()
                                    .map(rows -> recalling.contains(address.port()) ? List.of(digest(rows)) : List.of())
                                    .toList();
                        default -> list(address, arguments[1]);
                    };
                });
    }

    private RangeOwnership layout(HashRange range) {
        List<RangeOwnership.Run> runs = new ArrayList<>();
        for (HashRange shard : RangeLists.byShard(List.of(range), storage)) {
            List<RpcAddress> replicas = IntStream.range(0, 3)
                    .mapToObj(replica -> address(node(storage.shardOf(shard.from()), replica)))
                    .toList();
            runs.add(new RangeOwnership.Run(shard, new ShardOwners(replicas, 2, joining)));
        }
        return new RangeOwnership(runs);
    }

    private List<List<Stamp>> list(RpcAddress node, Object buckets) {
        return ((List<?>) buckets)
                .stream()
                        .map(HashRange.class::cast)
                        .map(bucket ->
                                nodes.get(node.port()).subMap(new Key(bucket.from(), ""), new Key(bucket.to(), "")))
                        .map(rows -> rows.entrySet().stream()
                                .map(row -> new Stamp(row.getKey(), row.getValue(), checksum))
                                .toList())
                        .toList();
    }

    private static Digest digest(List<Stamp> rows) {
        long sum = rows.isEmpty() ? 0 : Key.of(rows.toString()).hash();
        return new Digest(new Tally(rows.size(), 0), sum);
    }
}
