package dev.decant.store.host;

import dev.decant.protocol.support.Async;
import dev.decant.store.call.Call;
import dev.decant.store.call.Handlers;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.NodeRef;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** How the nodes of a site that has yet to be added make themselves known to their seeds, so that an operator need not list them. */
final class Knocks {
    private static final long EVERY_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long KEPT_NANOS = 10 * EVERY_NANOS;
    private static final int MOST_KEPT = 4000;

    private final StoreClient store;
    private final NodeRef self;

    /** The oldest first. */
    private final Map<NodeRef, Long> heardAt = new LinkedHashMap<>();

    private long knockedAt;

    Knocks(StoreClient store, NodeRef self) {
        this.store = store;
        this.self = self;
        this.knockedAt = store.loop().nanos() - EVERY_NANOS;
    }

    void serve(Handlers handlers) {
        handlers.on(NodeCalls.KNOCK, (site, node) -> {
            heardAt.remove(node);
            heardAt.put(node, store.loop().nanos());
            forgetOld();
            return CompletableFuture.completedFuture(Call.NOTHING);
        });
        handlers.on(NodeCalls.KNOCKERS, (site, nothing) -> {
            forgetOld();
            return CompletableFuture.completedFuture(new NodeCalls.Knockers(List.copyOf(heardAt.keySet())));
        });
    }

    private void forgetOld() {
        Iterator<Long> oldest = heardAt.values().iterator();
        while (oldest.hasNext() && (store.loop().nanos() - oldest.next() > KEPT_NANOS || heardAt.size() > MOST_KEPT)) {
            oldest.remove();
        }
    }

    void knockIfOutside() {
        if (store.charters().isOutside() && store.loop().nanos() - knockedAt >= EVERY_NANOS) {
            knockedAt = store.loop().nanos();
            for (String seed : store.access().seeds()) {
                Async.detach(store.quorums()
                        .peers()
                        .call(seed, NodeCalls.KNOCK, self, store.limits().callTimeout()));
            }
        }
    }
}
