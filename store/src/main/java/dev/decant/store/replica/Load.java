package dev.decant.store.replica;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.Shard;
import dev.decant.store.port.Disk;
import dev.decant.store.replica.LocalReplica.Piece;
import dev.decant.store.replica.PendingRows.Place;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Merges some pieces of fills, mostly by one ingest.
 *
 * <p>An ingest replaces whatever its keys had. So a file holds only keys that a snapshot lacks, and is ingested only if none
 * of them has been queued for a change since that snapshot. Otherwise it is built again without those. No moment exists at
 * which a newer row is hidden, so a crash leaves nothing to repair. All other rows are merged one by one.
 */
final class Load {
    private static final int ATTEMPTS = 3;
    private static final Comparator<Row> BY_KEY = Comparator.comparing(Row::key);

    private record Sorted(List<Piece> absent, List<Piece> rest) {}

    private record Built(List<Disk.StagedFile> files, List<Piece> rest) {}

    private final Core core;
    private final List<Load> building;
    private final Optional<WorkPriority> pace;
    private final Map<Shard, List<Row>> rows = new LinkedHashMap<>();
    private final Set<Place> contested = new HashSet<>();
    private boolean isSpoiled;

    /** @param building the replica's loads that have a snapshot and have yet to ingest */
    Load(Core core, List<Load> building, List<Piece> pieces, Optional<WorkPriority> pace) {
        this.core = core;
        this.building = building;
        this.pace = pace;
        pieces.stream()
                .filter(it -> !it.rows().isEmpty())
                .sorted(Comparator.comparing(it -> Layout.recordKey(it.shard()), Arrays::compareUnsigned))
                .forEach(it -> rows.computeIfAbsent(it.shard(), shard -> new ArrayList<>())
                        .addAll(it.rows()));
        rows.replaceAll((shard, all) -> eachKeyOnce(all));
    }

    private static List<Row> eachKeyOnce(List<Row> all) {
        all.sort(BY_KEY);
        List<Row> merged = new ArrayList<>(all.size());
        for (Row row : all) {
            int last = merged.size() - 1;
            if (last >= 0 && merged.get(last).key().equals(row.key())) {
                merged.set(last, merged.get(last).merge(row));
            } else {
                merged.add(row);
            }
        }
        return merged;
    }

    CompletableFuture<Void> run() {
        Consumer<Place> watcher = this::contest;
        core.pending().watch(watcher);
        building.add(this);
        return Async.call(() -> attempt(1))
                .whenComplete((rest, failure) -> {
                    core.pending().unwatch(watcher);
                    building.remove(this);
                })
                .thenCompose(this::mergeOneByOne);
    }

    private void contest(Place place) {
        List<Row> mine = rows.get(place.shard());
        if (mine != null && Collections.binarySearch(mine, new Row(place.key(), 0, Layout.FIRST), BY_KEY) >= 0) {
            isSpoiled |= contested.add(place);
        }
    }

    /** Gives the rows that no file has brought. */
    private CompletableFuture<List<Piece>> attempt(int number) {
        List<Piece> open = new ArrayList<>();
        rows.forEach((shard, all) -> open.add(new Piece(shard, all)));
        open.removeIf(this::isSealed);
        if (number > ATTEMPTS) {
            return CompletableFuture.completedFuture(open);
        }
        if (open.stream().mapToLong(it -> Rows.weight(it.rows())).sum()
                < core.limits().leastFileBytes()) {
            return pace.isEmpty() ? CompletableFuture.completedFuture(open) : work(() -> open);
        }
        isSpoiled = false;
        Set<Place> leftOut = new HashSet<>(contested);

        CompletableFuture<Void> known = core.queue().submit(commit -> open.forEach(it -> commit.know(it.shard())));
        // The look is not paced, since a snapshot that waited out a hold would keep purged rows on the disk.
        return core.reader()
                .atOneMoment(view -> sortOut(view, open, leftOut))
                .thenCompose(sorted -> work(() -> build(sorted)))
                .thenCompose(built -> known.thenCompose(ignored -> core.queue().betweenSyncs(() -> ingest(built, open)))
                        .whenComplete((isIn, failure) -> {
                            if (failure == null ? !isIn : core.isOpen()) {
                                built.files.forEach(Disk.StagedFile::discard);
                            }
                        })
                        .thenCompose(
                                isIn -> isIn ? CompletableFuture.completedFuture(built.rest) : attempt(number + 1)));
    }

    private boolean isSealed(Piece piece) {
        return core.state().shard(piece.shard()).state().isSealed();
    }

    private <T> CompletableFuture<T> work(Supplier<T> work) {
        return Async.call(() -> pace.isPresent()
                ? core.workers().paced(pace.get(), work)
                : core.workers().now(work));
    }

    private CompletableFuture<Boolean> ingest(Built built, List<Piece> pieces) {
        if (built.files.isEmpty()) {
            return CompletableFuture.completedFuture(true);
        }
        if ((isSpoiled && Safeguard.INGEST_HIDES_NOTHING.holds())
                || pieces.stream().anyMatch(this::isSealed)) {
            core.record(Event.FILE_BUILT_AGAIN, "");
            return CompletableFuture.completedFuture(false);
        }
        CompletableFuture<Void> ingested = core.disk().ingest(built.files);
        core.pending().deferReadsUntil(ingested);
        return ingested.thenApply(done -> {
            building.stream().filter(this::overlaps).forEach(other -> other.isSpoiled = true);
            return true;
        });
    }

    private boolean overlaps(Load other) {
        return rows.entrySet().stream().anyMatch(mine -> {
            List<Row> theirs = other.rows.get(mine.getKey());
            return theirs != null && !endsBefore(theirs, mine.getValue()) && !endsBefore(mine.getValue(), theirs);
        });
    }

    private static boolean endsBefore(List<Row> one, List<Row> other) {
        return BY_KEY.compare(one.get(one.size() - 1), other.get(0)) < 0;
    }

    /** It blocks. */
    private static Sorted sortOut(RowView disk, List<Piece> pieces, Set<Place> leftOut) {
        List<Piece> absent = new ArrayList<>();
        List<Piece> rest = new ArrayList<>();
        for (Piece piece : pieces) {
            Shard shard = piece.shard();
            Map<Key, RowHead> had = headsAmong(disk, piece);
            List<Row> fresh = new ArrayList<>();
            List<Row> singles = new ArrayList<>();
            for (Row row : piece.rows()) {
                RowHead old = had.isEmpty() ? null : had.get(row.key());
                if (old == null && (leftOut.isEmpty() || !leftOut.contains(new Place(shard, row.key())))) {
                    fresh.add(row);
                } else if (old == null || !old.covers(row.head())) {
                    singles.add(row);
                }
            }
            absent.add(new Piece(shard, fresh));
            rest.add(new Piece(shard, singles));
        }
        return new Sorted(absent, rest);
    }

    /** It blocks. */
    private Built build(Sorted sorted) {
        List<Disk.Entry> entries = new ArrayList<>();
        sorted.absent.forEach(piece -> piece.rows().forEach(row -> add(entries, piece.shard(), row)));
        entries.sort(Comparator.comparing(Disk.Entry::key, Arrays::compareUnsigned));
        return new Built(stage(entries), sorted.rest);
    }

    private static Map<Key, RowHead> headsAmong(RowView disk, Piece piece) {
        List<Row> wanted = piece.rows();
        Map<Key, RowHead> had = new HashMap<>();
        int[] next = {0};
        disk.scan(
                piece.shard(),
                wanted.get(0).key(),
                wanted.get(wanted.size() - 1).key().hash() + 1,
                (key, value) -> {
                    while (next[0] < wanted.size() && wanted.get(next[0]).key().compareTo(key) <= 0) {
                        if (wanted.get(next[0]++).key().equals(key)) {
                            had.put(key, Layout.head(key, value));
                        }
                    }
                    return next[0] < wanted.size();
                });
        return had;
    }

    private void add(List<Disk.Entry> entries, Shard shard, Row row) {
        StoredRow stored = new StoredRow(
                row, StoredRow.Logged.NEVER, row.cell().length >= core.limits().apartBytes());
        entries.add(new Disk.Entry(Layout.rowKey(shard, row.key()), Layout.value(stored)));
        if (stored.isApart()) {
            entries.add(new Disk.Entry(Layout.cellKey(shard, row.key()), row.cell()));
        }
    }

    /** The first cell that lies apart begins a second file. One file with both would span all other pieces of its shard. */
    private List<Disk.StagedFile> stage(List<Disk.Entry> entries) {
        int cut = 0;
        while (cut < entries.size() && !Layout.isCellKey(entries.get(cut).key())) {
            cut++;
        }
        return Stream.of(entries.subList(0, cut), entries.subList(cut, entries.size()))
                .filter(it -> !it.isEmpty())
                .map(core.disk()::stage)
                .toList();
    }

    private CompletableFuture<Void> mergeOneByOne(List<Piece> pieces) {
        List<Place> places = new ArrayList<>();
        List<Row> all = new ArrayList<>();
        for (Piece piece : pieces) {
            places.addAll(Rows.places(piece.shard(), piece.rows()));
            all.addAll(piece.rows());
        }
        int[] next = {0};
        return Async.repeatWhile(() -> next[0] < all.size(), () -> {
            int from = next[0];
            long bytes = 0;
            while (next[0] < all.size() && bytes < core.limits().pageBytes()) {
                bytes += Rows.weight(all.get(next[0]++));
            }
            int to = next[0];
            return core.queue().submit(WriteQueue.Kind.FILL, places.subList(from, to), bytes, commit -> {
                for (int i = from; i < to; i++) {
                    if (!commit.isSealed(places.get(i).shard())) {
                        commit.writeUnlogged(places.get(i).shard(), all.get(i));
                    }
                }
            });
        });
    }
}
