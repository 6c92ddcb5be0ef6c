package dev.decant.bulk;

import static java.util.concurrent.CompletableFuture.supplyAsync;

import dev.decant.bulk.BulkNode.StorageRef;
import dev.decant.bulk.wire.RpcAddress;
import dev.decant.bulk.wire.RpcThreads;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Storage;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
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
