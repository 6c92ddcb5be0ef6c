package dev.decant.store.replica;

import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.LogVector;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Has a neighbour sync the sender's vector before this replica stores rows from another site.
 *
 * <p>That site may come back with old disks, which look as if they had only lost their power. Its join then hears just two replicas
 * here. Without the notice, a write could lie on the silent third with no trace on those two, and that site would serve without it.
 * With it, the join finds a vector that it cannot cover, and waits for the third: see {@link OtherSites}.
 */
final class Foretelling {
    /** Ends once every store that has begun so far has ended, however. */
    private CompletableFuture<Void> stores = Async.done();

    /** The seat that answered last. It is asked first, so that a silent neighbour delays only one notice. */
    private int quickSeat = -1;

    /** Whether the neighbours' streams have all ceased to flow. */
    private boolean hasLostBoth;

    /** Since when neither neighbour has sent a stream, or answered a notice. */
    private OptionalLong aloneSince = OptionalLong.empty();

    /**
     * Stores the rows once a neighbour has the notice.
     *
     * @param senderHad the sender's vector when it read the rows
     * @param mayWait whether the notice may wait a little for a sync that the neighbour makes anyway
     */
    CompletableFuture<Void> before(
            Core core, String site, LogVector senderHad, boolean mayWait, Supplier<CompletableFuture<Void>> store) {
        // With fewer than three replicas in a site, a join hears all of them.
        if (!core.isFar(site)
                || core.state().vector().covers(senderHad)
                || core.roster().group().seats() < Group.FULL_SEATS
                || !core.context().quorums().level().hasReached(FormatLevel.V4)) {
            return store.get();
        }
        // The rows would be refused, and the notice could take the last byte of a neighbour that is as full.
        core.reserve().requireRoom();
        Foretold notice = new Foretold(
                site, core.self().seat(), senderHad.beyond(core.state().vector()));
        CompletableFuture<Void> stored =
                tell(core, new PeerCalls.Foretell(notice, mayWait)).thenCompose(told -> store.get());
        stores = CompletableFuture.allOf(stores, Async.bestEffort(stored));
        return stored;
    }

    /** The first stream from a neighbour has begun to flow, or the last has ceased to. */
    void hearsNeighbours(boolean hearsAny, long nanos) {
        hasLostBoth = !hearsAny;
        aloneSince = hearsAny ? OptionalLong.empty() : OptionalLong.of(aloneSince.orElse(nanos));
    }

    CompletableFuture<Void> storesUnderWay() {
        return stores;
    }

    /** Only admitted holders count, as a join asks no others. */
    private CompletableFuture<Void> tell(Core core, PeerCalls.Foretell request) {
        List<Holder> neighbours = core.context().neighbours().stream()
                .filter(it -> it.admitted() && it.seat() != core.self().seat())
                .sorted(Comparator.comparing(it -> it.seat() != quickSeat))
                .toList();
        CompletableFuture<Void> told = new CompletableFuture<>();
        CompletableFuture<Void> first = ask(core, neighbours.get(0), request, told);
        Duration patience = core.limits().nearBatchEvery().multipliedBy(request.mayWait() ? 2 : 1);
        Async.detach(CompletableFuture.anyOf(first, Async.sleep(core.loop(), patience))
                .thenCompose(waited -> told.isDone()
                        ? Async.done()
                        : CompletableFuture.allOf(first, ask(core, neighbours.get(1), request, told))
                                .thenRun(() -> reachedNeither(core, told))));
        if (isAlone(core)) {
            // Calls to paused neighbours would only time out.
            core.after(core.limits().retryAfter(), () -> told.complete(null));
        }
        return told;
    }

    private void reachedNeither(Core core, CompletableFuture<Void> told) {
        if (told.isDone()) {
            return;
        }
        aloneSince = OptionalLong.of(aloneSince.orElse(core.nanos()));
        if (hasLostBoth || isAlone(core)) {
            told.complete(null);
        } else {
            told.completeExceptionally(new Unavailable("neither of its neighbours answers"));
        }
    }

    /**
     * A replica whose neighbours stay away stores the rows all the same. To refuse them would not help old disks to find them, and
     * would leave a write with one copy less.
     */
    private boolean isAlone(Core core) {
        return aloneSince.isPresent()
                && core.nanos() - aloneSince.getAsLong()
                        >= core.limits().callTimeout().toNanos();
    }

    private CompletableFuture<Void> ask(
            Core core, Holder neighbour, PeerCalls.Foretell request, CompletableFuture<Void> told) {
        return Async.bestEffort(core.peers()
                .call(neighbour, PeerCalls.FORETELL, request, core.limits().callTimeout())
                .thenRun(() -> {
                    quickSeat = told.isDone() ? quickSeat : neighbour.seat();
                    aloneSince = OptionalLong.empty();
                    told.complete(null);
                }));
    }
}
