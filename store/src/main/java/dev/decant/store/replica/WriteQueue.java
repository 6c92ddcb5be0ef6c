package dev.decant.store.replica;

import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.store.format.Group;
import dev.decant.store.port.DiskBatch;
import dev.decant.store.replica.PendingRows.Place;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The one way to a replica's disk. One sync is under way at a time, and the next takes all that has become ready meanwhile.
 * A change that waits for its old rows holds up no other, so changes may overtake each other: a caller that needs an order
 * waits for the first.
 */
final class WriteQueue {
    /** Each has its own bound, and its own share of every sync, so that a fill's bytes never queue before a client's. */
    enum Kind {
        CLIENT,

        STREAM,
        FILL,
        /** Small, and awaited by nobody. It waits a little for a sync that is made anyway. */
        PASSENGER
    }

    /** The part of a change that merges its places from one up to, and without, another. */
    interface Part {
        void apply(Commit commit, int from, int to);
    }

    /** What goes into one sync. Its bytes are those of its new rows, or of its old ones if those are more. */
    private static final class Change {
        final CompletableFuture<Void> done = new CompletableFuture<>();
        final List<Place> places;
        final long bytes;
        final Consumer<Commit> action;

        @Nullable
        Throwable refusal;

        Change(List<Place> places, long bytes, Consumer<Commit> action) {
            this.places = places;
            this.bytes = bytes;
            this.action = action;
        }
    }

    private static final class Lane {
        final Queue<Change> ready = new ArrayDeque<>();
        long bytes;
    }

    private final ReplicaContext context;
    private final GuardedDisk disk;
    private final ReplicaState state;
    private final PendingRows pending;
    private final RowRoom.Tenant room;
    private final DiskReserve reserve;
    private final ClientTraffic traffic;
    private final LogTail tail;
    private final Map<Kind, Lane> lanes = new EnumMap<>(Kind.class);
    private final Map<Long, CompletableFuture<?>> changes = new LinkedHashMap<>();
    private final Map<Long, CompletableFuture<?>> turns = new LinkedHashMap<>();
    private final CompletableFuture<Void> closed = new CompletableFuture<>();
    private final Queue<Supplier<CompletableFuture<?>>> betweenSyncs = new ArrayDeque<>();
    private final List<Consumer<Commit>> listeners = new ArrayList<>();
    private long tracked;
    private boolean isBusy;
    private boolean isPumping;
    private boolean isPassengerTimed;
    private boolean arePassengersDue;
    /** How many of {@link #betweenSyncs} go before the next sync. Later ones wait for it, or they could starve clients. */
    private int turnsOwed;

    WriteQueue(
            ReplicaContext context,
            GuardedDisk disk,
            ReplicaState state,
            PendingRows pending,
            RowRoom.Tenant room,
            DiskReserve reserve,
            ClientTraffic traffic) {
        this.room = room;
        this.reserve = reserve;
        this.traffic = traffic;
        this.context = context;
        this.disk = disk;
        this.state = state;
        this.pending = pending;
        this.tail = new LogTail(state, context.limits());
    }

    LogTail tail() {
        return tail;
    }

    void afterEachSync(Consumer<Commit> listener) {
        listeners.add(listener);
    }

    /** A change without rows. A disk that is nearly full still takes it: that is how a purge makes room. */
    CompletableFuture<Void> submit(Consumer<Commit> action) {
        return submit(Kind.CLIENT, List.of(), 0, action);
    }

    /**
     * A change that is synced as one. All its old rows are in memory together, so it is for a few keys.
     *
     * @param places every key that the action merges
     * @param bytes of the rows that it may add
     * @param action refuses by throwing {@link Unavailable}, and what it has changed until then is synced. If it throws anything
     *     else, nothing more is ever synced in this run
     */
    CompletableFuture<Void> submit(Kind kind, List<Place> places, long bytes, Consumer<Commit> action) {
        return submitInParts(kind, places, List.of(), bytes, (commit, from, to) -> action.accept(commit));
    }

    /** A change of any number of keys. It takes as many syncs as their old rows need, in order, and at least one. */
    CompletableFuture<Void> submitInParts(Kind kind, List<Place> places, long bytes, Part action) {
        return submitInParts(kind, List.of(), places, bytes, action);
    }

    /** @param common the few keys that every part needs beside its own */
    CompletableFuture<Void> submitInParts(Kind kind, List<Place> common, List<Place> places, long bytes, Part action) {
        return Async.call(() -> {
            Lane lane = lane(kind);
            disk.requireOpen();
            if (bytes > 0) {
                reserve.requireRoom();
                if (lane.bytes > context.limits().queuedBytes()) {
                    throw new Unavailable("too many writes wait for its disk");
                }
            }
            RowRoom.Share waiting = room.share(kind, RowRoom.Purpose.WAIT);
            if (kind == Kind.STREAM && !waiting.growTo(bytes)) {
                waiting.close();
                throw new Unavailable("too many rows of streams wait for its node's disk");
            }
            CompletableFuture<Void> done = new CompletableFuture<>();
            track(done, changes);
            lane.bytes += bytes;
            Parts parts = new Parts(kind, common, places, bytes, action);
            Futures.relay(
                    Async.repeatWhile(parts::hasMore, parts::syncNext).whenComplete((synced, failure) -> {
                        lane.bytes -= bytes;
                        waiting.close();
                        parts.share.close();
                    }),
                    done);
            return done;
        });
    }

    private final class Parts {
        final Kind kind;
        final List<Place> common;
        final List<Place> places;
        final long bytes;
        final Part action;
        final RowRoom.Share share;
        boolean hasBegun;
        int next;

        Parts(Kind kind, List<Place> common, List<Place> places, long bytes, Part action) {
            this.kind = kind;
            this.common = common;
            this.places = places;
            this.bytes = bytes;
            this.action = action;
            this.share = room.share(kind, RowRoom.Purpose.MERGE);
        }

        boolean hasMore() {
            return !hasBegun || next < places.size();
        }

        CompletableFuture<Void> syncNext() {
            hasBegun = true;
            share.shrinkTo(0);
            int from = next;
            List<Place> rest = places.subList(from, places.size());
            List<Place> wanted = common.isEmpty()
                    ? rest
                    : Stream.concat(common.stream(), rest.stream()).toList();
            return pending.acquire(kind, wanted, Math.min(wanted.size(), common.size() + 1), share)
                    .thenCompose(old -> {
                        int to = from + old.count() - common.size();
                        next = to;
                        long added = places.isEmpty() ? bytes : bytes * (to - from) / places.size();
                        Change change = new Change(
                                wanted.subList(0, old.count()),
                                Math.max(added, old.bytes()),
                                commit -> action.apply(commit, from, to));
                        lane(kind).ready.add(change);
                        pump();
                        return change.done;
                    });
        }
    }

    private void track(CompletableFuture<?> done, Map<Long, CompletableFuture<?>> unfinished) {
        long number = tracked++;
        unfinished.put(number, done);
        Async.whenEnded(done, (result, failure) -> unfinished.remove(number));
    }

    private Lane lane(Kind kind) {
        return lanes.computeIfAbsent(kind, it -> new Lane());
    }

    /** Runs the work while no sync is under way, so that the disk and the state agree. */
    <T> CompletableFuture<T> betweenSyncs(Supplier<CompletableFuture<T>> work) {
        if (!disk.isOpen()) {
            return CompletableFuture.failedFuture(GuardedDisk.closed());
        }
        CompletableFuture<T> done = new CompletableFuture<>();
        track(done, turns);
        betweenSyncs.add(() -> {
            Futures.relay(Async.call(work), done);
            return done;
        });
        pump();
        return done;
    }

    CompletableFuture<Void> drain() {
        return Async.bestEffort(CompletableFuture.allOf(Futures.all(changes.values()), Futures.all(turns.values())))
                .thenCompose(ended -> disk.isOpen() ? Async.done() : closed);
    }

    /** Somebody waits for the passengers after all. */
    void hurry() {
        arePassengersDue = !lane(Kind.PASSENGER).ready.isEmpty();
        pump();
    }

    /** Called once the disk has closed, as a write that was under way may land until then. */
    void failAll() {
        failChanges();
        fail(turns);
        closed.complete(null);
    }

    /** Called as the closing begins. A hung disk may never close, and calls without an answer keep their connection from being read. */
    void failChanges() {
        fail(changes);
    }

    private static void fail(Map<Long, CompletableFuture<?>> unfinished) {
        List.copyOf(unfinished.values()).forEach(it -> it.completeExceptionally(GuardedDisk.closed()));
    }

    private void pump() {
        if (isPumping) {
            return;
        }
        isPumping = true;
        while (!isBusy && disk.isOpen() && (isSyncDue() || !betweenSyncs.isEmpty())) {
            isBusy = true;
            Async.whenEnded(Async.call(this::takeTurn), (ignored, failure) -> {
                if (failure != null) {
                    // The pending rows have changes that the disk may lack, so nothing more may be merged into them.
                    PeriodicTask.reportIfBug(context.ports().events(), "", failure);
                    disk.giveUp(Async.cause(failure));
                    return;
                }
                isBusy = false;
                pump();
            });
        }
        isPumping = false;
        if (!isPassengerTimed && !lane(Kind.PASSENGER).ready.isEmpty() && disk.isOpen()) {
            isPassengerTimed = true;
            context.ports().loop().after(passengersWait(), () -> {
                isPassengerTimed = false;
                hurry();
            });
        }
    }

    /** Even an idle catalog syncs several times a second. */
    private Duration passengersWait() {
        Duration usual = context.limits().nearBatchEvery();
        return Group.hasLines(state.group())
                ? Collections.max(
                        List.of(usual, context.limits().streamSilence().dividedBy(4)))
                : usual;
    }

    private boolean isSyncDue() {
        for (Map.Entry<Kind, Lane> lane : lanes.entrySet()) {
            if (!lane.getValue().ready.isEmpty() && (arePassengersDue || lane.getKey() != Kind.PASSENGER)) {
                return true;
            }
        }
        return false;
    }

    private CompletableFuture<Void> takeTurn() {
        if (turnsOwed > 0 || !isSyncDue()) {
            turnsOwed = Math.max(0, turnsOwed - 1);
            return Async.bestEffort(betweenSyncs.remove().get());
        }
        Commit commit = new Commit(
                state,
                pending,
                context.limits().apartBytes(),
                context.quorums().level().hasReached(FormatLevel.V6));
        List<Change> taken = new ArrayList<>();
        long page = context.limits().pageBytes();
        long ofClients = take(Kind.CLIENT, page, commit, taken);
        take(Kind.STREAM, traffic.streamBytesBeside(ofClients), commit, taken);
        take(Kind.FILL, page, commit, taken);
        take(Kind.PASSENGER, page, commit, taken);
        arePassengersDue = false;
        DiskBatch batch = commit.finish(context.ports().loop().wallMicros());
        boolean isEmpty = batch.changes().isEmpty();
        return (isEmpty ? giveWayAfter(commit) : disk.write(batch)).thenRun(() -> {
            commit.publish(tail);
            taken.forEach(it -> end(it, it.refusal));
            if (!isEmpty) {
                listeners.forEach(it -> it.accept(commit));
            }
            turnsOwed = betweenSyncs.size();
        });
    }

    /** A sync frees the loop between two turns. Large merges that have changed nothing must do so too. */
    private CompletableFuture<Void> giveWayAfter(Commit commit) {
        return commit.amendedBytes() < context.limits().pageBytes() / ClientTraffic.STEPS_IN_A_PAGE
                ? Async.done()
                : Async.sleep(context.ports().loop(), Duration.ofMillis(1));
    }

    /** Gives the bytes that it took. */
    private long take(Kind kind, long mostBytes, Commit commit, List<Change> taken) {
        Lane lane = lane(kind);
        long bytes = 0;
        while (!lane.ready.isEmpty() && bytes < mostBytes) {
            Change change = lane.ready.remove();
            bytes += change.bytes;
            taken.add(change);
            try {
                change.action.accept(commit);
            } catch (Unavailable e) {
                change.refusal = e;
            }
        }
        return bytes;
    }

    private void end(Change change, @Nullable Throwable failure) {
        pending.release(change.places);

        if (failure == null) {
            change.done.complete(null);
        } else {
            change.done.completeExceptionally(failure);
        }
    }
}
