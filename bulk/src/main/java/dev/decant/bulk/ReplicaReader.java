package dev.decant.bulk;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import dev.decant.bulk.BulkNode.Digest;
import dev.decant.bulk.BulkNode.StorageRef;
import dev.decant.bulk.wire.RpcAddress;
import dev.decant.bulk.wire.RpcThreads;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.HashRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.ToIntFunction;

/** This site's replicas of a range of one storage. */
record ReplicaReader(StorageRef ref, RangeOwnership layout, NodeConnections nodes, Executor executor) {
    /** A call that gives one answer for each bucket. */
    @FunctionalInterface
    interface Question<T> {
        List<T> put(BulkNode node, StorageRef ref, List<HashRange> buckets);
    }

    ShardOwners holders(HashRange bucket) {
        return layout.at(bucket.from()).holders();
    }

    /**
     * For each bucket, the answers of different replicas: as many as are {@code wanted} while healthy ones remain, and
     * never fewer than {@code needed}. No bucket may straddle two runs of the layout.
     */
    <T> List<List<T>> poll(
            List<HashRange> buckets,
            ToIntFunction<ShardOwners> needed,
            ToIntFunction<ShardOwners> wanted,
            Question<T> question) {
        return complete(calls(buckets, needed, wanted), question);
    }

    /**
     * For each bucket, the digests of a quorum. One of them may be recalled from the load. The others are read from the
     * disk, so they show a file that cannot be read back, or a replica that had what the load's lacked.
     */
    List<List<Digest>> digests(List<HashRange> buckets, boolean recall) {
        List<QuorumCall<Digest>> digests = calls(buckets, ShardOwners::lastingQuorum, ShardOwners::lastingQuorum);
        if (recall) {
            List<QuorumCall<List<Digest>>> recalls =
                    calls(buckets, holders -> 0, holders -> holders.replicas().size());
            complete(recalls, BulkNode::recall);
            for (int i = 0; i < buckets.size(); i++) {
                digests.get(i).takeOneOf(recalls.get(i));
            }
        }
        return complete(digests, BulkNode::digest);
    }

    private <T> List<QuorumCall<T>> calls(
            List<HashRange> buckets, ToIntFunction<ShardOwners> needed, ToIntFunction<ShardOwners> wanted) {
        Map<ShardOwners, List<RpcAddress>> preferred = new HashMap<>();
        List<QuorumCall<T>> quorumCalls = new ArrayList<>();
        for (HashRange bucket : buckets) {
            ShardOwners holders = holders(bucket);
            List<RpcAddress> order =
                    preferred.computeIfAbsent(holders, h -> nodes.byPreference(h.replicas(), node -> 1));
            quorumCalls.add(new QuorumCall<>(bucket, order, needed.applyAsInt(holders), wanted.applyAsInt(holders)));
        }
        return quorumCalls;
    }

    private <T> List<List<T>> complete(List<QuorumCall<T>> quorumCalls, Question<T> question) {
        Unavailable failure =
                new Unavailable("too few replicas of " + ref.storage() + " in this site, or its ring is changing");
        for (Map<RpcAddress, List<QuorumCall<T>>> round = assign(quorumCalls);
                !round.isEmpty();
                round = assign(quorumCalls)) {
            failure = collect(round, question, failure);
        }
        if (quorumCalls.stream().anyMatch(quorumCall -> quorumCall.answers.size() < quorumCall.needed)) {
            throw failure;
        }
        return quorumCalls.stream()
                .map(quorumCall -> List.copyOf(quorumCall.answers.values()))
                .toList();
    }

    /** Picks, for each bucket that lacks answers, replicas that have not been asked about it. */
    private <T> Map<RpcAddress, List<QuorumCall<T>>> assign(List<QuorumCall<T>> quorumCalls) {
        Map<RpcAddress, List<QuorumCall<T>>> round = new HashMap<>();
        for (QuorumCall<T> quorumCall : quorumCalls) {
            for (int expected = quorumCall.answers.size();
                    expected < quorumCall.wanted && quorumCall.asked < quorumCall.replicas.size();
                    expected++) {
                RpcAddress node = quorumCall.replicas.get(quorumCall.asked);
                if (expected >= quorumCall.needed && nodes.isSuspect(node)) {
                    break;
                }
                quorumCall.asked++;
                round.computeIfAbsent(node, first -> new ArrayList<>()).add(quorumCall);
            }
        }
        return round;
    }

    /** Asks the nodes all at once, and returns the latest failure. */
    private <T> Unavailable collect(
            Map<RpcAddress, List<QuorumCall<T>>> round, Question<T> question, Unavailable failure) {
        Map<RpcAddress, CompletableFuture<List<T>>> calls = new HashMap<>();
        round.forEach((address, quorumCalls) -> {
            List<HashRange> buckets =
                    quorumCalls.stream().map(quorumCall -> quorumCall.bucket).toList();
            calls.put(
                    address, supplyAsync(() -> nodes.ask(address, node -> question.put(node, ref, buckets)), executor));
        });
        for (RpcAddress address : round.keySet()) {
            try {
                List<T> answers = RpcThreads.await(requireNonNull(calls.get(address)));
                List<QuorumCall<T>> quorumCalls = round.get(address);
                for (int i = 0; i < quorumCalls.size(); i++) {
                    quorumCalls.get(i).answers.put(address, answers.get(i));
                }
            } catch (Unavailable e) {
                failure = e;
            }
        }
        return failure;
    }

    private static final class QuorumCall<T> {
        final HashRange bucket;
        final int needed;
        final int wanted;
        final Map<RpcAddress, T> answers = new HashMap<>(4);
        List<RpcAddress> replicas;
        int asked;

        QuorumCall(HashRange bucket, List<RpcAddress> replicas, int needed, int wanted) {
            this.bucket = bucket;
            this.replicas = replicas;
            this.needed = needed;
            this.wanted = Math.max(needed, wanted);
        }

        /** That of the busiest replica, which then has nothing more to do. */
        void takeOneOf(QuorumCall<List<T>> recalled) {
            for (int i = replicas.size() - 1; i >= 0 && needed > 1 && answers.isEmpty(); i--) {
                RpcAddress node = replicas.get(i);
                for (T answer : recalled.answers.getOrDefault(node, List.of())) {
                    answers.put(node, answer);
                    replicas = new ArrayList<>(replicas);
                    replicas.remove(node);
                }
            }
        }
    }
}
