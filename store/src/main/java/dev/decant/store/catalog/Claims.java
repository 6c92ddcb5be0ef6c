package dev.decant.store.catalog;

import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Call;
import dev.decant.store.call.Handlers;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.Tag;
import dev.decant.store.format.Tagged;
import dev.decant.store.port.Disks;
import dev.decant.store.port.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * What tells a cluster from one that was started from copies of its disks: random numbers that are on none of them. Processes pass them
 * on through the catalog's nodes, and a node keeps them in its machine's memory. So they last until all machines have rebooted together.
 * {@link BucketLabels} lets only a process that knows a bucket's <em>claim</em> delete there.
 */
public final class Claims {
    /** A new one is drawn only by a process that hears of none, so more come only from a race. */
    private static final int MOST = 8;

    record Known(@Tag(1) List<Long> claims) {}

    /** The answer has those of the request too. */
    static final Call<Known, Known> SWAP =
            new Call<>(229, "swap-claims", Call.Callee.NODE, Network.Lane.STREAM, Known.class, Known.class);

    record Kept(@Tag(1) long cluster, @Tag(2) List<Long> claims) {}

    private final StoreClient store;
    private final TreeSet<Long> known = new TreeSet<>();
    private Runnable recall = () -> {};
    private Consumer<List<Long>> keeper = claims -> {};

    Claims(StoreClient store) {
        this.store = store;
    }

    /** For a node. */
    public void serve(Handlers handlers, Disks disks) {
        keeper = claims -> disks.keepInMemory(Tagged.encode(new Kept(cluster(), claims)));
        recall = () -> disks.inMemory()
                .map(it -> Tagged.decode(Kept.class, it))
                .filter(it -> it.cluster == cluster())
                .ifPresent(it -> known.addAll(it.claims));
        handlers.on(SWAP, (site, told) -> {
            learn(told.claims);
            return CompletableFuture.completedFuture(new Known(known()));
        });
    }

    private long cluster() {
        return store.charters().known().orElseThrow().cluster();
    }

    /** Only once the process knows its cluster. */
    List<Long> known() {
        recall.run();
        recall = () -> {};
        return List.copyOf(known);
    }

    private void learn(List<Long> claims) {
        List<Long> before = known();
        known.addAll(claims);
        while (known.size() > MOST) {
            known.pollLast();
        }
        if (!before.equals(known())) {
            keeper.accept(known());
        }
    }

    /** Gives a claim that a quorum of this site's catalog knows. */
    CompletableFuture<Long> draw() {
        return catalog().thenCompose(catalog -> {
            List<Holder> near = catalog.candidatesIn(store.access().site());
            return swapWith(near)
                    .thenCompose(asked -> {
                        if (known().isEmpty()) {
                            learn(List.of(store.loop().random().nextLong()));
                        }
                        return swapWith(near);
                    })
                    .thenApply(answers -> {
                        if (answers < catalog.quorum()) {
                            throw new Unavailable("too few of the catalog's nodes answer to keep a bucket's claim");
                        }
                        return known.first();
                    });
        });
    }

    /** With every site, as far as it answers. */
    CompletableFuture<?> askAround() {
        return catalog().thenCompose(catalog -> swapWith(holdersOf(catalog)));
    }

    /** One round of a routine. A process that knows none may be a node of the catalog that has just rebooted, so it asks more. */
    CompletableFuture<?> passOn() {
        return catalog().thenCompose(catalog -> {
            List<Holder> all = holdersOf(catalog);
            List<Holder> some = new ArrayList<>(
                    known().isEmpty() ? catalog.candidatesIn(store.access().site()) : List.of());
            if (!all.isEmpty()) {
                some.add(all.get(store.loop().random().nextInt(all.size())));
            }
            return store.level().hasReached(FormatLevel.V7) ? swapWith(some) : CompletableFuture.completedFuture(0);
        });
    }

    private CompletableFuture<Group> catalog() {
        return store.charters().get().thenApply(charter -> charter.catalog(Group.CATALOG));
    }

    private List<Holder> holdersOf(Group catalog) {
        return catalog.sites().stream()
                .filter(it -> !store.quorums().peers().isRetired(it))
                .flatMap(it -> catalog.candidatesIn(it).stream())
                .toList();
    }

    /** Gives how many have answered. */
    private CompletableFuture<Integer> swapWith(List<Holder> holders) {
        int[] answers = {0};
        Known own = new Known(known());
        return Async.map(
                        holders,
                        it -> Async.bestEffort(store.quorums()
                                .peers()
                                .call(it.node(), SWAP, own, store.limits().callTimeout())
                                .thenAccept(theirs -> {
                                    learn(theirs.claims);
                                    answers[0]++;
                                })))
                .thenApply(asked -> answers[0]);
    }
}
