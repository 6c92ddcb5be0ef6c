package dev.decant.store.host;

import dev.decant.protocol.port.Event;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Group;
import dev.decant.store.format.ReplicaId;
import dev.decant.store.port.NodePorts;
import dev.decant.store.transfer.Transfers;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Carries from the folders of a node's replicas that have admitted successors, and only then deletes them. */
final class ReplacedFolders {
    private final NodePorts ports;
    private final StoreClient store;
    private final Transfers transfers;
    private final Consumer<ReplicaId> onDeleted;
    private final Map<ReplicaId, PeriodicTask> attempts = new TreeMap<>();

    ReplacedFolders(NodePorts ports, StoreClient store, Transfers transfers, Consumer<ReplicaId> onDeleted) {
        this.ports = ports;
        this.store = store;
        this.transfers = transfers;
        this.onDeleted = onDeleted;
    }

    void attendTo(HostedReplica hosted) {
        if (hosted.replica().isSuperseded()
                && !attempts.containsKey(hosted.self().id())) {
            Emptying emptying = new Emptying(hosted);
            PeriodicTask task =
                    new PeriodicTask(ports.loop(), ports.events(), store.limits()::probeEvery, emptying::attempt);
            attempts.put(hosted.self().id(), task);
            task.start();
        }
    }

    void stop() {
        attempts.values().forEach(PeriodicTask::stop);
    }

    private final class Emptying {
        /** So many usually pass before the replica has even stopped voting. */
        private static final int ATTEMPTS_ALONE = 3;

        final HostedReplica hosted;
        final ReplicaId id;
        boolean isCarried;
        int failed;

        Emptying(HostedReplica hosted) {
            this.hosted = hosted;
            this.id = hosted.self().id();
        }

        CompletableFuture<Void> attempt() {
            if (isCarried) {
                return delete();
            }
            return hosted.replica()
                    .current()
                    .flatMap(run -> transfers.leftoverOf(id))
                    .map(leftover -> leftover.carry().thenCompose(isDone -> isDone ? delete() : askForMover()))
                    .orElseGet(Async::done);
        }

        CompletableFuture<Void> askForMover() {
            return ++failed % ATTEMPTS_ALONE == 0 && !Group.isCatalog(id.group())
                    ? store.nodes().noteLeftover(hosted.self())
                    : Async.done();
        }

        CompletableFuture<Void> delete() {
            isCarried = true;
            return Async.bestEffort(hosted.replica()
                    .stop()
                    .thenCompose(closed -> ports.disks().delete(id))
                    .thenRun(() -> {
                        Optional.ofNullable(attempts.get(id)).ifPresent(PeriodicTask::stop);
                        transfers.forget(id);
                        onDeleted.accept(id);
                        ports.events()
                                .record(
                                        Event.REPLACED_FOLDER_DELETED,
                                        "",
                                        hosted.self().toString());
                    }));
        }
    }

    /** Whether this run of the node has begun to empty the replica's folder, or has deleted it. */
    boolean knows(ReplicaId replica) {
        return attempts.containsKey(replica);
    }
}
