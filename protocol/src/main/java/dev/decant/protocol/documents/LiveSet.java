package dev.decant.protocol.documents;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.catalog.TableView;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.port.BallotStore;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.LatestVersion;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.RowStore;
import dev.decant.protocol.port.Unavailable.Reason;
import dev.decant.protocol.row.CorruptRow;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeyPage;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.NewestRows;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** Several storages that act as one. Any of them may be the only one that another server of the site uses. */
public final class LiveSet {
    private static final int READS_AT_ONCE = 16;

    private final Ports ports;
    private final RowStore store;
    private final List<Storage> storages;
    private final long collected;
    private final WaitingRows waiting;
    private final Optional<FullStorages> ifFull;

    public LiveSet(Ports ports, TableView view, WaitingRows waiting) {
        this(ports, view, waiting, Optional.empty());
    }

    LiveSet(Ports ports, TableView view, WaitingRows waiting, Optional<FullStorages> ifFull) {
        this(ports, view, view.live(), waiting, ifFull);
    }

    /**
     * Only for {@link #read} and {@link #latest}, as it may lack the mirror. Movers of an earlier release do not give COPIED to every
     * site, so it has the mirror until the format level has risen.
     */
    static LiveSet forGets(Ports ports, TableView view, WaitingRows waiting, Optional<FullStorages> ifFull) {
        boolean maySkip = view.getsSkipMirror() && ports.level().hasReached(FormatLevel.V5);
        return new LiveSet(ports, view, maySkip ? view.askedByGets() : view.live(), waiting, ifFull);
    }

    private LiveSet(
            Ports ports, TableView view, List<Storage> storages, WaitingRows waiting, Optional<FullStorages> ifFull) {
        this.ports = ports;
        this.store = view.owed().map(ports.rows()::owing).orElse(ports.rows());
        this.storages = storages;
        this.collected = view.markers().collected();
        this.waiting = waiting;
        this.ifFull = ifFull;
    }

    /** Of a table that has never collected its markers. */
    public LiveSet(Ports ports, List<Storage> storages) {
        this(ports, new TableView(0, storages, 0), new WaitingRows());
    }

    /** For a write to go above. The clocks are the primary's. */
    public CompletableFuture<LatestVersion> latest(Key key) {
        if (storages.size() == 1) {
            return store.latest(storages.get(0), key);
        }
        return Async.map(asked(), storage -> store.latest(storage, key))
                .thenApply(all -> new LatestVersion(
                        all.stream().mapToLong(LatestVersion::micros).max().orElseThrow(),
                        all.get(0).clocks()));
    }

    /** It may be damaged, or on one storage only: it is not shown to anybody. */
    CompletableFuture<Optional<Row>> newest(Key key) {
        if (storages.size() == 1) {
            return store.read(storages.get(0), key);
        }
        return readEach(key)
                .thenApply(found -> found.stream().flatMap(List::stream).reduce(Row::merge));
    }

    public CompletableFuture<Optional<Row>> read(Key key) {
        if (storages.size() == 1) {
            return newest(key).thenApply(found -> found.map(row -> CorruptRow.check(storages.get(0), row)));
        }
        return readEach(key)
                .thenCompose(this::reconcile)
                .thenApply(rows -> rows.stream().findFirst());
    }

    private CompletableFuture<List<List<Row>>> readEach(Key key) {
        return waiting.readEach(asked(), storage -> store.read(storage, key));
    }

    /** The storages share one order, so their pages merge up to where the shortest ends. */
    public CompletableFuture<KeyPage> scan(KeySpan span, int limit) {
        if (storages.size() == 1) {
            return store.scan(storages.get(0), span, limit).thenApply(page -> {
                page.rows().forEach(row -> CorruptRow.check(storages.get(0), row));
                return page;
            });
        }
        return Async.map(asked(), storage -> store.scan(storage, span, limit)).thenCompose(pages -> {
            KeySpan shared = span.before(
                    pages.stream().map(KeyPage::end).min(span.order()).orElseThrow());
            return reconcile(pages.stream()
                            .map(page -> page.rows().stream()
                                    .filter(row -> shared.contains(row.key()))
                                    .sorted(Comparator.comparing(Row::key))
                                    .toList())
                            .toList())
                    .thenApply(rows -> new KeyPage(
                            rows.stream()
                                    .sorted(Comparator.comparing(Row::key, span.order()))
                                    .toList(),
                            shared.end()));
        });
    }

    /** See {@link dev.decant.protocol.port.RowStore#readAll}. */
    CompletableFuture<Optional<List<Row>>> readAll(List<Key> keys, long mostBytes) {
        return Async.map(asked(), storage -> store.readAll(storage, keys, mostBytes))
                .thenCompose(found -> found.contains(Optional.empty())
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : reconcile(found.stream().map(Optional::orElseThrow).toList())
                                .thenApply(Optional::of));
    }

    public CompletableFuture<?> write(Row row) {
        return toEach(storage -> store.write(storage, List.of(row)));
    }

    /** See {@link RowStore#writeOfRound}. */
    public CompletableFuture<?> writeOfRound(Row row, BallotStore.Grant grant) {
        return toEach(storage -> store.writeOfRound(storage, row, grant));
    }

    private CompletableFuture<?> toEach(Function<Storage, CompletableFuture<Void>> write) {
        return storages.size() == 1 || !Safeguard.WRITE_BOTH.holds()
                ? write.apply(storages.get(0))
                : Async.map(storages, write);
    }

    /**
     * Stores rows that come from outside the live storages, and gives those that these now have or overrule. One from below the
     * markers' floor goes only together with what a storage has of its key: another storage may have lost the marker.
     *
     * @param mayAddKeys whether such a row is taken even if no storage has its key, or only a claim to it
     */
    CompletableFuture<List<Row>> adopt(List<Row> rows, boolean mayAddKeys) {
        List<Row> kept = new ArrayList<>();
        List<Row> news = new ArrayList<>();
        return Async.forEach(rows, READS_AT_ONCE, row -> {
                    if (!row.isRootedUpTo(collected)) {
                        news.add(row);
                        return Async.done();
                    }
                    return read(row.key()).thenAccept(found -> {
                        if (found.filter(it -> it.covers(row)).isPresent()) {
                            kept.add(found.get());
                        } else if (found.filter(Row::isWritten).isPresent() || mayAddKeys) {
                            news.add(found.map(row::merge).orElse(row));
                        }
                    });
                })
                .thenCompose(sorted -> Async.map(
                        news.isEmpty() ? List.<Storage>of() : storages, storage -> store.write(storage, news)))
                .thenApply(
                        written -> Stream.concat(kept.stream(), news.stream()).toList());
    }

    private List<Storage> asked() {
        return Safeguard.READ_BOTH.holds() ? storages : storages.subList(0, 1);
    }

    /**
     * Gives the newest of each key, once every storage has it. Were it answered first, the storage that lacks it could
     * become the only one, and a later read would take the answer back.
     */
    private CompletableFuture<List<Row>> reconcile(List<List<Row>> found) {
        NewestRows newest = new NewestRows();
        for (int i = 0; i < found.size(); i++) {
            for (Row row : found.get(i)) {
                if (!newest.covers(row)) {
                    newest.add(CorruptRow.check(storages.get(i), row));
                }
            }
        }
        List<Row> rows = newest.rows();
        Map<Storage, Throwable> full = new LinkedHashMap<>();
        List<CompletableFuture<?>> repairs = new ArrayList<>();
        for (int i = 0; i < found.size() && found.size() > 1 && Safeguard.READ_REPAIR.holds(); i++) {
            List<Row> lacking = withoutCollected(Row.lackingIn(found.get(i), rows), found.get(i));
            if (!lacking.isEmpty()) {
                ports.events().record(Event.READ_REPAIRED, "", lacking.size() + " rows into " + storages.get(i));
                Storage storage = storages.get(i);
                repairs.add(store.write(storage, lacking).exceptionallyCompose(failure -> {
                    if (Reason.of(failure) != Reason.FULL || ifFull.isEmpty()) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    full.put(storage, failure);
                    return Async.done();
                }));
            }
        }
        return CompletableFuture.allOf(repairs.toArray(CompletableFuture[]::new))
                .thenCompose(repaired ->
                        full.isEmpty() ? CompletableFuture.completedFuture(rows) : beside(full, found.get(0), rows));
    }

    /**
     * While the old storage is full, every write fails, and lands on the new one alone. Before the promotion, all that the site
     * acknowledges or reads is on the old one, so those writes need not have taken effect yet. After it, they need not get there.
     */
    private CompletableFuture<List<Row>> beside(Map<Storage, Throwable> full, List<Row> ofPrimary, List<Row> newest) {
        FullStorages catalog = ifFull.orElseThrow();
        Storage primary = storages.get(0);
        List<Storage> rest =
                storages.stream().filter(it -> !full.containsKey(it)).toList();
        return (full.size() == 1 && full.containsKey(primary)
                        ? catalog.isUsedByAll(primary)
                        : CompletableFuture.completedFuture(false))
                .thenCompose(isUsedByAll -> isUsedByAll
                        ? CompletableFuture.completedFuture(ofPrimary.stream()
                                .map(row -> CorruptRow.check(primary, row))
                                .toList())
                        : catalog.areEnough(rest)
                                .thenCompose(areEnough -> areEnough
                                        ? CompletableFuture.completedFuture(newest)
                                        : CompletableFuture.failedFuture(
                                                full.values().iterator().next())));
    }

    /** A scan would else bring back every marker that the fill has left out. */
    private List<Row> withoutCollected(List<Row> lacking, List<Row> had) {
        return collected == 0
                ? lacking
                : lacking.stream()
                        .filter(row -> !row.isMarkerUpTo(collected)
                                || Collections.binarySearch(had, row, Comparator.comparing(Row::key)) >= 0)
                        .toList();
    }
}
