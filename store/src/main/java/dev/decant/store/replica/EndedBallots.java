package dev.decant.store.replica;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Answer;
import dev.decant.store.call.BallotCalls;
import dev.decant.store.call.Call;
import dev.decant.store.call.Handlers;
import dev.decant.store.call.ReplicaCalls;
import dev.decant.store.call.ReplicaCalls.Epoch;
import dev.decant.store.quorum.Quorums;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Refuses the rows of rounds whose ballots have gone with their disks. No later round would know of such a row, so it could land after
 * a rival has won.
 *
 * <p>Nothing of this is stored. A run asks each ballot group once, before it takes that group's first row, and is told of any later loss.
 */
final class EndedBallots {
    private final Core core;

    /** By ballot group, the last epoch that a loss has ended, or 0. */
    private final Map<Long, Long> ended = new HashMap<>();

    private final Map<Long, CompletableFuture<Void>> asking = new HashMap<>();
    private final Map<Long, CompletableFuture<Void>> reminding = new HashMap<>();

    EndedBallots(Core core) {
        this.core = core;
    }

    void serve(Handlers handlers) {
        handlers.on(ReplicaCalls.END_BALLOTS, (site, lost) -> {
            long known = ended.merge(lost.ballotGroup(), lost.epoch(), Math::max);
            // A row that has passed the check may not be synced yet, and the vector must include it.
            return core.queue()
                    .submit(commit -> {})
                    .thenCompose(synced -> known > lost.epoch() ? remind(lost.ballotGroup()) : Async.done())
                    .thenApply(synced -> new ReplicaCalls.Marks(core.state().vector(), List.of()));
        });
    }

    /** To be awaited before {@link #requireNone}. */
    CompletableFuture<?> hearOf(List<Epoch> epochs) {
        return Async.map(
                epochs.stream()
                        .map(Epoch::ballotGroup)
                        .filter(group -> !ended.containsKey(group))
                        .toList(),
                group -> asking.compute(group, (same, last) -> last == null || last.isDone() ? ask(group) : last));
    }

    private CompletableFuture<Void> ask(long ballotGroup) {
        return call(ballotGroup, BallotCalls.LOOK, new BallotCalls.Look(List.of(BallotCalls.LOSSES)))
                .thenAccept(quorum -> {
                    Row losses = quorum.stream()
                            .flatMap(it -> it.body().rows().stream())
                            .reduce(Row.claiming(BallotCalls.LOSSES, 0), Row::merge);
                    if (losses.claim() != 0) {
                        throw lost();
                    }
                    ended.merge(ballotGroup, Math.max(0, losses.micros()), Math::max);
                });
    }

    /**
     * A ballot group can forget a loss, if its disks go back, or if every site loses its catalog. It would then grant epochs whose rows this
     * replica refuses. The claim counts as a new loss there, and changes nothing in a group that knows of this epoch.
     */
    private CompletableFuture<Void> remind(long ballotGroup) {
        Row loss = Row.claiming(BallotCalls.LOSSES, ended.getOrDefault(ballotGroup, 0L));
        return reminding.compute(
                ballotGroup,
                (same, last) -> last == null || last.isDone()
                        ? call(ballotGroup, BallotCalls.FILE, new BallotCalls.Ballots(List.of(loss)))
                                .thenAccept(quorum -> {})
                        : last);
    }

    private <Q extends Record, A extends Record> CompletableFuture<List<Answer<A>>> call(
            long ballotGroup, Call<Q, A> call, Q request) {
        Quorums quorums = core.context().quorums();
        return quorums.groups()
                .group(ballotGroup)
                .thenCompose(group -> quorums.askAll(ballotGroup, group.sites().get(0), call, request));
    }

    /** To be called in the commit that takes the rows. */
    void requireNone(List<Epoch> epochs) {
        for (Epoch it : epochs) {
            if (it.epoch() <= ended.getOrDefault(it.ballotGroup(), 0L)
                    && Safeguard.LOST_BALLOTS_END_THEIR_ROWS.holds()) {
                core.after(Duration.ZERO, () -> Async.detach(remind(it.ballotGroup())));
                throw lost();
            }
        }
    }

    private static Unavailable lost() {
        return new Unavailable("the ballot of a conditional write or patch was lost with its disks");
    }
}
