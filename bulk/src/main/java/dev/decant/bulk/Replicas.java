package dev.decant.bulk;

import static java.util.concurrent.CompletableFuture.supplyAsync;

import dev.decant.bulk.BulkNode.Shelf;
import dev.decant.bulk.wire.Address;
import dev.decant.bulk.wire.Threads;
import dev.decant.core.port.Unavailable;
import dev.decant.core.row.Span;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.ToIntFunction;

/** This site's replicas of a span of one storage. */
record Replicas(Shelf shelf, Layout layout, Nodes nodes, Executor executor) {
    /** A call that gives one answer for each bucket. */
    @FunctionalInterface
    interface Question<T> {
        List<T> put(BulkNode node, Shelf shelf, List<Span> buckets);
    }

    Holders holders(Span bucket) {
        return layout.at(bucket.from()).holders();
    }

    /**
     * For each bucket, the answers of different replicas: as many as are {@code wanted} while healthy ones remain, and
     * never fewer than {@code needed}. No bucket may straddle two runs of the layout.
     */
    <T> List<List<T>> poll(
            List<Span> buckets, ToIntFunction<Holders> needed, ToIntFunction<Holders> wanted, Question<T> question) {
        int turn = ThreadLocalRandom.current().nextInt();
        Map<Holders, List<Address>> preferred = new HashMap<>();
        List<Ballot<T>> ballots = new ArrayList<>();
        for (Span bucket : buckets) {
            Holders holders = holders(bucket);
            List<Address> order = preferred.computeIfAbsent(holders, h -> nodes.byPreference(h.replicas(), turn));
            ballots.add(new Ballot<>(bucket, order, needed.applyAsInt(holders), wanted.applyAsInt(holders)));
        }
        Unavailable failure =
                new Unavailable("too few replicas of " + shelf.storage() + " in this site, or its ring is changing");
        for (Map<Address, List<Ballot<T>>> round = assign(ballots); !round.isEmpty(); round = assign(ballots)) {
            failure = collect(round, question, failure);
        }
        if (ballots.stream().anyMatch(ballot -> ballot.answers.size() < ballot.needed)) {
            throw failure;
        }
        return ballots.stream().map(ballot -> ballot.answers).toList();
    }

    /** Picks, for each bucket that lacks answers, replicas that have not been asked about it. */
    private <T> Map<Address, List<Ballot<T>>> assign(List<Ballot<T>> ballots) {
        Map<Address, List<Ballot<T>>> round = new HashMap<>();
        for (Ballot<T> ballot : ballots) {
            for (int expected = ballot.answers.size();
                    expected < ballot.wanted && ballot.asked < ballot.replicas.size();
                    expected++) {
                Address node = ballot.replicas.get(ballot.asked);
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
    private <T> Unavailable collect(Map<Address, List<Ballot<T>>> round, Question<T> question, Unavailable failure) {
        Map<Address, CompletableFuture<List<T>>> calls = new HashMap<>();
        round.forEach((address, ballots) -> {
            List<Span> buckets = ballots.stream().map(ballot -> ballot.bucket).toList();
            calls.put(
                    address,
                    supplyAsync(() -> nodes.ask(address, node -> question.put(node, shelf, buckets)), executor));
        });
        for (Address address : round.keySet()) {
            try {
                List<T> answers = Threads.await(calls.get(address));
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
        final Span bucket;
        final List<Address> replicas;
        final int needed;
        final int wanted;
        final List<T> answers = new ArrayList<>();
        int asked;

        Ballot(Span bucket, List<Address> replicas, int needed, int wanted) {
            this.bucket = bucket;
            this.replicas = replicas;
            this.needed = needed;
            this.wanted = Math.max(needed, wanted);
        }
    }
}
