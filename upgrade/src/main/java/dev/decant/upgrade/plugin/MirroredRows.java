package dev.decant.upgrade.plugin;

import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.documents.LiveSet;
import dev.decant.protocol.port.LatestVersion;
import dev.decant.protocol.port.Owed;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.RowStore;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeyPage;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Until a storage is copied, its rows on the ring and those in the store act as one {@link LiveSet}, with the ring as the primary.
 * Such a server can work beside one of the earlier release, which uses only the ring, and later beside one that has heard of
 * the copy and uses only the store. Those two never meet: no copy begins before the earlier release is shut out.
 */
final class MirroredRows implements RowStore {
    private static final Duration LOOK_AGAIN_AFTER = Duration.ofSeconds(5);

    /** Where else a storage has rows, as last seen. Once that is nowhere, it stays so. */
    private static final class Known {
        CompletableFuture<Optional<OldStorages.Entry>> onRing;
        long askedAt;

        Known(CompletableFuture<Optional<OldStorages.Entry>> onRing, long askedAt) {
            this.onRing = onRing;
            this.askedAt = askedAt;
        }
    }

    private final Ports own;
    private final RowStore old;
    private final Ports either;
    private final OldStorages storages;
    private final LateDeletions lateDeletions;
    private final BooleanSupplier isDone;
    private final Map<String, Known> known = new HashMap<>();

    MirroredRows(Ports own, RowStore old, OldStorages storages, LateDeletions lateDeletions, BooleanSupplier isDone) {
        this.own = own;
        this.old = old;
        this.storages = storages;
        this.lateDeletions = lateDeletions;
        this.isDone = isDone;
        this.either = new Ports(own.loop(), own.metadata(), new ByGroups(), own.capacity(), own.wakeup(), own.events());
    }

    @Override
    public CompletableFuture<Optional<Row>> read(Storage storage, Key key) {
        return route(
                storage,
                () -> own.rows().read(storage, key),
                ring -> both(ring, storage).read(key));
    }

    @Override
    public CompletableFuture<LatestVersion> latest(Storage storage, Key key) {
        return route(
                storage,
                () -> own.rows().latest(storage, key),
                ring -> both(ring, storage).latest(key));
    }

    @Override
    public CompletableFuture<Void> write(Storage storage, List<Row> rows) {
        return route(
                storage,
                () -> own.rows().write(storage, rows),
                ring -> CompletableFuture.allOf(
                        old.write(ring, rows), own.rows().write(storage, rows)));
    }

    @Override
    public CompletableFuture<KeyPage> scan(Storage storage, KeySpan span, int limit) {
        return route(
                storage,
                () -> own.rows().scan(storage, span, limit),
                ring -> both(ring, storage).scan(span, limit));
    }

    @Override
    public RowStore owing(Owed owed) {
        return isDone.getAsBoolean() ? own.rows().owing(owed) : this;
    }

    @Override
    public CompletableFuture<Void> requireMerging(Storage storage) {
        return route(
                storage,
                Async::done,
                ring -> storages.uncopied(storage).thenAccept(now -> {
                    if (now.isPresent()) {
                        throw new RequestRefused(
                                RequestRefused.Kind.CONFLICT,
                                "table-not-upgraded",
                                "a table takes conditions, patches, a ttl and collect only once the upgrade has copied it");
                    }
                }));
    }

    private LiveSet both(Storage onRing, Storage storage) {
        return new LiveSet(either, List.of(onRing, storage));
    }

    private <T> CompletableFuture<T> route(
            Storage storage, Supplier<CompletableFuture<T>> alone, Function<Storage, CompletableFuture<T>> mirrored) {
        if (isDone.getAsBoolean()) {
            known.clear();
            return alone.get();
        }
        return onRing(storage)
                .thenCompose(entry -> entry.map(it -> lateDeletions
                                .requireNoneLately(it.table())
                                .thenCompose(none -> mirrored.apply(it.onRing())))
                        .orElseGet(alone));
    }

    /** Only the first request for a storage waits for the catalog. */
    private CompletableFuture<Optional<OldStorages.Entry>> onRing(Storage storage) {
        long now = own.loop().nanos();
        Known last = known.get(storage.id());
        if (last == null || last.onRing.isCompletedExceptionally()) {
            Known first = new Known(storages.uncopied(storage), now);
            known.put(storage.id(), first);
            return first.onRing;
        }
        if (last.onRing.getNow(Optional.empty()).isPresent() && now - last.askedAt > LOOK_AGAIN_AFTER.toNanos()) {
            last.askedAt = now;
            CompletableFuture<Optional<OldStorages.Entry>> again = storages.uncopied(storage);
            Async.detach(again.thenAccept(ring -> last.onRing = ring.isEmpty() ? again : last.onRing));
        }
        return last.onRing;
    }

    /** A storage that names no group is on a ring. */
    private final class ByGroups implements RowStore {
        private RowStore of(Storage storage) {
            return storage.runs().isEmpty() ? old : own.rows();
        }

        @Override
        public CompletableFuture<Optional<Row>> read(Storage storage, Key key) {
            return of(storage).read(storage, key);
        }

        @Override
        public CompletableFuture<LatestVersion> latest(Storage storage, Key key) {
            return of(storage).latest(storage, key);
        }

        @Override
        public CompletableFuture<Void> write(Storage storage, List<Row> rows) {
            return of(storage).write(storage, rows);
        }

        @Override
        public CompletableFuture<KeyPage> scan(Storage storage, KeySpan span, int limit) {
            return of(storage).scan(storage, span, limit);
        }
    }
}
