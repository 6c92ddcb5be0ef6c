package dev.decant.store.replica;

import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.Shard;
import dev.decant.store.port.Disk;
import dev.decant.store.replica.LocalReplica.Piece;
import dev.decant.store.replica.PendingRows.Place;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Merges some pieces of fills, mostly by one ingest.
 *
 * <p>An ingest replaces whatever its keys had. So a file holds only keys that a snapshot lacks, and is ingested only if no key in
 * its {@link Stretch} has been queued for a change since that snapshot. Otherwise it is built again around those. No moment exists
 * at which a newer row is hidden, so a crash leaves nothing to repair. All other rows are merged one by one.
 */
final class Load {
    private static final int ATTEMPTS = 3;
    private static final Comparator<Row> BY_KEY = Comparator.comparing(Row::key);

    private record Sorted(List<Piece> absent, List<Piece> rest) {}

    private record Staged(Stretch stretch, List<Disk.StagedFile> files) {}

    private record Built(List<Staged> staged, List<Piece> rest) {}

    private final Core core;
    private final LoadPace workers;
    private final Rivals rivals;
    private final Optional<WorkPriority> pace;
    private final Map<Shard, List<Row>> rows = new LinkedHashMap<>();

    private final List<Piece> singles = new ArrayList<>();

    Load(Core core, LoadPace workers, List<Rivals> watching, List<Piece> pieces, Optional<WorkPriority> pace) {
        this.core = core;
        this.workers = workers;
        this.pace = pace;
        pieces.stream()
                .filter(it -> !it.rows().isEmpty())
                .sorted(Comparator.comparing(it -> Layout.recordKey(it.shard()), Arrays::compareUnsigned))
                .forEach(it -> rows.computeIfAbsent(it.shard(), shard -> new ArrayList<>())
                        .addAll(it.rows()));
        rows.replaceAll((shard, all) -> eachKeyOnce(all));
        Map<Shard, KeySpan> spans = new LinkedHashMap<>();
        rows.forEach((shard, all) -> spans.put(
                shard,
                new KeySpan(
                        all.get(0).key(),
                        KeySpan.ALL.cutAfter(all.get(all.size() - 1).key()))));
        rivals = new Rivals(core, watching, spans);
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

        List<Piece> all = new ArrayList<>();
        rows.forEach((shard, its) -> all.add(new Piece(shard, its)));
        return rivals.watchDuring(() -> attempt(1, all)).thenCompose(done -> mergeOneByOne(singles));
    }

    /** Leaves in {@link #singles} the rows that no file has brought. */
    private CompletableFuture<Void> attempt(int number, List<Piece> pieces) {
        List<Piece> open = pieces.stream().filter(it -> !isSealed(it)).toList();
        if (number > ATTEMPTS
                || open.stream().mapToLong(it -> Rows.weight(it.rows())).sum()
                        < core.limits().leastFileBytes()) {
            singles.addAll(open);
            return pace.isEmpty() || number > 1
                    ? Async.done()
                    : work(() -> open).thenAccept(paced -> {});
        }
        List<byte[]> avoided = rivals.contested();

        CompletableFuture<Void> known = core.queue().submit(commit -> open.forEach(it -> commit.know(it.shard())));
        return rivals.look(view -> sortOut(view, open))
                .thenCompose(sorted -> work(() -> build(sorted, avoided)))
                .thenCompose(built -> known.thenCompose(ignored -> core.queue().betweenSyncs(() -> ingest(built, open)))
                        .whenComplete((spoiled, failure) -> {
                            if (failure == null || core.isOpen()) {
                                filesOf(failure == null ? spoiled : built.staged)
                                        .forEach(Disk.StagedFile::discard);
                            }
                        })
                        .thenCompose(spoiled -> {
                            singles.addAll(built.rest);
                            return attempt(
                                    number + 1,
                                    spoiled.stream()
                                            .flatMap(it -> it.stretch.pieces().stream())
                                            .toList());
                        }));
    }

    private static List<Disk.StagedFile> filesOf(List<Staged> staged) {
        return staged.stream().flatMap(it -> it.files.stream()).toList();
    }

    private boolean isSealed(Piece piece) {
        return core.state().shard(piece.shard()).state().isSealed();
    }

    private <T> CompletableFuture<T> work(Supplier<T> work) {
        return Async.call(() -> workers.at(pace, work));
    }

    /** Gives those that must be built again. */
    private CompletableFuture<List<Staged>> ingest(Built built, List<Piece> pieces) {
        boolean isAnySealed = pieces.stream().anyMatch(this::isSealed);
        Map<Boolean, List<Staged>> bySpoiled = built.staged.stream()
                .collect(Collectors.partitioningBy(it -> isAnySealed || rivals.spoil(it.stretch.span())));
        List<Staged> spoiled = bySpoiled.getOrDefault(true, List.of());
        List<Disk.StagedFile> files = filesOf(bySpoiled.getOrDefault(false, List.of()));
        if (!spoiled.isEmpty()) {
            core.record(Event.FILE_BUILT_AGAIN, "");
        }
        if (files.isEmpty()) {
            return CompletableFuture.completedFuture(spoiled);
        }
        return rivals.ingest(files).thenApply(done -> spoiled);
    }

    /** It blocks. */
    private static Sorted sortOut(RowView disk, List<Piece> pieces) {
        List<Piece> absent = new ArrayList<>();
        List<Piece> rest = new ArrayList<>();
        for (Piece piece : pieces) {
            Shard shard = piece.shard();
            Map<Key, RowHead> had = headsAmong(disk, piece);
            List<Row> fresh = new ArrayList<>();
            List<Row> newer = new ArrayList<>();
            for (Row row : piece.rows()) {
                RowHead old = had.isEmpty() ? null : had.get(row.key());
                if (old == null) {
                    fresh.add(row);
                } else if (!old.covers(row.head())) {
                    newer.add(row);
                }
            }
            absent.add(new Piece(shard, fresh));
            rest.add(new Piece(shard, newer));
        }
        return new Sorted(absent, rest);
    }

    /** It blocks. */
    private Built build(Sorted sorted, List<byte[]> avoided) {
        Stretch whole = Stretch.of(sorted.absent, core.limits().apartBytes());
        NavigableSet<byte[]> changing = new TreeSet<>(Arrays::compareUnsigned);
        changing.addAll(avoided);
        changing.addAll(core.disk()
                .writtenLatelyAmong(
                        whole.lines().stream().map(Stretch.Line::key).toList()));
        Built built = new Built(new ArrayList<>(), new ArrayList<>(sorted.rest));
        for (Stretch part : whole.cutAround(changing)) {
            if (part.bytes() < core.limits().leastFileBytes() || part.span().hasAnyOf(changing)) {
                built.rest.addAll(part.pieces());
            } else {
                built.staged.add(new Staged(part, part.stage(core.disk())));
            }
        }
        return built;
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
            return core.queue()
                    .submitInParts(WriteQueue.Kind.FILL, places.subList(from, to), bytes, (commit, first, end) -> {
                        for (int i = from + first; i < from + end; i++) {
                            if (!commit.isSealed(places.get(i).shard())) {
                                commit.writeUnlogged(places.get(i).shard(), all.get(i));
                            }
                        }
                    });
        });
    }
}
