package dev.decant.store.replica;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.support.Async;
import dev.decant.store.port.DiskSnapshot;
import dev.decant.store.port.Workers;
import dev.decant.store.replica.PendingRows.Place;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Reads single rows for the loop. Results are in the order of the places. */
final class RowReader {
    private final GuardedDisk disk;
    private final Workers workers;

    RowReader(GuardedDisk disk, Workers workers) {
        this.disk = disk;
        this.workers = workers;
    }

    /** As {@link Layout} has them, and so without the cells that lie apart. */
    CompletableFuture<List<Optional<byte[]>>> values(List<Place> places) {
        List<byte[]> keys = new ArrayList<>(places.size());
        for (Place place : places) {
            keys.add(Layout.rowKey(place.shard(), place.key()));
        }
        return keys.isEmpty() ? CompletableFuture.completedFuture(List.of()) : disk.rows(keys);
    }

    CompletableFuture<List<Optional<StoredRow>>> rows(List<Place> places) {
        return values(places).thenCompose(values -> rows(places, values));
    }

    /** The rows of values that were just read, or later ones. */
    CompletableFuture<List<Optional<StoredRow>>> rows(List<Place> places, List<Optional<byte[]>> values) {
        List<Optional<StoredRow>> rows = new ArrayList<>(places.size());
        for (int i = 0; i < places.size(); i++) {
            Key key = places.get(i).key();
            if (values.get(i).filter(Layout::isApart).isPresent()) {
                // A head and its cell belong together only if they are read at one moment.
                return atOneMoment(view -> places.stream()
                        .map(it -> view.get(it.shard(), it.key()))
                        .toList());
            }
            rows.add(values.get(i).map(value -> new StoredRow(Layout.row(key, value), Layout.logged(value), false)));
        }
        return CompletableFuture.completedFuture(rows);
    }

    <T> CompletableFuture<T> atOneMoment(Function<RowView, T> read) {
        DiskSnapshot snapshot = disk.snapshot();
        return Async.call(() -> workers.now(() -> read.apply(new RowView(snapshot, disk::damaged))))
                .whenComplete((result, failure) -> snapshot.close());
    }
}
