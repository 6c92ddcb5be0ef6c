package dev.decant.store.host;

import dev.decant.protocol.support.Async;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.call.NodeCalls.Heard;
import dev.decant.store.call.NodeCalls.Roll;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.NodeRef;
import dev.decant.store.replica.LocalReplica;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Finds out that this machine was resumed from a snapshot, whose memory vouches for its old disk. The node tells a few
 * {@linkplain Witness witnesses} how far its logs have come, and tells each one more only after an answer. So one that has heard more
 * has heard this node's future, however much the node has written since.
 */
final class RollCall {
    private static final int NEAR_WITNESSES = 4;

    private static final class Called {
        LogVector toTell = LogVector.EMPTY;
        boolean isAsked;
        boolean hasFailed;
    }

    private final StoreClient store;
    private final NodeRef self;
    private final Supplier<List<HostedReplica>> hosted;

    /** By name, and for the whole run: one that was told less than before would accuse this node. */
    private final Map<String, Called> witnesses = new HashMap<>();

    private LogVector opened = LogVector.EMPTY;
    private LogVector reached = LogVector.EMPTY;
    private int fullRounds;
    private long turn;

    RollCall(StoreClient store, NodeRef self, Supplier<List<HostedReplica>> hosted) {
        this.store = store;
        this.self = self;
        this.hosted = hosted;
    }

    /** Before the run writes anything. */
    void begin(LocalReplica run) {
        opened = opened.raise(run.unwritten());
    }

    /** A node at rest has nothing new to forget, and so calls only one of those that answer. After a write, all need two calls. */
    CompletableFuture<Void> round() {
        LogVector now = unwritten();
        fullRounds = now.equals(reached) ? Math.max(0, fullRounds - 1) : 2;
        reached = now;
        List<NodeRef> chosen = choose();
        turn++;
        for (int i = 0; i < chosen.size(); i++) {
            if (call(chosen.get((int) ((turn + i) % chosen.size()))) && fullRounds == 0) {
                break;
            }
        }
        return Async.done();
    }

    private LogVector unwritten() {
        return hosted.get().stream()
                .flatMap(it -> it.replica().current().stream())
                .map(LocalReplica::unwritten)
                .reduce(LogVector.EMPTY, LogVector::raise);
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
        Stream<NodeRef> far = all.stream().flatMap(RollCall::sameSeatsElsewhere);
        return Stream.concat(near.distinct().limit(NEAR_WITNESSES), far.limit(1))
                .toList();
    }

    private static Stream<NodeRef> sameSeatsElsewhere(HostedReplica own) {
        return own.otherSites().stream()
                .map(site -> own.group().admitted(site, own.self().seat()).node());
    }

    /** For logs that this node does not write now. With an empty disk it may not know its usual witnesses yet. */
    CompletableFuture<LogVector> callAll(HostedReplica own, LogVector told) {
        LogVector[] heard = {told};
        return Async.map(
                        Stream.concat(choose().stream(), sameSeatsElsewhere(own))
                                .distinct()
                                .toList(),
                        node -> Async.bestEffort(tell(node, told, store.limits().probeEvery())
                                .thenAccept(it -> heard[0] = heard[0].raise(it.reached()))))
                .thenApply(asked -> heard[0]);
    }

    private CompletableFuture<Heard> tell(NodeRef node, LogVector told, Duration timeout) {
        return store.quorums().peers().call(node, NodeCalls.ROLL, new Roll(node.name(), told), timeout);
    }

    /** Says whether an answer can be expected. */
    private boolean call(NodeRef node) {
        Called witness = witnesses.computeIfAbsent(node.name(), first -> new Called());
        LogVector told = witness.toTell.raise(opened).lower(unwritten());
        if (witness.isAsked || told.isEmpty()) {
            return false;
        }
        witness.isAsked = true;
        Async.whenEnded(tell(node, told, store.limits().callTimeout()), (heard, failure) -> {
            boolean hasBroken = failure != null && !witness.hasFailed;
            witness.isAsked = false;
            witness.hasFailed = failure != null;
            if (failure == null) {
                judge(node, witness, told, heard.reached());
            } else if (hasBroken) {
                // A broken connection is the first thing that a resumed machine meets.
                choose().forEach(this::call);
            }
        });
        return !witness.hasFailed;
    }

    private void judge(NodeRef node, Called witness, LogVector told, LogVector heard) {
        LogVector now = unwritten();
        for (long log : told.logs()) {
            if (heard.at(log) <= told.at(log)) {
                witness.toTell = witness.toTell.raise(LogVector.of(log, now.at(log)));
            } else if (now.at(log) > 0) {
                hosted.get()
                        .forEach(it -> it.replica()
                                .distrust(
                                        "node " + node.name() + " shows that its machine was resumed from a snapshot"));
                return;
            }
        }
        if (!told.logs().containsAll(now.logs())) {
            call(node);
        }
    }
}
