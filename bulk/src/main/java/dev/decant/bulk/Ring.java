package dev.decant.bulk;

import static java.util.concurrent.CompletableFuture.supplyAsync;

import dev.decant.bulk.BulkNode.Shelf;
import dev.decant.bulk.wire.Address;
import dev.decant.bulk.wire.Threads;
import dev.decant.core.port.Unavailable;
import dev.decant.core.row.Span;
import dev.decant.core.row.Storage;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** One placement's nodes in this site, as a mover sees them. */
final class Ring {
    private final String keyspace;
    private final List<Address> contactPoints;
    private final Nodes nodes;
    private final Executor executor;
    private volatile List<Address> lastSeen = List.of();

    Ring(String keyspace, List<Address> contactPoints, Nodes nodes, Executor executor) {
        this.keyspace = keyspace;
        this.contactPoints = contactPoints;
        this.nodes = nodes;
        this.executor = executor;
    }

    String keyspace() {
        return keyspace;
    }

    Replicas locate(Storage storage, Span span) {
        Shelf shelf = new Shelf(keyspace, storage);
        Layout layout = nodes.askAny(known(), node -> node.locate(shelf, span));
        lastSeen = layout.runs().get(0).holders().replicas();
        return new Replicas(shelf, layout, nodes, executor);
    }

    /** Up or down. */
    List<Address> members() {
        return nodes.askAny(known(), BulkNode::neighbours);
    }

    <T> T ask(Address node, Function<BulkNode, T> call) {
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
                answers.add(Threads.await(answer));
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

    private Set<Address> known() {
        Set<Address> known = new LinkedHashSet<>(contactPoints);
        known.addAll(lastSeen);
        return known;
    }
}
