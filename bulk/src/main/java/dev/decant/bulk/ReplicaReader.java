package dev.decant.bulk;

import static java.util.concurrent.CompletableFuture.supplyAsync;

import dev.decant.bulk.BulkNode.Shelf;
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
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.ToIntFunction;

/** This site's replicas of a range of one storage. */
record ReplicaReader(Shelf group, RangeOwnership layout, NodeConnections nodes, Executor executor) {
    /** A call that gives one answer for each bucket. */
    @FunctionalInterface
    interface Question<T> {
        List<T> put(BulkNode node, Shelf group, List<HashRange> buckets);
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
        int turn = ThreadLocalRandom.current().nextInt();
        Map<ShardOwners, List<RpcAddress>> preferred = new HashMap<>();
        List<Ballot<T>> ballots = new ArrayList<>();
        for (HashRange bucket : buckets) {
            ShardOwners holders = holders(bucket);
            List<RpcAddress> order = preferred.computeIfAbsent(holders, h -> nodes.byPreference(h.replicas(), turn));
            ballots.add(new Ballot<>(bucket, order, needed.applyAsInt(holders), wanted.applyAsInt(holders)));
        }
        Unavailable failure =
                new Unavailable("too few replicas of " + group.storage() + " in this site, or its ring is changing");
        for (Map<RpcAddress, List<Ballot<T>>> round = assign(ballots); !round.isEmpty(); round = assign(ballots)) {
            failure = collect(round, question, failure);
        }
        if (ballots.stream().anyMatch(ballot -> ballot.answers.size() < ballot.needed)) {
            throw failure;
        }
        return ballots.stream().map(ballot -> ballot.answers).toList();
    }

    /** Picks, for each bucket that lacks answers, replicas that have not been asked about it. */
    private <T> Map<RpcAddress, List<Ballot<T>>> assign(List<Ballot<T>> ballots) {
        Map<RpcAddress, List<Ballot<T>>> round = new HashMap<>();
        for (Ballot<T> ballot : ballots) {
            for (int expected = ballot.answers.size();
                    expected < ballot.wanted && ballot.asked < ballot.replicas.size();
                    expected++) {
                RpcAddress node = ballot.replicas.get(ballot.asked);
                if (expected >= ballot.needed && nodes.isSuspect(node)) {
                    break;
                }
                ballot.asked++;
                round.computeIfAbsent(node, first -> new ArrayList<>()).add(ballot);
            }
        }
        return round;
    }

    /** Asks the nodes all at once, and returns the latest failure. */
    private <T> Unavailable collect(Map<RpcAddress, List<Ballot<T>>> round, Question<T> question, Unavailable failure) {
        Map<RpcAddress, CompletableFuture<List<T>>> calls = new HashMap<>();
        round.forEach((address, ballots) -> {
            List<HashRange> buckets =
                    ballots.stream().map(ballot -> ballot.bucket).toList();
            calls.put(
                    address,
                    supplyAsync(() -> nodes.ask(address, node -> question.put(node, group, buckets)), executor));
        });
        for (RpcAddress address : round.keySet()) {
            try {
                List<T> answers = RpcThreads.await(calls.get(address));
                List<Ballot<T>> ballots = round.get(address);
                for (int i = 0; i < ballots.size(); i++) {
                    ballots.get(i).answers.add(answers.get(i));
                }
            } catch (Unavailable e) {
                failure = e;
            }
        }
        return failure;
    }

    private static final class Ballot<T> {
        final HashRange bucket;
        final List<RpcAddress> replicas;
        final int needed;
        final int wanted;
        final List<T> answers = new ArrayList<>();
        int asked;

        Ballot(HashRange bucket, List<RpcAddress> replicas, int needed, int wanted) {
            this.bucket = bucket;
            this.replicas = replicas;
            this.needed = needed;
            this.wanted = Math.max(needed, wanted);
        }
    }
}
