package dev.decant.protocol.rounds;

import dev.decant.protocol.port.BallotStore;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A round on a record whose key is unknown, as it has only a promise. It has the last value accepted again if that is done, so that
 * no value of an earlier ballot can be inherited any more, however late it comes.
 */
record BlindRound(ProtocolLoop loop, BallotStore ballots, Key record) {
    private static final int MOST_CONFLICTS = 16;

    /** Gives the subject if the last value is under way. That needs a whole round. */
    CompletableFuture<Optional<Subject>> above(long greatest) {
        return attempt(greatest, 0, 0);
    }

    private CompletableFuture<Optional<Subject>> attempt(long greatest, long sealed, int conflicts) {
        if (conflicts > MOST_CONFLICTS) {
            throw new Unavailable("a turn at a key for which many conditional writes wait");
        }
        List<Subject> underWay = new ArrayList<>(1);
        return ballots.awaitTurn(record, conflicts).thenCompose(turn -> {
            long ballot =
                    Round.ballotAbove(Math.max(greatest, turn.greatest()), Math.max(sealed, turn.sealed()) + 2, loop);
            return ballots.prepare(record, ballot)
                    .thenCompose(promise -> {
                        Proposal last = Proposal.inheritedFrom(promise);
                        last.subject().ifPresent(underWay::add);
                        return promise.isGranted() && underWay.isEmpty()
                                ? ballots.accept(last.under(record, ballot))
                                : CompletableFuture.completedFuture(promise);
                    })
                    .whenComplete((verdict, failure) -> ballots.finish(turn, Optional.empty(), false))
                    .thenCompose(verdict -> verdict.isGranted()
                            ? CompletableFuture.completedFuture(
                                    underWay.stream().findFirst())
                            : attempt(
                                    Math.max(ballot, verdict.greatest()),
                                    verdict.epochs().sealed(),
                                    conflicts + 1));
        });
    }
}
