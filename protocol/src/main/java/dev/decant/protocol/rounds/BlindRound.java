package dev.decant.protocol.rounds;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.protocol.port.BallotStore;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A round that neither reads nor writes the table. It only replaces the value of one record. */
record BlindRound(Ports ports, BallotStore ballots, Key record) {
    private static final int MOST_CONFLICTS = 16;

    /** Makes the value to propose from the one that a promise has shown, or none to leave that as it is. */
    interface Proposer extends Function<Proposal, CompletableFuture<Optional<Proposal>>> {}

    /**
     * For a record whose key is unknown, as it has only a promise. It has the last value accepted again if that is done, so that no
     * value of an earlier ballot can be inherited any more, however late it comes. If that value is under way it needs a whole round,
     * and this gives its subject.
     */
    CompletableFuture<Optional<Subject>> outbid(long greatest) {
        Proposer again = last ->
                completedFuture(Optional.of(last).filter(it -> it.subject().isEmpty()));
        return attempt(again, greatest, 0, 0).thenApply(Proposal::subject);
    }

    CompletableFuture<?> propose(Proposer proposer) {
        return attempt(proposer, 0, 0, 0);
    }

    /** Gives the value that it has inherited. */
    private CompletableFuture<Proposal> attempt(Proposer proposer, long greatest, long sealed, int conflicts) {
        if (conflicts > MOST_CONFLICTS) {
            throw new Unavailable("a turn at a key for which many conditional writes wait");
        }
        Proposal[] last = {Proposal.NONE};
        return ballots.awaitTurn(record, conflicts).thenCompose(turn -> {
            long ballot = Round.ballotAbove(
                    Math.max(greatest, turn.greatest()), Math.max(sealed, turn.sealed()) + 2, ports.loop());
            return ballots.prepare(record, ballot)
                    .thenCompose(promise -> {
                        if (!promise.isGranted()) {
                            return completedFuture(promise);
                        }
                        last[0] = Proposal.inheritedFrom(promise, ports.level());
                        return proposer.apply(last[0])
                                .thenCompose(next -> next.isPresent()
                                        ? ballots.accept(next.get().under(record, ballot))
                                        : completedFuture(promise));
                    })
                    .whenComplete((verdict, failure) -> ballots.finish(turn, Optional.empty(), false))
                    .thenCompose(verdict -> verdict.isGranted()
                            ? completedFuture(last[0])
                            : attempt(
                                    proposer,
                                    Math.max(ballot, verdict.greatest()),
                                    verdict.epochs().sealed(),
                                    conflicts + 1));
        });
    }
}
