package dev.decant.store.replica;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Call;
import dev.decant.store.call.Handlers;
import dev.decant.store.format.Group;
import dev.decant.store.format.LogVector;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Keeps the neighbours' notices of {@link Foretelling}, for as long as a neighbour may have rows that this replica lacks.
 *
 * <p>Mostly the rows follow at once, and this replica's vector comes to cover the notice. But the neighbour may have failed to store
 * them, or the sender's vector may reach further than its rows. If the sender's disk is lost then, nobody can ever cover that notice,
 * and it would make each later join in that site wait for this neighbour. So a notice that lingers is dropped once this replica has
 * taken all that the neighbour has.
 */
final class ForetoldRows {
    private final Core core;
    private final Links links;
    private final Follower follower;

    /** What has come since the last look ended. Its rows may be stored only after this look has taken what the neighbour has. */
    private List<Foretold> recent = List.of();

    private boolean isLooking;

    ForetoldRows(Core core, Links links, Follower follower) {
        this.core = core;
        this.links = links;
        this.follower = follower;
    }

    void serve(Handlers handlers) {
        handlers.on(PeerCalls.FORETELL, (site, request) -> {
            if (core.isFar(site)
                    || request.notice().seat() < 0
                    || request.notice().seat() >= Group.FULL_SEATS) {
                throw new Unavailable("only a neighbour can foretell rows");
            }
            List<Foretold> notice = List.of(request.notice());
            recent = Foretold.merge(
                    Stream.concat(recent.stream(), notice.stream()).toList(),
                    core.state().vector());
            return core.queue()
                    .submit(
                            request.mayWait() ? WriteQueue.Kind.PASSENGER : WriteQueue.Kind.STREAM,
                            List.of(),
                            0,
                            commit -> commit.learn(notice))
                    .thenApply(synced -> Call.NOTHING);
        });
        handlers.on(
                PeerCalls.AWAIT_FORETOLD,
                (site, nothing) -> core.foretelling().storesUnderWay().thenApply(ended -> Call.NOTHING));
    }

    void dropThoseThatLinger() {
        if (isLooking) {
            return;
        }
        isLooking = true;
        LogVector own = core.state().vector();
        List<Integer> seats = core.state().terms().foretold().stream()
                .filter(it -> !own.raise(it.among(recent)).covers(it.vector()))
                .map(Foretold::seat)
                .distinct()
                .toList();
        Async.detach(Async.forEach(seats, 1, seat -> Async.bestEffort(takeAllAndDrop(seat)))
                .thenRun(() -> {
                    recent = List.of();
                    isLooking = false;
                }));
    }

    private CompletableFuture<Void> takeAllAndDrop(int seat) {
        return Async.forEach(
                        core.context().neighbours().stream()
                                .filter(it -> it.seat() == seat)
                                .toList(),
                        1,
                        it -> links.call(it, PeerCalls.AWAIT_FORETOLD, Call.NOTHING)
                                .thenCompose(stored -> follower.catchUp(it)))
                .thenCompose(taken -> core.queue().submit(commit -> {
                    commit.dropForetoldBy(seat);
                    commit.learn(recent);
                }));
    }
}
