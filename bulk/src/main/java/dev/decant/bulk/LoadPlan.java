package dev.decant.bulk;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toList;

import dev.decant.bulk.BulkNode.Load;
import dev.decant.bulk.wire.RpcAddress;
import dev.decant.protocol.row.HashRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Cuts a chunk into loads, of which each makes one file, and says which nodes would best build them. Sending a byte
 * costs about as much as parsing and compressing it, so the best node is the one that has the fewest sent.
 *
 * @param dedicated machines that serve no clients. They have the most bytes sent, but take a third of the work off those that do
 */
record LoadPlan(ChunkPlan chunk, List<RpcAddress> dedicated) {
    /** A file has a cost of its own, on three nodes. Below this size that outweighs what building it locally saves. */
    private static final long LEAST_FILE_BYTES = 8 << 20;

    /** Next to nothing, so that a replica builds only while they are away. Their calls in hand mostly wait for replicas. */
    private static final double DEDICATED_COST = 0.001;

    /** Rows are about this many times as large as their file. */
    private static final double COMPRESSION = 2;

    /** A file costs about as much as putting so many bytes through the commit log, the memtable and a flush. */
    private static final long SMALL_BYTES = 512 << 10;

    /** Whether its files would be so small that the rows should go through the memtables instead. */
    boolean isSmall() {
        return chunk.bytes() < SMALL_BYTES * loads().size();
    }

    List<Load> loads() {
        ReplicaReader target = chunk.target();
        List<Load> loads = new ArrayList<>();
        RangeLists.byShard(List.of(chunk.range()), target.ref().storage()).stream()
                .collect(groupingBy(target::holders, LinkedHashMap::new, toList()))
                .forEach((holders, shards) -> cut(holders, shards, loads));
        return loads;
    }

    private void cut(ShardOwners holders, List<HashRange> shards, List<Load> into) {
        if (shards.size() > 1 && bytes(shards) / shards.size() >= 2 * LEAST_FILE_BYTES) {
            // A file of one partition overlaps no other, and reads of other shards never look at it.
            shards.forEach(shard -> into.add(load(holders, List.of(shard))));
            return;
        }
        Load whole = load(holders, shards);
        RpcAddress best = Collections.min(builders(whole), Comparator.comparingDouble(node -> cost(whole, node)));
        Map<Boolean, List<HashRange>> byLocality =
                shards.stream().collect(partitioningBy(shard -> remoteShare(List.of(shard), best) == 0));
        if (byLocality.values().stream().anyMatch(part -> bytes(part) < LEAST_FILE_BYTES)) {
            into.add(whole);
        } else {
            into.add(load(holders, Objects.requireNonNull(byLocality.get(true))));
            cut(holders, Objects.requireNonNull(byLocality.get(false)), into);
        }
    }

    /** The replicas of either storage, and the machines that do nothing else. */
    List<RpcAddress> builders(Load load) {
        Stream<RpcAddress> ofSource = load.sources().cut(load.ranges()).stream()
                .flatMap(piece -> chunk.source().holders(piece).replicas().stream());
        return Stream.of(load.targets().replicas().stream(), ofSource, dedicated.stream())
                .flatMap(nodes -> nodes)
                .distinct()
                .toList();
    }

    /** The bytes that are sent if this node builds the file, in sizes of the file. Building counts as one more. */
    double cost(Load load, RpcAddress builder) {
        if (dedicated.contains(builder)) {
            return DEDICATED_COST;
        }
        List<RpcAddress> targets = load.targets().replicas();
        int copiesSent = targets.size() - (targets.contains(builder) ? 1 : 0);
        return 1 + copiesSent + COMPRESSION * remoteShare(load.ranges(), builder);
    }

    /** How much of the ranges the node would have to read from others. */
    private double remoteShare(List<HashRange> ranges, RpcAddress node) {
        List<HashRange> remote = chunk.source().layout().cut(ranges).stream()
                .filter(piece -> !chunk.source().holders(piece).replicas().contains(node))
                .toList();
        return fraction(remote) / fraction(ranges);
    }

    private Load load(ShardOwners holders, List<HashRange> shards) {
        ReplicaReader source = chunk.source();
        return new Load(
                source.ref(), source.layout(), chunk.target().ref(), RangeLists.joined(shards), holders, bytes(shards));
    }

    private long bytes(List<HashRange> ranges) {
        return (long) (chunk.bytes() * fraction(ranges) / chunk.range().fraction());
    }

    private static double fraction(List<HashRange> ranges) {
        return ranges.stream().mapToDouble(HashRange::fraction).sum();
    }
}
