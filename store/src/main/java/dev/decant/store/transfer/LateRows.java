package dev.decant.store.transfer;

import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.replica.Glance;
import dev.decant.store.replica.ReplicaSnapshot;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Judges the old rows that one replica of an old copy has, and whose keys the keeper lacks. Such a row was either deleted behind the
 * replica's back, and its marker collected, or it is a write that only this replica still has. It is carried only if the replica had all the
 * markers of every collection since this copy was made.
 *
 * <p>A collection waits until every replica has them. So a folder that lacks them is from before it: its replica had been replaced or
 * removed, or its disk has been put back.
 */
final class LateRows {
    private final Workbench bench;
    private final ReplicaSnapshot snapshot;
    private final TransferCalls.Carry carry;
    private final CollectionNotes notes;
    private final long floor;

    LateRows(Workbench bench, ReplicaSnapshot snapshot, TransferCalls.Carry carry) {
        Sieve sieve = carry.sieve().orElseThrow();
        this.bench = bench;
        this.snapshot = snapshot;
        this.carry = carry;
        this.notes = new CollectionNotes(bench.catalog(), sieve.notes());
        this.floor = sieve.floor();
    }

    /** Gives those of some rows that no collected marker overrules. */
    interface Judge extends Function<List<Row>, CompletableFuture<List<Row>>> {}

    CompletableFuture<Judge> judge() {
        return notes.read().thenCompose(all -> {
            long unnoted = unnotedFloor(floor, all);
            // Release 0.4.0 left no notes, so nothing can be said of the rows from below its floors.
            Judge first = keeping(row -> row.isWritten() && !row.isRootedUpTo(unnoted));
            return sinceThisCopy(all)
                    .thenCompose(since -> Async.map(since, this::judgeBy))
                    .thenApply(judges -> judges.stream().reduce(first, LateRows::both));
        });
    }

    /** The collections that may have dropped markers of its rows. */
    private CompletableFuture<List<CollectionNotes.Note>> sinceThisCopy(List<CollectionNotes.Note> all) {
        Set<Long> floors = floorsInEffect(floor, all);
        String copy = carry.from().storage();
        return new OrphanCopies(bench.catalog())
                .sourceOf(copy)
                .thenApply(source -> all.stream()
                        .filter(it -> tookEffect(it, floors) && it.target().compareTo(source.orElse(copy)) > 0)
                        .toList());
    }

    /** The highest floor that no noted move has set, or 0. A move with a greater age inherits the floor, and knows nothing of what went before it. */
    static long unnotedFloor(long floor, List<CollectionNotes.Note> all) {
        return floorsInEffect(floor, all).stream()
                .filter(it -> all.stream().noneMatch(note -> note.floor() == it && note.earlierFloor() < it))
                .reduce(0L, Math::max);
    }

    /** The table's floor, and those that it has had. A move that was cancelled early has left a note, and dropped nothing. */
    private static Set<Long> floorsInEffect(long floor, List<CollectionNotes.Note> all) {
        Set<Long> floors = new TreeSet<>(List.of(floor));
        for (int i = all.size() - 1; i >= 0; i--) {
            if (tookEffect(all.get(i), floors)) {
                floors.add(all.get(i).earlierFloor());
            }
        }
        return floors;
    }

    private static boolean tookEffect(CollectionNotes.Note note, Set<Long> floors) {
        return floors.contains(Math.max(note.floor(), note.earlierFloor()));
    }

    private CompletableFuture<Judge> judgeBy(CollectionNotes.Note note) {
        return byBaseline(note)
                .thenApply(judge -> rows -> both(keeping(it -> it.isRootedUpTo(note.floor())), judge)
                        .apply(rows)
                        .thenApply(spared -> Stream.concat(
                                        spared.stream(), rows.stream().filter(it -> !it.isRootedUpTo(note.floor())))
                                .toList()));
    }

    /**
     * A plain write from below the floor that was logged beyond the baseline has failed, and is better left out: it could be read
     * while a conditional create of its key is under way, which then overrules it.
     */
    private CompletableFuture<Judge> byBaseline(CollectionNotes.Note note) {
        Shard shard = carry.from();
        LogVector had = snapshot.shard(shard).rowsUpTo(snapshot.vector());
        return TakenBaseline.read(bench.catalog(), note.target()).thenCompose(all -> {
            TakenBaseline baseline = all.get(shard);
            if (baseline == null || had.isEmpty() || !had.covers(baseline.vector())) {
                return CompletableFuture.completedFuture(keeping(row -> false));
            }
            return bench.work(
                            Optional.of(carry.priority()),
                            () -> NewKeys.of(
                                    snapshot,
                                    shard,
                                    baseline.vector(),
                                    KeySpan.of(shard.range()),
                                    bench.limits().carriedKeys()))
                    .thenApply(isNew -> keeping(row -> !row.isMarkerUpTo(note.floor())
                            && (row.isAmended() || !isNew.test(new Glance.Whole(row)))));
        });
    }

    private static Judge keeping(Predicate<Row> isSpared) {
        return rows ->
                CompletableFuture.completedFuture(rows.stream().filter(isSpared).toList());
    }

    private static Judge both(Judge one, Judge other) {
        return rows -> one.apply(rows)
                .thenCompose(left -> left.isEmpty() ? CompletableFuture.completedFuture(left) : other.apply(left));
    }
}
