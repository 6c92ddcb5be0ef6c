package dev.decant.store.catalog;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.SiteFence;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.format.Charter;
import dev.decant.store.format.Group;
import dev.decant.store.format.NodeRef;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A fence is a fact in the catalog. A node applies another site's rows only under a lease, which it renews by reading those
 * facts, so a fence needs no node that is dead: it waits out that one's lease.
 */
record LeasedFence(StoreClient store, CatalogStore catalog) implements SiteFence {
    @Override
    public CompletableFuture<Void> fence(Collection<String> sites) {
        Charter.Fence fence = new Charter.Fence(sites.stream().sorted().toList());
        return outwaitGuests(fence)
                .thenCompose(left -> catalog.writeFence(fence))
                .thenCompose(written -> store.directory().nodes())
                .thenCompose(nodes -> tell(
                        store.charters().learn(List.of(fence)),
                        fence,
                        nodes.stream()
                                .filter(it -> it.site().equals(store.access().site()))
                                .toList()));
    }

    /** Every site that remains has agreed by now. See {@link Hosts}. */
    private CompletableFuture<Void> outwaitGuests(Charter.Fence fence) {
        boolean isKnown = store.charters()
                .known()
                .filter(it -> it.fences().contains(fence))
                .isPresent();
        return isKnown || !Safeguard.ONE_HOST_AT_A_TIME.holds()
                ? Async.done()
                : store.directory().hasGuests().thenCompose(hasGuests -> hasGuests ? outwaitLeases() : Async.done());
    }

    private CompletableFuture<Void> outwaitLeases() {
        return Async.sleep(store.loop(), store.charters().leases().toOutwait());
    }

    private CompletableFuture<Void> tell(Charter charter, Charter.Fence fence, List<NodeRef> nodes) {
        CompletableFuture<Void> leasesOver = outwaitLeases();
        Set<String> told = new HashSet<>();
        return Async.map(
                        nodes,
                        node -> Async.bestEffort(store.quorums()
                                .peers()
                                .call(
                                        node,
                                        NodeCalls.FENCE,
                                        fence,
                                        store.limits().callTimeout())
                                .thenRun(() -> told.add(node.name()))))
                .thenCompose(ended -> {
                    // When the site has lost its power, these nodes' own notes are all that says whom not to wait for.
                    Group group = charter.catalog(Group.CATALOG);
                    if (group.candidatesIn(store.access().site()).stream()
                                    .filter(it -> it.admitted()
                                            && told.contains(it.node().name()))
                                    .count()
                            < group.quorum()) {
                        throw new Unavailable("a quorum of the catalog's nodes to note the fence");
                    }
                    // Even if all have answered: one that is listed only now may hold a lease already.
                    return told.size() < nodes.size() || Safeguard.FENCE_OUTWAITS_LEASES.holds()
                            ? leasesOver
                            : Async.done();
                });
    }

    @Override
    public CompletableFuture<Void> writeTo(String site, MetadataPartition partition, MetadataRow row) {
        return catalog.writeIn(site, partition, List.of(row));
    }
}
