package dev.decant.store.transfer;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.Group;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.replica.Glance;
import dev.decant.store.replica.LocalReplica;
import dev.decant.store.transfer.ErasureCalls.Erasure;
import dev.decant.store.transfer.TransferCalls.Outcome;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Answers {@link ErasureCalls}, for one run of a replica. */
final class Eraser {
    private static final int MOST_REMEMBERED = 4096;
    private static final Outcome ONE_ROW = new Outcome(0, 0, 1, 0);

    private record Job(String target, List<Shard> shards) {}

    private final Workbench bench;
    private final LocalReplica run;
    private final Salvage salvage;
    private final Optional<ObjectSweeper> objects;

    /** Those that are under way or done. A new run does them again, as its disk may be another. */
    private final Map<Job, CompletableFuture<Void>> jobs = new HashMap<>();

    Eraser(Workbench bench, Salvage salvage, Optional<ObjectSweeper> objects) {
        this.objects = objects;
        this.bench = bench;
        this.run = bench.run();
        this.salvage = salvage;
    }

    void serve(ErrandDesk desk) {
        run.handlers().on(ErasureCalls.COPIES, (site, ask) -> copiesOf(ask.table()));
        run.handlers()
                .on(
                        ErasureCalls.WIPED,
                        (site, nothing) -> run.shardsEver(it -> it.wipedUpTo() != 0)
                                .thenApply(wiped -> new ErasureCalls.AllWiped(wiped.stream()
                                        .map(it -> new ErasureCalls.Wiped(it.shard(), it.wipedUpTo()))
                                        .toList())));
        new KeptElsewhere(bench).serve();
        if (!Group.hasLines(run.self().id().group())) {
            new MissedErasures(bench).start();
        }
        desk.on(ErasureCalls.COUNT_MARKERS, this::countMarkers);

        desk.on(
                ErasureCalls.FIND_UNREAD,
                (ask, wanted) -> run.traces()
                        .hasEntriesBeyond(ask.vector(), ask.shards(), ask.floor())
                        .thenApply(has -> has ? ONE_ROW : Outcome.DONE));
        desk.on(ErasureCalls.ERASE, (ask, wanted) -> eraseOnce(ask));
    }

    private CompletableFuture<TransferCalls.Inventory> copiesOf(String table) {
        if (!salvage.isDone()) {
            throw new Unavailable("it has yet to carry from its folders in aside/");
        }
        LogVector vector = run.vector();
        return run.shardsEver(it -> it.provenance()
                        .map(known -> known.table().equals(table))
                        .orElse(true))
                .thenApply(copies -> new TransferCalls.Inventory(
                        vector,
                        copies.stream()
                                .map(it -> TransferCalls.Held.of(it, run.lastLogged(it.shard())))
                                .toList(),
                        false,
                        List.of()));
    }

    private CompletableFuture<Outcome> countMarkers(Erasure ask, BooleanSupplier wanted) {
        long[] count = {0};
        return Async.forEach(ask.shards(), 1, shard -> scanMarkers(shard, ask.floor(), marker -> count[0]++, wanted))
                .thenApply(counted -> new Outcome(0, 0, count[0], 0));
    }

    private CompletableFuture<Void> scanMarkers(
            Shard shard, long floor, Consumer<Glance> visitor, BooleanSupplier wanted) {
        Optional<WorkPriority> pace = Optional.of(WorkPriority.MOVE);
        KeySpan[] rest = {KeySpan.of(shard.range())};
        return bench.coverQuorum(shard, pace, wanted)
                .thenCompose(covered -> bench.allowanceFor(shard, pace))
                .thenCompose(allowance -> Async.repeatWhile(() -> !rest[0].isEmpty(), () -> {
                    Errands.requireWanted(wanted);
                    return bench.read(allowance.pace(pace), snapshot -> {
                                Workbench.requireFilled(snapshot.shard(shard));
                                return Pages.glance(
                                        snapshot, shard, rest[0], bench.limits().pieceBytes(), row -> {
                                            if (row.isMarkerUpTo(floor)) {
                                                visitor.accept(row);
                                            }
                                        });
                            })
                            .thenAccept(end -> {
                                allowance.spend(bench.limits().pieceBytes());
                                rest[0] = rest[0].beyond(end);
                            });
                }));
    }

    private CompletableFuture<Outcome> eraseOnce(Erasure ask) {
        Job job = new Job(ask.target(), ask.shards());
        if (jobs.size() > MOST_REMEMBERED) {
            jobs.values().removeIf(CompletableFuture::isDone);
        }
        CompletableFuture<Void> work = jobs.get(job);
        if (work == null || work.isCompletedExceptionally()) {
            work = erase(ask);
            jobs.put(job, work);
        } else if (work.isDone()) {
            return CompletableFuture.completedFuture(Outcome.DONE);
        }
        return work.thenApply(erased -> ONE_ROW);
    }

    private CompletableFuture<Void> erase(Erasure ask) {
        return requireNothingKept(ask)
                .thenCompose(none -> run.cover(ask.vector(), bench.limits().callTimeout()))
                .thenCompose(
                        covered -> objects.map(it -> it.empty(ask.shards())).orElseGet(Async::done))
                .thenCompose(emptied -> run.traces().erase(ask.shards(), ask.floor()))
                // The first look spares rewriting the files at each try, but a purge may have ended since.
                .thenCompose(erased -> requireNothingKept(ask));
    }

    /** Releases up to 0.6.0 saved single documents in {@code doubted/}, and those stay until an operator deletes them. */
    private CompletableFuture<Void> requireNothingKept(Erasure ask) {
        if (!salvage.hasLeftNothing()) {
            throw new Unavailable(
                    salvage.isDone()
                            ? "it keeps a folder in aside/, for an operator to remove"
                            : "it has yet to carry from its folders in aside/");
        }
        return bench.ports().disks().doubted().thenAccept(names -> {
            if (ask.shards().stream()
                    .map(Shard::storage)
                    .distinct()
                    .anyMatch(id -> names.stream().anyMatch(it -> it.startsWith(id)))) {
                throw new Unavailable("it has documents of the table in doubted/");
            }
        });
    }
}
