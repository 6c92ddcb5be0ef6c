package dev.decant.store.replica;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.Shard;
import dev.decant.store.port.StoreLimits;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The latest row of each key that a queued change names. A key is read from the disk as its first change is queued, and so beside the
 * sync under way. Its slot is there before the read begins, and until its last change is synced, so no read can miss a write.
 */
final class PendingRows {
    record Place(Shard shard, Key key) {}

    /** The first so many places, whose rows have so many bytes. */
    record Acquired(int count, long bytes) {}

    static final class Slot {
        final Place place;
        private boolean isRead;
        private int users;

        @Nullable
        StoredRow stored;

        private Slot(Place place) {
            this.place = place;
        }
    }

    /** More than one, so that a page which replaces rows of its own size takes one sync. */
    private static final int PAGES_AT_ONCE = 2;

    private final RowReader reader;
    private final long mostBytes;
    private final Map<Place, Slot> slots = new HashMap<>();
    private final List<Consumer<Place>> watchers = new ArrayList<>();
    private CompletableFuture<Void> mayRead = Async.done();

    PendingRows(RowReader reader, StoreLimits limits) {
        this.reader = reader;
        this.mostBytes = (long) PAGES_AT_ONCE * limits.pageBytes();
    }

    /** Reads the rows of the first places: at least so many, and more while there is room. Unless it fails, they must be released. */
    CompletableFuture<Acquired> acquire(WriteQueue.Kind kind, List<Place> places, int least, RowRoom.Share share) {
        Acquisition it = new Acquisition(kind, places, least, share);
        return Async.repeatWhile(it::wantsMore, it::readSlice)
                .whenComplete((read, failure) -> it.keepOnly(failure == null ? it.count : 0))
                .thenApply(read -> {
                    share.shrinkTo(it.bytes);
                    return new Acquired(it.count, it.bytes);
                });
    }

    private final class Acquisition {
        final WriteQueue.Kind kind;
        final List<Place> places;
        final int least;
        final RowRoom.Share share;

        /** How many of the places have their slots, and how many of those have room. */
        int used;

        int count;
        long bytes;
        boolean isCut;
        CompletableFuture<Void> next = Async.done();

        Acquisition(WriteQueue.Kind kind, List<Place> places, int least, RowRoom.Share share) {
            this.kind = kind;
            this.places = places;
            this.least = least;
            this.share = share;
        }

        boolean wantsMore() {
            return count < places.size() && !isCut;
        }

        CompletableFuture<Void> readSlice() {
            List<Slot> slice = new ArrayList<>();
            List<Place> unread = new ArrayList<>();
            BitSet isAsked = new BitSet();
            for (Place place : reader.slice(places, count)) {
                Slot slot = use(place);
                if (!slot.isRead) {
                    isAsked.set(slice.size());
                    unread.add(place);
                }
                slice.add(slot);
                used++;
            }
            return (unread.isEmpty() ? Async.done() : mayRead)
                    .thenCompose(now -> reader.visit(kind, unread, values -> next = take(slice, isAsked, values)))
                    .thenCompose(visited -> next);
        }

        /** Keeps those of the slice's rows for which there is room, and no value of the others. */
        CompletableFuture<Void> take(List<Slot> slice, BitSet isAsked, List<Optional<byte[]>> values) {
            Iterator<Optional<byte[]>> read = values.iterator();
            List<Slot> fresh = new ArrayList<>(values.size());
            List<Optional<byte[]>> kept = new ArrayList<>(values.size());
            int taken = 0;
            long needed = bytes;
            for (; taken < slice.size() && (needed < mostBytes || count + taken < least); taken++) {
                Slot slot = slice.get(taken);
                Optional<byte[]> value = isAsked.get(taken) ? read.next() : Optional.empty();
                if (slot.isRead) {
                    needed += slot.stored == null ? 0 : slot.stored.row().cell().length;
                } else {
                    needed += value.map(Layout::rowBytes).orElse(0L);
                    fresh.add(slot);
                    kept.add(value);
                }
            }
            if (share.growTo(needed)) {
                count += taken;
                bytes = needed;
                isCut = bytes >= mostBytes && count >= least;
                return fill(fresh, kept);
            }
            if (count >= least) {
                isCut = true;
                return Async.done();
            }
            keepOnly(0);
            count = 0;
            bytes = 0;
            return share.await(needed);
        }

        void keepOnly(int first) {
            release(places.subList(first, used));
            used = first;
        }
    }

    private Slot use(Place place) {
        Slot slot = slots.computeIfAbsent(place, Slot::new);
        if (slot.users++ == 0) {
            watchers.forEach(it -> it.accept(place));
        }
        return slot;
    }

    private CompletableFuture<Void> fill(List<Slot> fresh, List<Optional<byte[]>> values) {
        return reader.rows(fresh.stream().map(it -> it.place).toList(), values).thenAccept(rows -> {
            for (int i = 0; i < rows.size(); i++) {
                Slot slot = fresh.get(i);
                // Another change may have read it sooner, and merged into it since.
                if (!slot.isRead) {
                    slot.isRead = true;
                    slot.stored = rows.get(i).orElse(null);
                }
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
