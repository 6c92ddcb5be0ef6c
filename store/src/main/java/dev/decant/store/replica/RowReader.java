package dev.decant.store.replica;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.RowHead;
import dev.decant.protocol.support.Async;
import dev.decant.store.port.DiskSnapshot;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.port.Workers;
import dev.decant.store.replica.PendingRows.Place;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Reads single rows for the loop. Results are in the order of the places. */
final class RowReader {
    /** What the disk says of a row without its cell. */
    record Head(RowHead head, StoredRow.Logged logged) {}

    private static final int SLICES_IN_A_GO = 4;

    private final GuardedDisk disk;
    private final Workers workers;
    private final RowRoom.Tenant room;
    private final StoreLimits limits;
    private final boolean isLocal;

    RowReader(GuardedDisk disk, Workers workers, RowRoom.Tenant room, StoreLimits limits) {
        this(disk, workers, room, limits, false);
    }

    private RowReader(GuardedDisk disk, Workers workers, RowRoom.Tenant room, StoreLimits limits, boolean isLocal) {
        this.isLocal = isLocal;
        this.disk = disk;
        this.workers = workers;
        this.room = room;
        this.limits = limits;
    }

    /** For writes and streams, which must never wait for an {@link Archive}'s bucket. */
    RowReader local() {
        return new RowReader(disk, workers, room, limits, true);
    }

    /** As {@link Layout} has them, and so without the cells that lie apart. Nothing counts them, so it is for a few keys. */
    CompletableFuture<List<Optional<byte[]>>> values(List<Place> places) {
        List<byte[]> keys = new ArrayList<>(places.size());
        for (Place place : places) {
            keys.add(Layout.rowKey(place.shard(), place.key()));
        }
        return keys.isEmpty() ? CompletableFuture.completedFuture(List.of()) : disk.rows(keys, isLocal);
    }

    /** As many from there on as may be read at once. */
    List<Place> slice(List<Place> places, int from) {
        return places.subList(from, Math.min(places.size(), from + Math.max(2, limits.keysAtOnce() / SLICES_IN_A_GO)));
    }

    /** Shows the {@link #values} of a slice. There is room for the largest that they can be, until the visitor returns. */
    CompletableFuture<Void> visit(WriteQueue.Kind kind, List<Place> slice, Consumer<List<Optional<byte[]>>> visitor) {
        RowRoom.Share share = room.share(kind, RowRoom.Purpose.READ);
        long most = (long) slice.size() * limits.apartBytes();
        return (share.growTo(most) ? Async.done() : share.await(most))
                .thenCompose(granted -> {
                    if (kind == WriteQueue.Kind.FILL) {
                        workers.discount(slice.size());
                    }
                    return values(slice);
                })
                .thenAccept(visitor)
                .whenComplete((visited, failure) -> share.close());
    }

    /** Of any number of keys. */
    CompletableFuture<List<Optional<Head>>> heads(List<Place> places) {
        List<Optional<Head>> heads = new ArrayList<>(places.size());
        return Async.repeatWhile(
                        () -> heads.size() < places.size(),
                        () -> visit(WriteQueue.Kind.STREAM, slice(places, heads.size()), values -> {
                            for (Optional<byte[]> value : values) {
                                Key key = places.get(heads.size()).key();
                                heads.add(value.map(it -> new Head(Layout.head(key, it), Layout.logged(it))));
                            }
                        }))
                .thenApply(read -> heads);
    }

    /** Of a few keys, as each row may have megabytes. */
    CompletableFuture<List<Optional<StoredRow>>> rows(List<Place> places) {
        return values(places).thenCompose(values -> rows(places, values));
    }

    /** The rows of values that were just read, or later ones. */
    CompletableFuture<List<Optional<StoredRow>>> rows(List<Place> places, List<Optional<byte[]>> values) {
        List<Optional<StoredRow>> rows = new ArrayList<>(places.size());
        List<Integer> apart = new ArrayList<>();
        for (int i = 0; i < places.size(); i++) {
            Key key = places.get(i).key();
            if (values.get(i).filter(Layout::isApart).isPresent()) {
                apart.add(i);
                rows.add(Optional.empty());
            } else {
                rows.add(values.get(i).map(it -> new StoredRow(Layout.row(key, it), Layout.logged(it), false)));
            }
        }
        if (apart.isEmpty()) {
            return CompletableFuture.completedFuture(rows);
        }
        // A head and its cell belong together only if they are read at one moment.
        return atOneMoment(view -> {
            apart.forEach(i ->
                    rows.set(i, view.get(places.get(i).shard(), places.get(i).key())));
            return rows;
        });
    }

    <T> CompletableFuture<T> atOneMoment(Function<RowView, T> read) {
        DiskSnapshot snapshot = disk.snapshot();
        return Async.call(() -> workers.now(
                        () -> read.apply(new RowView(isLocal ? snapshot.local() : snapshot, disk::damaged))))
                .whenComplete((result, failure) -> snapshot.close());
    }
}
