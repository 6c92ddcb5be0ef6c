package dev.decant.store.host;

import dev.decant.protocol.support.Async;
import dev.decant.store.call.Handlers;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.call.NodeCalls.Heard;
import dev.decant.store.call.NodeCalls.Roll;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.NodeRef;
import dev.decant.store.replica.LocalReplica;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Finds out that this machine was resumed from a snapshot, whose memory vouches for its old disk. The node calls out a number to a
 * few witnesses, and the number rises only by an answer. So a witness that has heard a greater one has heard this node's future.
 */
final class RollCall {
    private static final int NEAR_WITNESSES = 4;
    private static final int MOST_CALLERS = 10_000;

    private static final class Witness {
        long number;
        long start;
        boolean isAsked;
        boolean hasFailed;
    }

    private final StoreClient store;
    private final NodeRef self;
    private final Supplier<List<HostedReplica>> hosted;
    private final long start;
    private final Map<NodeRef, Heard> callers = new HashMap<>();
    private final Map<NodeRef, Witness> witnesses = new HashMap<>();
    private List<LogVector> vectors = List.of();
    private int fullRounds;
    private long turn;

    RollCall(StoreClient store, NodeRef self, long start, Supplier<List<HostedReplica>> hosted) {
        this.store = store;
        this.self = self;
        this.start = start;
        this.hosted = hosted;
    }

    void serve(Handlers handlers) {
        handlers.on(NodeCalls.ROLL, (site, roll) -> {
            if (callers.size() > MOST_CALLERS) {
                callers.clear();
            }
            return CompletableFuture.completedFuture(callers.merge(
                    roll.node(),
                    new Heard(start, roll.number(), roll.start() == start ? roll.number() : 0),
                    (old, now) -> new Heard(
                            start,
                            Math.max(old.greatest(), now.greatest()),
                            Math.max(old.confirmed(), now.confirmed()))));
        });
    }

    /** A node at rest has nothing new to forget, and so calls only one of those that answer. After a write, all need two calls. */
    CompletableFuture<Void> round() {
        List<LogVector> now = hosted.get().stream()
                .flatMap(it -> it.replica().current().stream())
                .map(LocalReplica::vector)
                .toList();
        fullRounds = now.equals(vectors) ? Math.max(0, fullRounds - 1) : 2;
        vectors = now;
        List<NodeRef> chosen = choose();
        witnesses.keySet().retainAll(chosen);
        turn++;
        for (int i = 0; i < chosen.size(); i++) {
            NodeRef node = chosen.get((int) ((turn + i) % chosen.size()));
            Witness witness = witnesses.computeIfAbsent(node, it -> new Witness());
            if (!witness.isAsked) {
                call(node, witness);
                if (fullRounds == 0 && !witness.hasFailed) {
                    break;
                }
            }
        }
        return Async.done();
    }

    private List<NodeRef> choose() {
        // The few nodes of the catalog come last, as the neighbours of tables have the writes.
        List<HostedReplica> all = hosted.get().stream()
                .sorted(Comparator.comparing(
                        it -> Group.isCatalog(it.self().id().group())))
                .toList();
        Stream<NodeRef> near = all.stream()
                .flatMap(it -> it.group().candidatesIn(self.site()).stream())
                .map(Holder::node)
                .filter(it -> !it.name().equals(self.name()));
        Stream<NodeRef> far = all.stream()
                .flatMap(it -> it.otherSites().stream()
                        .map(site -> it.group().admitted(site, it.self().seat()).node()));
        return Stream.concat(near.distinct().limit(NEAR_WITNESSES), far.limit(1))
                .toList();
    }

    private void call(NodeRef node, Witness witness) {
        witness.isAsked = true;
        Async.whenEnded(
                store.quorums()
                        .peers()
                        .call(
                                node,
                                NodeCalls.ROLL,
                                new Roll(self, witness.number, witness.start),
                                store.limits().callTimeout()),
                (heard, failure) -> {
                    witness.isAsked = false;
                    witness.hasFailed = failure != null;
                    if (failure == null && witness.equals(witnesses.get(node))) {
                        judge(node, witness, heard);
                    }
                });
    }

    private void judge(NodeRef node, Witness witness, Heard heard) {
        if (witness.number > 0 && heard.confirmed() > witness.number) {
            witnesses.clear();
            hosted.get()
                    .forEach(it -> it.replica()
                            .distrust("node " + node.name() + " shows that its machine was resumed from a snapshot"));
        }
        witness.start = heard.start();
        witness.number = Math.max(witness.number, heard.greatest()) + 1;
    }
}
