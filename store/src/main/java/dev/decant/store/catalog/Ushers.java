package dev.decant.store.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.store.call.Answer;
import dev.decant.store.call.BallotCalls;
import dev.decant.store.call.Peers;
import dev.decant.store.format.Holder;
import dev.decant.store.format.ReplicaId;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Gets a proposer its turn at a key, from the key's <em>usher</em>: the first replica of its ballot group that answers. */
final class Ushers {
    private static final int MOST_DOUBLINGS = 5;
    private static final int MOST_CALLS = 20;

    private final Peers peers;
    private final StoreLimits limits;

    /** Those that have not answered since they failed to give a turn. Every vote tries them again. */
    private final Set<ReplicaId> silent = new HashSet<>();

    Ushers(Peers peers, StoreLimits limits) {

        this.peers = peers;
        this.limits = limits;
    }

    <A> Answer<A> heard(Answer<A> answer) {
        if (!silent.isEmpty()) {
            silent.remove(answer.from().id());
        }
        return answer;
    }

    /** If it fails, the proposer goes on without a turn. */
    CompletableFuture<BallotCalls.Entered> enter(List<Holder> holders, Key record, long ticket, int conflicts) {
        for (int i = 0; i < holders.size(); i++) {
            Holder usher = holders.get(Math.floorMod(record.hash() + i, holders.size()));
            if (!silent.contains(usher.id())) {
                Duration slack = limits.hedgeAfter().multipliedBy(8L << Math.min(conflicts, MOST_DOUBLINGS));
                return ask(usher, new BallotCalls.Enter(record, ticket, Duration.ZERO), slack, MOST_CALLS);
            }
        }
        return failedFuture(new Unavailable("an usher"));
    }

    /** The first call is answered at once, so that a silent usher is soon told from a long line. */
    private CompletableFuture<BallotCalls.Entered> ask(
            Holder usher, BallotCalls.Enter enter, Duration slack, int callsLeft) {
        return peers.call(
                        usher,
                        BallotCalls.ENTER,
                        enter,
                        enter.patience().multipliedBy(2).plus(slack))
                .whenComplete((answer, failure) -> {
                    if (failure != null) {
                        silent.add(usher.id());
                    }
                })
                .thenCompose(answer -> answer.body().isIn() || callsLeft == 0
                        ? completedFuture(answer.body())
                        : ask(
                                usher,
                                new BallotCalls.Enter(
                                        enter.record(),
                                        enter.ticket(),
                                        limits.turnLasts().dividedBy(2)),
                                slack,
                                callsLeft - 1));
    }
}
