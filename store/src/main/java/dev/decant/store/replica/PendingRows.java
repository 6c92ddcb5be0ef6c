package dev.decant.store.replica;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.Shard;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The latest row of each key that a queued change names. A key is read from the disk once, as its first change is queued,
 * and so beside the sync under way. It is merged here until its last change is synced, so no read can miss a write.
 */
final class PendingRows {
    record Place(Shard shard, Key key) {}

    static final class Slot {
        final Place place;
        private final CompletableFuture<Void> read;
        private int users;

        @Nullable
        StoredRow stored;

        private Slot(Place place, CompletableFuture<Void> read) {
            this.place = place;
            this.read = read;
        }
    }

    private final RowReader reader;
    private final Map<Place, Slot> slots = new HashMap<>();
    private final List<Consumer<Place>> watchers = new ArrayList<>();
    private CompletableFuture<Void> mayRead = Async.done();

    PendingRows(RowReader reader) {
        this.reader = reader;
    }

    /** Done once all are read. They must be released, also if that fails. */
    CompletableFuture<Void> acquire(List<Place> places) {
        CompletableFuture<Void> read = new CompletableFuture<>();
        List<CompletableFuture<Void>> awaited = new ArrayList<>(2);
        List<Slot> fresh = new ArrayList<>(places.size());
        for (Place place : places) {
            Slot slot = slots.computeIfAbsent(place, it -> new Slot(it, read));
            if (slot.users++ == 0) {
                fresh.add(slot);
                watchers.forEach(it -> it.accept(place));
            } else {
                awaited.add(slot.read);
            }
        }
        if (!fresh.isEmpty()) {
            awaited.add(read);
            Futures.relay(mayRead.thenCompose(now -> fill(fresh)), read);
        }
        return awaited.size() == 1 ? awaited.get(0) : Futures.all(awaited);
    }

    private CompletableFuture<Void> fill(List<Slot> fresh) {
        return reader.rows(fresh.stream().map(it -> it.place).toList()).thenAccept(rows -> {
            for (int i = 0; i < rows.size(); i++) {
                fresh.get(i).stored = rows.get(i).orElse(null);
            }
        });
    }

    void release(List<Place> places) {
        for (Place place : places) {
            if (--slot(place).users == 0) {
                slots.remove(place);
            }
        }
    }

    Slot slot(Place place) {
        return Objects.requireNonNull(slots.get(place), "a change must name every key that it merges");
    }

    /** An ingest changes rows that have no slot, so a read beside it might be out of date by the time it is merged. */
    void deferReadsUntil(CompletableFuture<Void> ingested) {
        mayRead = Async.bestEffort(ingested);
    }

    /** Tells of every key that may change from now on. */
    void watch(Consumer<Place> watcher) {
        slots.keySet().forEach(watcher);
        watchers.add(watcher);
    }

    void unwatch(Consumer<Place> watcher) {
        watchers.remove(watcher);
    }
}
