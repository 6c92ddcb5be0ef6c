package dev.decant.store.replica;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Answer;
import dev.decant.store.call.Call;
import dev.decant.store.format.Holder;
import dev.decant.store.format.Term;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A successor's second way to end its join, for when a neighbour fails after the new term has ended the predecessor's vote. A
 * predecessor that voted until then has all that its seat ever acknowledged, so it can stand in for that neighbour.
 */
record Takeover(Core core, Meetings meetings, Holder predecessor) {
    /** Gives the neighbour that it has met. */
    CompletableFuture<Meetings.Met> run(List<Holder> neighbours) {
        return core.peers()
                .call(predecessor, PeerCalls.PING, Call.NOTHING, core.limits().probeEvery())
                // A neighbour that has not heard of the term may be the predecessor's only quorum.
                .thenCompose(answer -> meetAny(neighbours.stream()
                        .filter(it -> !answer.voice().voting() || meetings.mayKnowTheTerm(it))
                        .toList()))
                .thenCompose(witness -> meetings.meet(predecessor).thenCompose(old -> {
                    requireUnbrokenLine(old.answer(), witness);
                    return meetings.copyFillsOf(old).thenApply(copied -> witness);
                }));
    }

    private CompletableFuture<Meetings.Met> meetAny(List<Holder> neighbours) {
        CompletableFuture<Meetings.Met> witness = new CompletableFuture<>();
        Async.detach(Async.map(
                        neighbours,
                        it -> Async.bestEffort(meetings.meet(it).thenAccept(met -> {
                            if (met.votes() && meetings.replacedAccordingTo(met).isPresent()) {
                                witness.complete(met);
                            }
                        })))
                .thenRun(() -> witness.completeExceptionally(new Unavailable("no neighbour votes"))));
        return witness;
    }

    private void requireUnbrokenLine(Answer<PeerCalls.Known> old, Meetings.Met witness) {
        Optional<Term> last = Optional.of(old.voice().term());
        if (!old.body().replaced().equals(last) && Safeguard.PREDECESSOR_VOTED.holds()) {
            throw new Unavailable("its predecessor may have forgotten writes");
        }
        // A rival may have voted without the predecessor's knowledge, but then not without each neighbour's.
        if (!meetings.replacedAccordingTo(witness).equals(last) && Safeguard.NO_HOLDER_BETWEEN.holds()) {
            throw new Unavailable("another node may have held its seat");
        }
    }
}
