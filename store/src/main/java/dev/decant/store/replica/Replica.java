package dev.decant.store.replica;

import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.port.DiskFailure;
import dev.decant.store.port.DiskSnapshot;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One replica on its node, through all the openings of its disk. A disk that fails ends the run. It is then opened again, or
 * set aside and rebuilt from the other replicas, or left alone, as the failure demands.
 */
public final class Replica {
    private static final int MOST_DOUBLINGS = 4;
    private static final String NOT_OPEN = "its disk is not open yet";
    /** After so many it joins empty, which is slower, but keeps what it has got through any fault. */
    private static final int MOST_FAILED_CLONES = 3;

    private final ReplicaContext context;
    private final ProtocolLoop loop;
    private final UnreadableFolder unreadable;
    private @Nullable Opening opening;
    private String trouble = NOT_OPEN;
    private boolean hasFailed;
    private boolean isStopped;
    private int failures;
    private int failedClones;
    private long runs;

    public Replica(ReplicaContext context) {
        this.context = context;
        this.loop = context.ports().loop();
        this.unreadable = new UnreadableFolder(context);
    }

    public void start() {
        if (opening == null) {
            open();
        }
    }

    /** Done once the folder is closed. It is final. */
    public CompletableFuture<Void> stop() {
        isStopped = true;
        trouble = "it has been stopped";
        return opening == null ? Async.done() : opening.end();
    }

    /** It may have given positions of its log to other rows a second time, so no join can mend it. */
    public void distrust(String why) {
        if (opening != null) {
            opening.fail(new DiskFailure(DiskFailure.Kind.DAMAGED, why, null));
        }
    }

    /** The run that is open, if there is one. */
    public Optional<LocalReplica> current() {
        return Optional.ofNullable(opening == null ? null : opening.shown);
    }

    /** Whether this process has had an earlier run of it, whose disk may be gone. */
    public boolean hasRunBefore() {
        return runs > 1;
    }

    /** Empty while it votes, once it has the shards that it missed. Otherwise what it lacks, in words for an operator. */
    public String waitingFor() {
        if (opening == null || opening.isEnding) {
            return trouble;
        }
        return opening.shown == null ? opening.progress.get() : opening.shown.waitingFor();
    }

    /** Whether another node has taken its place, or has begun to. */
    public boolean isReplaced() {
        return isSuperseded() || (opening != null && opening.shown != null && opening.shown.hasSuccessor());
    }

    /** Whether a successor is admitted, so that no join needs this replica any more. */
    public boolean isSuperseded() {
        return context.roster().group().isSuperseded(context.self().id());
    }

    /** What it takes of the disk, also while it is being copied. Zero while that is closed. */
    public long usedBytes() {
        return opening == null || opening.isEnding || opening.disk == null ? 0 : opening.disk.usedBytes();
    }

    /** From a failure of its disk that no rebuilding cures, until the disk has been opened and read again. */
    public boolean hasFailed() {
        return hasFailed;
    }

    /** Done once every change that was queued before is synced or can no longer land, also one of a run that has just ended. */
    public CompletableFuture<Void> drain() {
        return opening == null || opening.run == null ? Async.done() : opening.run.drain();
    }

    private void open() {
        if (!isStopped) {
            opening = new Opening();
            opening.begin();
        }
    }

    /** A site goes on without the rows of its own catalog, as it does after the loss of its disks. */
    private boolean mayBeOnlyCopy() {
        Group group = context.roster().group();
        boolean isOfOneSite = Group.isCatalog(group.id()) && group.id() != Group.CATALOG;
        return !isOfOneSite
                && group.seats() == 1
                && context.roster().otherSites().isEmpty();
    }

    private CompletableFuture<Void> setAsideIfNeedless(DiskFailure failure) {
        return unreadable.mayBeSetAside().thenCompose(may -> {
            if (!may) {
                return Async.done();
            }
            noteDamage(failure);
            return setAside();
        });
    }

    private void noteDamage(DiskFailure failure) {
        trouble = "its folder is damaged, and is set aside to be rebuilt from the other replicas: "
                + failure.getMessage();
        record(Event.REPLICA_SET_ASIDE, trouble);
    }

    /** If that fails, the damage is met again. */
    private CompletableFuture<Void> setAside() {
        return Async.bestEffort(
                Async.call(() -> context.ports().disks().setAside(context.self().id())));
    }

    private void record(Event event, String detail) {
        context.ports().events().record(event, "", context.self() + ": " + detail);
    }

    private final class Opening {
        final long begunAt = loop.nanos();
        final CompletableFuture<Void> opened = new CompletableFuture<>();
        final CompletableFuture<Void> ended = new CompletableFuture<>();
        Supplier<String> progress = () -> trouble;
        boolean isEnding;

        @Nullable
        GuardedDisk disk;

        @Nullable
        Run run;

        @Nullable
        Run shown;

        void begin() {
            Roster roster = context.roster();
            Async.whenEnded(
                    Async.call(() -> context.ports()
                                    .disks()
                                    .open(
                                            roster.cluster(),
                                            context.self().id(),
                                            roster.group().cold(),
                                            this::fail))
                            .thenApply(raw -> disk = new GuardedDisk(
                                    roster.group().isArchive() ? new ArchiveDisk(raw, context) : raw, loop, this::fail))
                            .whenComplete((guarded, failure) -> opened.complete(null))
                            .thenCompose(this::load),
                    (loaded, failure) -> {
                        if (failure == null) {
                            return;
                        }
                        Throwable cause = Async.cause(failure);
                        if (cause instanceof DiskFailure known) {
                            fail(known);
                        } else if (cause.getCause() instanceof DiskFailure known) {
                            fail(known);
                        } else {
                            PeriodicTask.reportIfBug(context.ports().events(), "", cause);
                            fail(new DiskFailure(DiskFailure.Kind.PASSING, String.valueOf(cause.getMessage()), cause));
                        }
                    });
        }

        CompletableFuture<Void> load(GuardedDisk guarded) {
            DiskSnapshot snapshot = guarded.snapshot();
            return context.ports()
                    .workers()
                    .now(() -> ReplicaState.read(context.self().id().group(), snapshot))
                    .whenComplete((state, failure) -> snapshot.close())
                    .thenCompose(state -> {
                        hasFailed &= isEnding;
                        if (state.isHalfCloned()) {
                            return resume(guarded, state.cloned().filter(any -> !isSuperseded()));
                        }
                        if (!state.isEmpty() || failedClones >= MOST_FAILED_CLONES || isSuperseded()) {
                            return run(guarded, state);
                        }
                        Clone clone = new Clone(context, guarded);
                        return clone.findSource()
                                .thenCompose(source -> source.isEmpty()
                                        ? run(guarded, state)
                                        : makeRoom(guarded, state, source.get())
                                                .thenCompose(tried -> follow(
                                                        guarded, clone, source.get(), clone.copy(source.get()))));
                    });
        }

        /** A folder that was set aside usually waits until its replica has been rebuilt, but the disk may have no room for both. */
        CompletableFuture<Void> makeRoom(GuardedDisk guarded, ReplicaState state, Holder voter) {
            if (Group.isCatalog(state.group())) {
                return Async.done();
            }
            // It is never opened, so it answers nobody, and the disk stays empty.
            Run idle = new Run(Core.of(context, guarded, state));
            return Async.bestEffort(idle.remains().thenCompose(all -> {
                        if (all.stream().noneMatch(it -> it.remains().crowdsDisk())) {
                            return Async.done();
                        }
                        progress = () ->
                                "catching up: it has no room until it has carried from the folder that it set aside";
                        return context.copier().emptyRemains(idle, voter);
                    }))
                    .thenRun(idle::ended);
        }

        CompletableFuture<Void> resume(GuardedDisk guarded, Optional<Clone.Progress> from) {
            if (from.isEmpty()) {
                discardClone("its node stopped");
                return Async.done();
            }
            Clone clone = new Clone(context, guarded);
            return follow(guarded, clone, from.get().source(), clone.resume(from.get()));
        }

        CompletableFuture<Void> follow(
                GuardedDisk guarded, Clone clone, Holder source, CompletableFuture<Void> copying) {
            progress = () -> "catching up: it has copied " + clone.copiedBytes() / 1_000_000 + " MB from node "
                    + source.node().name();
            return copying.whenComplete((done, failure) -> {
                        if (failure != null) {
                            discardClone(String.valueOf(Async.cause(failure).getMessage()));
                        }
                    })
                    .thenCompose(done -> {
                        record(
                                Event.REPLICA_CLONED,
                                clone.copiedBytes() + " bytes from "
                                        + source.node().name());
                        return load(guarded);
                    });
        }

        /** Nothing rests on the disk, which has answered nobody. But its source may have been lost, so it is kept like a damaged one. */
        void discardClone(String why) {
            if (!isEnding) {
                failedClones++;
                trouble = "catching up: its copy of a neighbour was cut short: " + why;
                Async.detach(end(Replica.this::setAside));
                openAgain();
            }
        }

        CompletableFuture<Void> run(GuardedDisk guarded, ReplicaState state) {
            guarded.requireOpen();
            Run fresh = new Run(Core.of(context, guarded, state));
            run = fresh;
            runs++;
            return fresh.open().thenRun(() -> {
                guarded.requireOpen();
                context.onRun().accept(fresh);
                shown = fresh;
                failedClones = 0;
                trouble = NOT_OPEN;
                fresh.start();
            });
        }

        void openAgain() {
            Async.detach(end().thenRun(() -> loop.after(rest(), Replica.this::open)));
        }

        CompletableFuture<Void> end() {
            return end(Async::done);
        }

        CompletableFuture<Void> end(Supplier<CompletableFuture<Void>> onceClosed) {
            if (!isEnding) {
                isEnding = true;
                shown = null;
                CompletableFuture<Void> closed = opened.thenCompose(done -> disk == null ? Async.done() : disk.close());
                Futures.relay(
                        closed.thenRun(() -> Optional.ofNullable(run).ifPresent(Run::ended))
                                .thenCompose(done -> onceClosed.get()),
                        ended);
            }
            return ended;
        }

        void fail(DiskFailure failure) {
            if (isEnding) {
                return;
            }
            String before = trouble;
            if (failure.kind() == DiskFailure.Kind.DAMAGED && !mayBeOnlyCopy()) {
                noteDamage(failure);
                Async.detach(end(Replica.this::setAside));
            } else {
                hasFailed = true;
                trouble = switch (failure.kind()) {
                            case PASSING, UNREADABLE -> "its disk has failed: ";
                            case DAMAGED -> "its folder is damaged, and no other replica can rebuild it: ";
                            case FOREIGN -> "it cannot use its folder: ";
                        }
                        + failure.getMessage();
                if (!trouble.equals(before)) {
                    record(Event.DISK_FAILED, trouble);
                }
                if (failure.kind() == DiskFailure.Kind.UNREADABLE && !mayBeOnlyCopy()) {
                    Async.detach(end(() -> setAsideIfNeedless(failure)));
                }
            }
            // Asking for a foreign folder again changes nothing in it, and its lock may have been let go by then.
            openAgain();
        }

        Duration rest() {
            Duration first = context.limits().retryAfter();
            boolean hasLasted = loop.nanos() - begunAt > first.toNanos() << (MOST_DOUBLINGS + 1);
            failures = hasLasted ? 0 : failures;
            return first.multipliedBy(1L << Math.min(MOST_DOUBLINGS, failures++));
        }
    }
}
