package dev.decant.store.host;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Call;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.replica.LocalReplica;
import dev.decant.store.transfer.Transfers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Finds a moment at which a node can stop without costing any shard its quorum. It says that it is stopping <em>before</em> it
 * looks at its neighbours, so of two that try at once at least one sees the other, and tries again later.
 */
final class PlannedStop {
    private static final int MOST_LOOKS = 4;

    private final StoreClient store;
    private final Transfers transfers;
    private final Supplier<List<HostedReplica>> replicas;
    private boolean isStopping;

    PlannedStop(StoreClient store, Transfers transfers, Supplier<List<HostedReplica>> replicas) {
        this.store = store;
        this.transfers = transfers;
        this.replicas = replicas;
    }

    boolean isStopping() {
        return isStopping;
    }

    /** It tries for ever, and tells the listener each time what is in the way. */
    CompletableFuture<Void> awaitSafeMoment(Consumer<String> onObstacle) {
        return Async.repeatWhile(() -> !isStopping, () -> {
            isStopping = true;
            return requireDispensable(MOST_LOOKS).exceptionallyCompose(failure -> {
                isStopping = false;
                onObstacle.accept(String.valueOf(Async.cause(failure).getMessage()));
                long most = store.limits().probeEvery().toNanos();
                return Async.sleep(
                        store.loop(), Duration.ofNanos(store.loop().random().nextLong(most / 10, most)));
            });
        });
    }

    /** A look that had shards to give takes long, and more fills may have ended meanwhile. So a shorter one follows it. */
    private CompletableFuture<Void> requireDispensable(int looks) {
        long began = store.loop().nanos();
        return Async.map(replicas.get(), this::requireDispensable)
                .thenCompose(all -> looks > 1
                                && store.loop().nanos() - began
                                        > store.limits().probeEvery().toNanos()
                        ? requireDispensable(looks - 1)
                        : Async.done());
    }

    private CompletableFuture<Void> requireDispensable(HostedReplica hosted) {
        Holder self = hosted.self();
        Optional<LocalReplica> voter =
                hosted.replica().current().filter(it -> it.voice().voting());
        if (voter.isEmpty() || hosted.group().seats() < Group.FULL_SEATS) {
            return Async.done();
        }
        List<Holder> others = hosted.group().candidatesIn(self.site()).stream()
                .filter(it -> it.seat() != self.seat())
                .toList();
        List<Holder> voters = new ArrayList<>();
        List<Holder> staying = new ArrayList<>();
        return Async.map(
                        others,
                        other -> Async.bestEffort(store.quorums()
                                .peers()
                                .call(
                                        other.node(),
                                        NodeCalls.REPORT,
                                        Call.NOTHING,
                                        store.limits().callTimeout())
                                .thenAccept(report -> {
                                    if (report.votesIn(other.id())
                                            && voters.add(other)
                                            && report.isReadyIn(other.id())
                                            && report.of(other.id())
                                                    .filter(NodeCalls.ReplicaReport::isFull)
                                                    .isEmpty()
                                            && !report.isStopping()) {
                                        staying.add(other);
                                    }
                                })))
                .thenCompose(asked -> {
                    // With no other voter there is no quorum to keep.
                    for (Holder other : voters.isEmpty() ? List.<Holder>of() : others) {
                        if (staying.stream().noneMatch(it -> it.seat() == other.seat())) {
                            store.directory().doubt(self.id().group());
                            throw new Unavailable("node " + other.node().name()
                                    + (voters.contains(other)
                                            ? " is stopping too, has a full disk, or is copying shards that it missed"
                                            : " does not vote"));
                        }
                    }
                    return Async.forEach(staying, 1, other -> transfers.giveFills(voter.get(), other));
                });
    }
}
