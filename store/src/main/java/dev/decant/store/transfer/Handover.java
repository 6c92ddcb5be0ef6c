package dev.decant.store.transfer;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeyPage;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Answer;
import dev.decant.store.call.ReplicaCalls;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.replica.ReplicaSnapshot;
import dev.decant.store.replica.RowRoom;
import dev.decant.store.transfer.TransferCalls.Carry;
import dev.decant.store.transfer.TransferCalls.Outcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Writes rows of one snapshot to this site's quorum of one of the keeper's shards. They cross between sites without their documents. */
final class Handover {
    private final Workbench bench;
    private final ReplicaSnapshot snapshot;
    private final Carry carry;
    private final Shard keeper;
    private final HashRange range;
    private final CarryPace pace;
    private final SettledMarkers settled;

    /** A replica that need not have what its quorum has may have missed the markers up to this. */
    private final long doubtedUpTo;

    private @Nullable CompletableFuture<LateRows.Judge> judge;
    private boolean keeperHasFill;
    private boolean hasWithheld;
    private boolean hasWithheldADocument;
    private LogVector keeperHad = LogVector.EMPTY;
    private Outcome outcome = Outcome.DONE;

    Handover(Workbench bench, ReplicaSnapshot snapshot, Carry carry, Shard keeper, BooleanSupplier wanted) {
        this(bench, snapshot, carry, keeper, new CarryPace(bench.ports().loop(), carry, wanted));
    }

    Handover(Workbench bench, ReplicaSnapshot snapshot, Carry carry, Shard keeper, CarryPace pace) {
        this.bench = bench;
        this.snapshot = snapshot;
        this.carry = carry;
        this.keeper = keeper;
        this.range = carry.from().range().within(keeper.range());
        this.pace = pace;
        this.settled = new SettledMarkers(carry.sieve(), snapshot, carry.from(), KeySpan.of(range), bench.limits());
        this.doubtedUpTo = carry.sieve()
                .filter(it -> !carry.forQuorum() && Safeguard.LATE_CARRY_REVIVES_NOTHING.holds())
                .map(Sieve::floor)
                .orElse(0L);
    }

    /** Whether it has left out a row that a carry for the quorum may have to bring. */
    boolean hasWithheld() {
        return hasWithheld;
    }

    /** Whether it has left out what may be the last copy of a write, so that these files must not be destroyed. */
    boolean hasWithheldADocument() {
        return hasWithheldADocument && Safeguard.OLD_FOLDER_KEPT.holds();
    }

    /** Covers the vectors of the replicas that took the writes, as of when they did. */
    LogVector keeperHad() {
        return keeperHad;
    }

    Outcome outcome() {
        return outcome;
    }

    /**
     * For a keeper that has all of the fill. Rows merge, so what an archive has on its disk will do, and neither an outage nor a lost
     * object keeps a table from leaving it. Compares in full if the log does not reach back so far.
     */
    CompletableFuture<Void> loggedBeyond(LogVector since) {
        keeperHasFill = true;
        var walk = new Object() {
            Optional<LogVector> next = Optional.of(since);
            boolean isTrimmed;
        };
        return Async.repeatWhile(() -> walk.next.isPresent(), () -> {
                    LogVector from = walk.next.orElseThrow();
                    return withRoom(room -> paced(() -> snapshot.loggedBeyond(
                                    carry.from(), from, bench.limits().carriedKeys()))
                            .thenCompose(page -> {
                                walk.next = page.flatMap(ReplicaSnapshot.LoggedKeys::next);
                                walk.isTrimmed = page.isEmpty();
                                return page.map(it -> writeKeys(it.keys(), room))
                                        .orElseGet(Async::done);
                            }));
                })
                .thenCompose(walked -> walk.isTrimmed ? whatIsLacking() : Async.done());
    }

    /** Thousands of carries may be ordered at once. Each step takes room for full pages, and gives back what its last does not need. */
    private CompletableFuture<Void> withRoom(Function<RowRoom.Share, CompletableFuture<Void>> step) {
        return bench.quorums().groups().group(keeper.group()).thenCompose(group -> {
            boolean isNear = group.isIn(bench.site()) && bench.siteOf(carry).equals(bench.site());
            RowRoom.Share room = bench.run().shareForCarry(pace.priority().orElse(carry.priority()), !isNear);
            return room.await(2L * bench.limits().pageBytes())
                    .thenCompose(granted -> step.apply(room))
                    .whenComplete((done, failure) -> room.close());
        });
    }

    private CompletableFuture<Void> writeKeys(List<Key> keys, RowRoom.Share room) {
        List<Key> wanted =
                keys.stream().filter(key -> range.contains(key.hash())).toList();
        ReplicaSnapshot written = snapshot.local();
        Iterator<Key> rest = wanted.iterator();
        return Async.repeatWhile(
                rest::hasNext,
                () -> paced(() -> {
                            List<Row> rows = new ArrayList<>();
                            for (long bytes = 0;
                                    rest.hasNext() && bytes < bench.limits().pageBytes(); ) {
                                Optional<Row> row =
                                        written.get(carry.from(), rest.next()).map(this::unlessOverruled);
                                row.filter(it -> !settled.has(it)).ifPresent(rows::add);
                                bytes += row.map(Pages::weightOf).orElse(0L);
                            }
                            return rows;
                        })
                        .thenCompose(rows -> {
                            if (!rest.hasNext()) {
                                room.shrinkTo(weightOf(rows)
                                        + keys.stream()
                                                .mapToLong(it -> it.text().length())
                                                .sum());
                            }
                            return writeLogged(rows);
                        }));
    }

    /** The keeper may have collected a marker that lies in the bucket, and that hides this row of the disk. It blocks. */
    private Row unlessOverruled(Row written) {
        return bench.run().archive().isPresent()
                        && carry.sieve()
                                .filter(it -> written.isRootedUpTo(it.floor()))
                                .isPresent()
                ? snapshot.get(carry.from(), written.key()).orElse(written)
                : written;
    }

    private static long weightOf(List<Row> rows) {
        return rows.stream().mapToLong(Pages::weightOf).sum();
    }

    /**
     * A shard that was never filled here, as in a new site, has logged its whole past. Feeds would report all of that again. And a late
     * carry would have the keeper log the markers from its fill, which a collection under way would then have to keep.
     */
    private CompletableFuture<Void> writeLogged(List<Row> rows) {
        boolean wasNeverFilled = snapshot.shard(carry.from()).table().isEmpty();
        return wasNeverFilled || !carry.forQuorum() ? writeIfLacking(rows) : write(rows);
    }

    CompletableFuture<Void> whatIsLacking() {
        return whatIsLacking(Optional.empty(), reached -> {});
    }

    /** @param onReached hears of each key below which nothing is lacking any more, and from which a later try may start */
    CompletableFuture<Void> whatIsLacking(Optional<Key> start, Consumer<Key> onReached) {
        KeySpan all = KeySpan.of(range);
        KeySpan[] rest = {start.map(all::beyond).orElse(all)};
        return Async.repeatWhile(() -> !rest[0].isEmpty(), () -> {
            KeySpan from = rest[0];
            return withRoom(room -> paced(() -> page(from)).thenCompose(page -> {
                room.shrinkTo(2 * weightOf(page.rows()));
                if (from.equals(all) && !page.rows().isEmpty()) {
                    bench.ports()
                            .events()
                            .record(Event.COMPARED_IN_FULL, carry.from().storage(), "with storage " + keeper.storage());
                }
                rest[0] = all.beyond(page.end());
                return writeIfLacking(page.rows()).thenRun(() -> onReached.accept(page.end()));
            }));
        });
    }

    private KeyPage page(KeySpan span) {
        KeyPage page = Pages.page(
                keeperHasFill ? snapshot.local() : snapshot,
                carry.from(),
                span,
                bench.limits().pageBytes());
        return new KeyPage(
                page.rows().stream()
                        .map(it -> keeperHasFill ? unlessOverruled(it) : it)
                        .filter(it -> !settled.has(it))
                        .toList(),
                page.end());
    }

    private boolean mayBeDeleted(Row row, List<Map<Key, RowHead>> held) {
        return row.isRootedUpTo(doubtedUpTo)
                && held.stream()
                        .map(heads -> heads.get(row.key()))
                        .noneMatch(head -> head != null && head.version().micros() > 0);
    }

    private CompletableFuture<Void> writeUnlessDeleted(List<Row> doubted) {
        if (doubted.isEmpty()) {
            return Async.done();
        }
        if (judge == null) {
            judge = new LateRows(bench, snapshot, carry).judge();
        }
        return judge.thenCompose(it -> it.apply(
                        Safeguard.LATE_CARRY_KEEPS_WRITES.holds()
                                ? doubted.stream().filter(Row::isIntact).toList()
                                : List.of()))
                .thenCompose(spared -> {
                    hasWithheld |= spared.size() < doubted.size();
                    Set<Key> carried = spared.stream().map(Row::key).collect(Collectors.toSet());
                    List<Row> left = doubted.stream()
                            .filter(it -> Pages.isDocument(it) && !carried.contains(it.key()))
                            .toList();
                    return write(spared.stream()
                                    .sorted(Comparator.comparing(Row::key))
                                    .toList())
                            .thenCompose(written -> withhold(left));
                });
    }

    /** Only a purge, which seals its shard first, keeps a running replica's folder. */
    private CompletableFuture<Void> withhold(List<Row> documents) {
        if (hasWithheldADocument
                || documents.isEmpty()
                || !snapshot.shard(carry.from()).state().isSealed()) {
            hasWithheldADocument |= !documents.isEmpty();
            return Async.done();
        }
        return new KeptElsewhere(bench)
                .isLastToHave(carry.from(), documents)
                .thenAccept(isLast -> hasWithheldADocument |= isLast);
    }

    private CompletableFuture<Void> writeIfLacking(List<Row> rows) {
        if (rows.isEmpty()) {
            return Async.done();
        }
        TransferCalls.AskHeads read = new TransferCalls.AskHeads(
                keeper,
                rows.stream().map(Row::key).toList(),
                rows.stream()
                        .filter(Row::isIntact)
                        .map(it -> it.head().fingerprint())
                        .toList());
        return bench.quorums()
                .askAll(keeper.group(), bench.siteOf(carry), TransferCalls.HEADS, read)
                .thenCompose(quorum -> {
                    List<Map<Key, RowHead>> held = new ArrayList<>();
                    for (Answer<TransferCalls.Heads> answer : quorum) {
                        keeperHad = keeperHad.raise(answer.body().vector());
                        held.add(answer.body().heads().stream().collect(Collectors.toMap(RowHead::key, head -> head)));
                    }
                    return write(rows.stream()
                                    .filter(row -> !mayBeDeleted(row, held))
                                    .filter(row -> held.stream()
                                            .map(heads -> heads.get(row.key()))
                                            .anyMatch(head -> head == null || !head.covers(row.head())))
                                    .toList())
                            .thenCompose(written -> writeUnlessDeleted(rows.stream()
                                    .filter(row -> mayBeDeleted(row, held))
                                    .toList()));
                });
    }

    private CompletableFuture<Void> write(List<Row> rows) {
        if (rows.isEmpty()) {
            return Async.done();
        }
        long bytes = rows.stream()
                .mapToLong(row -> Pages.requireIntact(carry.from(), row).bytes())
                .sum();
        return bench.quorums()
                .askAll(
                        keeper.group(),
                        bench.siteOf(carry),
                        TransferCalls.KEEP,
                        new ReplicaCalls.Write(keeper, rows, false))
                .thenCompose(quorum -> {
                    quorum.forEach(
                            answer -> keeperHad = keeperHad.raise(answer.body().vector()));
                    outcome = outcome.then(new Outcome(0, 0, rows.size(), bytes));
                    return pace.restAfter(bytes);
                });
    }

    private <T> CompletableFuture<T> paced(Supplier<T> work) {
        Errands.requireWanted(pace::isWanted);
        return bench.work(pace.priority(), work);
    }
}
