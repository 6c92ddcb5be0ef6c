package dev.decant.mover.nodes;

import dev.decant.protocol.port.Event;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Call;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Holder;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.Standing;
import java.util.concurrent.CompletableFuture;

/**
 * That a replica is to change machines.
 *
 * @param from its seat's latest holder
 * @param bytes about how many are copied
 * @param isByWord whether an operator's word admits the successor before it has joined
 */
public record Succession(Holder from, NodeRef to, long bytes, boolean isByWord) {

    /** The word admits only a successor that is named already. Otherwise one that lands late would end the vote of a living holder. */
    Holder successor(StoreClient store) {
        Holder named = named(store);
        return isByWord && named.equals(from) ? named.admit() : named;
    }

    /** Whether it passes over a successor that never voted, and whose node has been given up. */
    boolean passesOverGivenUp(SiteSurvey survey) {
        return !isByWord && !from.admitted() && survey.stageOf(from.node()) == Standing.Stage.GIVEN_UP;
    }

    Holder named(StoreClient store) {
        return from.node().name().equals(to.name())
                ? from
                : from.successorOn(to, store.loop().random().nextInt());
    }

    static CompletableFuture<Void> record(StoreClient store, Holder successor) {
        store.events()
                .record(
                        successor.admitted() ? Event.SUCCESSOR_VOUCHED_FOR : Event.SUCCESSOR_NAMED,
                        successor.id().toString(),
                        successor.toString());
        return store.directory().record(successor).thenRun(() -> nudge(store, successor.node()));
    }

    static void nudge(StoreClient store, NodeRef node) {
        Async.detach(store.quorums()
                .peers()
                .call(node, NodeCalls.LEARN, Call.NOTHING, store.limits().callTimeout()));
    }
}
