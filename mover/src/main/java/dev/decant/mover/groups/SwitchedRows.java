package dev.decant.mover.groups;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.protocol.port.BallotStore;
import dev.decant.protocol.port.LatestVersion;
import dev.decant.protocol.port.Owed;
import dev.decant.protocol.port.RowStore;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.CorruptRow;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeyPage;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.NewestRows;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The rows of a table that has other copies. While a shard cannot meet the proof of its switch, a read does for its own keys what
 * {@link Switches} will do for all: it gives the storage what the former primaries have.
 *
 * @param proven fails a read unless every proof is met
 */
record SwitchedRows(GroupRows plain, RowStore proven, Owed owed) implements RowStore {
    private record Given<T>(Storage by, T found) {}

    @Override
    public RowStore owing(Owed other) {
        return plain.owing(other);
    }

    @Override
    public CompletableFuture<Void> write(Storage storage, List<Row> rows) {
        return proven.write(storage, rows);
    }

    @Override
    public CompletableFuture<Optional<Row>> read(Storage storage, Key key) {
        return ifUnproven(
                storage,
                proven.read(storage, key),
                () -> askFormer((rows, it) -> rows.read(it, key))
                        .thenCompose(former -> unproven()
                                .read(storage, key)
                                .thenCompose(own -> mend(storage, own.stream().toList(), former, Optional::stream)))
                        .thenApply(rows -> rows.stream().findFirst()));
    }

    @Override
    public CompletableFuture<LatestVersion> latest(Storage storage, Key key) {
        return ifUnproven(
                storage,
                proven.latest(storage, key),
                () -> askFormer((rows, it) -> rows.latest(it, key))
                        .thenCombine(
                                unproven().latest(storage, key),
                                (former, own) -> new LatestVersion(
                                        former.stream()
                                                .mapToLong(it -> it.found.micros())
                                                .reduce(own.micros(), Math::max),
                                        own.clocks())));
    }

    @Override
    public CompletableFuture<Void> writeOfRound(Storage storage, Row row, BallotStore.Grant grant) {
        return proven.writeOfRound(storage, row, grant);
    }

    @Override
    public CompletableFuture<KeyPage> scan(Storage storage, KeySpan span, int limit) {
        return ifUnproven(
                storage,
                proven.scan(storage, span, limit),
                () -> askFormer((rows, it) -> rows.scan(it, span, limit))
                        .thenCompose(former -> scanBeside(former, storage, span, limit)));
    }

    private CompletableFuture<KeyPage> scanBeside(
            List<Given<KeyPage>> former, Storage storage, KeySpan span, int limit) {
        Key end = former.stream().map(it -> it.found.end()).min(span.order()).orElse(span.end());
        return unproven().scan(storage, span.before(end), limit).thenCompose(own -> {
            KeySpan shared = span.before(own.end());
            return mend(
                            storage,
                            own.rows(),
                            former,
                            page -> page.rows().stream().filter(it -> shared.contains(it.key())))
                    .thenApply(rows -> new KeyPage(
                            rows.stream()
                                    .sorted(Comparator.comparing(Row::key, span.order()))
                                    .toList(),
                            own.end()));
        });
    }

    @Override
    public CompletableFuture<Optional<List<Row>>> readAll(Storage storage, List<Key> keys, long mostBytes) {
        return ifUnproven(
                storage,
                proven.readAll(storage, keys, mostBytes),
                () -> askFormer((rows, it) -> rows.readAll(it, keys, mostBytes))
                        .thenCompose(former -> unproven()
                                .readAll(storage, keys, mostBytes)
                                .thenCompose(
                                        own -> own.isEmpty() || former.stream().anyMatch(it -> it.found.isEmpty())
                                                ? completedFuture(Optional.empty())
                                                : mend(storage, own.get(), former, rows -> rows.orElseThrow().stream())
                                                        .thenApply(Optional::of))));
    }

    private <T> CompletableFuture<T> ifUnproven(
            Storage storage, CompletableFuture<T> read, Supplier<CompletableFuture<T>> besideFormer) {
        return read.exceptionallyCompose(failure -> Unavailable.Reason.of(failure) == Unavailable.Reason.UNPROVEN
                        && storage.id().equals(owed.storage())
                        && !owed.switchRank().isEmpty()
                        && !owed.former().isEmpty()
                ? besideFormer.get()
                : CompletableFuture.failedFuture(failure));
    }

    /** No other copy can make up for collected markers, so their proofs still count. */
    private RowStore unproven() {
        return plain.owing(owed.markersOnly());
    }

    private <T> CompletableFuture<List<Given<T>>> askFormer(BiFunction<RowStore, Storage, CompletableFuture<T>> read) {
        return Async.map(
                        owed.sources(),
                        it -> plain.replicas()
                                .isGone(it.storage())
                                .thenCompose(isGone -> isGone
                                        ? completedFuture(List.<Given<T>>of())
                                        : read.apply(plain.owing(owed.by(it)), it.storage())
                                                .thenApply(found -> List.of(new Given<>(it.storage(), found)))))
                .thenApply(all -> all.stream().flatMap(List::stream).toList());
    }

    /** Gives the newest of each key, in ascending order, once the storage has it. A later read may ask that alone. */
    private <T> CompletableFuture<List<Row>> mend(
            Storage storage, List<Row> own, List<Given<T>> former, Function<T, Stream<Row>> rowsOf) {
        NewestRows newest = new NewestRows();
        own.forEach(newest::add);
        List<Row> before = newest.rows();
        former.forEach(given -> rowsOf.apply(given.found).forEach(row -> {
            Optional<Row> had = newest.get(row.key());
            if (isOwed(row, had, storage)) {
                Row intact = CorruptRow.check(given.by, row);
                had.ifPresent(it -> CorruptRow.check(storage, it));
                newest.add(intact);
            }
        }));
        List<Row> rows = newest.rows();
        return plain.rows().write(storage, Row.lackingIn(before, rows), false).thenApply(written -> rows);
    }

    private boolean isOwed(Row row, Optional<Row> had, Storage storage) {
        if (!row.isRootedUpTo(owed.collected()) || had.filter(Row::isWritten).isPresent()) {
            return had.filter(it -> it.covers(row)).isEmpty();
        }
        if (row.isWritten() && !row.isMarkerUpTo(owed.collected())) {
            throw new Unavailable("a mover to tell whether storage " + storage
                    + " has lost a document with its disks, or collected its deletion");
        }
        return false;
    }
}
