package dev.decant.bulk;

import static java.util.concurrent.CompletableFuture.supplyAsync;

import dev.decant.bulk.BulkNode.ShardKeys;
import dev.decant.bulk.BulkNode.StorageRef;
import dev.decant.bulk.wire.CallPriority;
import dev.decant.bulk.wire.RpcAddress;
import dev.decant.bulk.wire.RpcThreads;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** One placement's nodes in this site, as a mover sees them. */
final class RingTopology {
    private final String keyspace;
    private final List<RpcAddress> contactPoints;
    private final NodeConnections nodes;
    private final Executor executor;
    private volatile List<RpcAddress> lastSeen = List.of();

    RingTopology(String keyspace, List<RpcAddress> contactPoints, NodeConnections nodes, Executor executor) {
        this.keyspace = keyspace;
        this.contactPoints = contactPoints;
        this.nodes = nodes;
        this.executor = executor;
    }

    String keyspace() {
        return keyspace;
    }

    ReplicaReader locate(Storage storage, HashRange range) {
        StorageRef ref = new StorageRef(keyspace, storage);
        RangeOwnership layout = nodes.askAny(known(), node -> node.locate(ref, range));
        lastSeen = layout.runs().get(0).holders().replicas();
        return new ReplicaReader(ref, layout, nodes, executor);
    }

    /** Gives the reason for each shard that failed. Those of different replicas go side by side, and fail apart. */
    Map<ShardKeys, String> push(Optional<String> onlySite, List<ShardKeys> shards) {
        List<ShardOwners> owners = nodes.askAny(known(), node -> node.owners(keyspace, shards));
        Map<ShardOwners, List<ShardKeys>> byOwners = new HashMap<>();
        for (int i = 0; i < shards.size(); i++) {
            byOwners.computeIfAbsent(owners.get(i), first -> new ArrayList<>()).add(shards.get(i));
        }
        QuorumPush push = new QuorumPush(nodes, keyspace, onlySite);
        Map<ShardKeys, String> failed = new ConcurrentHashMap<>();
        byOwners.entrySet().stream()
                .map(group -> CompletableFuture.runAsync(
                                () -> push.run(group.getKey(), group.getValue()), CallPriority.inheritedBy(executor))
                        .exceptionally(failure -> {
                            group.getValue()
                                    .forEach(shard -> failed.put(
                                            shard,
                                            String.valueOf(Async.cause(failure).getMessage())));
                            return null;
                        }))
                .toList()
                .forEach(CompletableFuture::join);
        return failed;
    }

    List<NodeStatus> status() {
        return nodes.askAny(known(), BulkNode::ringStatus);
    }

    /** Up or down. */
    List<RpcAddress> members() {
        return nodes.askAny(known(), BulkNode::neighbours);
    }

    <T> T ask(RpcAddress node, Function<BulkNode, T> call) {
        return nodes.ask(node, call);
    }

    /** The answers of the nodes that gave one, which is at least one. */
    <T> Answers<T> askAll(Function<BulkNode, T> call) {
        List<CompletableFuture<T>> calls = members().stream()
                .map(node -> supplyAsync(() -> nodes.ask(node, call), executor))
                .toList();
        List<T> answers = new ArrayList<>();
        List<Unavailable> failures = new ArrayList<>();
        for (CompletableFuture<T> answer : calls) {
            try {
                answers.add(RpcThreads.await(answer));
            } catch (Unavailable e) {
                failures.add(e);
            }
        }
        if (answers.isEmpty()) {
            throw failures.get(0);
        }
        return new Answers<>(answers, failures);
    }

    record Answers<T>(List<T> given, List<Unavailable> failures) {
        /** A sum over all nodes, taking those that did not answer to be like the others. */
        long forAll(long sumOfGiven) {
            return Math.round((double) sumOfGiven * (given.size() + failures.size()) / given.size());
        }
    }

    private Set<RpcAddress> known() {
        Set<RpcAddress> known = new LinkedHashSet<>(contactPoints);
        known.addAll(lastSeen);
        return known;
    }
}
