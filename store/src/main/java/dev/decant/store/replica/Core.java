package dev.decant.store.replica;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.FillStage;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.StageClock;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.store.call.Peers;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.port.Workers;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** What all parts of one run share: its disk, what it knows of that, and the ways to read and change it. */
record Core(
        ReplicaContext context,
        GuardedDisk disk,
        ReplicaState state,
        RowRoom.Tenant room,
        RowReader reader,
        PendingRows pending,
        WriteQueue queue,
        DiskReserve reserve,
        ClientTraffic traffic,
        Timers timers,
        Forgotten forgotten,
        Foretelling foretelling) {

    static Core of(ReplicaContext context, GuardedDisk disk, ReplicaState state) {
        RowRoom.Tenant room = context.room().new Tenant(Group.hasLines(state.group()));
        RowReader reader = new RowReader(disk, context.ports().workers(), room, context.limits());
        PendingRows pending = new PendingRows(reader.local(), context.limits());
        DiskReserve reserve = new DiskReserve(context, state);
        ClientTraffic traffic = new ClientTraffic(context, state);
        WriteQueue queue = new WriteQueue(context, disk, state, pending, room, reserve, traffic);
        disk.onClose(() -> {
            room.leave();
            queue.failChanges();
        });
        return new Core(
                context,
                disk,
                state,
                room,
                reader,
                pending,
                queue,
                reserve,
                traffic,
                new Timers(context.ports().loop()),
                new Forgotten(),
                new Foretelling());
    }

    Holder self() {
        return context.self();
    }

    StoreLimits limits() {
        return context.limits();
    }

    Roster roster() {
        return context.roster();
    }

    Peers peers() {
        return context.quorums().peers();
    }

    Workers workers() {
        return context.ports().workers();
    }

    ProtocolLoop loop() {
        return context.ports().loop();
    }

    long nanos() {
        return loop().nanos();
    }

    boolean isOpen() {
        return disk.isOpen();
    }

    boolean isSitesOwnCatalog() {
        return Group.isCatalog(state.group()) && state.group() != Group.CATALOG;
    }

    /** Asked after the seals were read. A retired site keeps its old views, so a later purge must never reach it. */
    void requireMayTellSeals(String site, boolean hasAny) {
        if (hasAny && !roster().hears(site) && Safeguard.SEALS_UNDER_LEASE.holds()) {
            throw new Unavailable("site " + site + " may have been retired");
        }
    }

    boolean isFar(String site) {
        return !site.equals(self().site());
    }

    /** The task is dropped if the run has ended by then. */
    void after(Duration delay, Runnable task) {
        timers.after(delay, () -> runIfOpen(task));
    }

    /** See {@link ProtocolLoop#inStep}. */
    void within(Duration delay, Runnable task) {
        timers.within(delay, () -> runIfOpen(task));
    }

    private void runIfOpen(Runnable task) {
        if (isOpen()) {
            task.run();
        }
    }

    CompletableFuture<Snapshot> snapshot() {
        return queue.betweenSyncs(
                () -> CompletableFuture.completedFuture(new Snapshot(disk.snapshot(), state, disk::damaged)));
    }

    /** Reads a new snapshot beside the loop. */
    <T> CompletableFuture<T> read(Function<Snapshot, T> work) {
        return snapshot()
                .thenCompose(snapshot -> Async.call(() -> workers().now(() -> work.apply(snapshot)))
                        .whenComplete((result, failure) -> snapshot.close()));
    }

    /** The rest after so many failures in a row. It stays short, as what failed may be back at any moment. */
    Duration restAfter(int failures) {
        Duration rest = limits().retryAfter().dividedBy(4).multipliedBy(1L << Math.min(failures, 16));
        return rest.compareTo(limits().probeEvery()) < 0 ? rest : limits().probeEvery();
    }

    StageClock pieceIn(FillStage first) {
        return context.ports().events().pieceIn(first);
    }

    void record(Event event, String detail) {
        context.ports().events().record(event, "", detail.isEmpty() ? self().toString() : self() + ": " + detail);
    }

    void reportIfBug(Throwable failure) {
        PeriodicTask.reportIfBug(context.ports().events(), "", failure);
    }
}
