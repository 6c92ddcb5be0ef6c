package dev.decant.store.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.port.BallotStore;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.BallotCalls;
import dev.decant.store.call.Call;
import dev.decant.store.call.Handlers;
import dev.decant.store.format.Shard;
import dev.decant.store.format.Term;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.replica.PendingRows.Place;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Answers {@link BallotCalls}. Promises and values are logged rows like any other, so a replica that has lost its disk gets them
 * back when it joins.
 */
final class BallotKeeper {
    private static final int ROWS_PER_SWEEP = 4096;

    private final Core core;
    private final Shard shard;
    private final Place epochs;
    private final Place losses;
    private final Turnstile turnstile;

    BallotKeeper(Core core) {
        this.core = core;
        this.shard = Shard.ofBallots(core.state().group());
        this.epochs = new Place(shard, BallotCalls.EPOCHS);
        this.losses = new Place(shard, BallotCalls.LOSSES);
        this.turnstile = new Turnstile(core);
    }

    /** For a replica that is about to vote, though its group may have forgotten promises, values and rulings. */
    static CompletableFuture<Void> recordLoss(Core core) {
        Shard shard = Shard.ofBallots(core.state().group());
        Place losses = new Place(shard, BallotCalls.LOSSES);
        long shutUntil = core.nanos() + 2 * BallotStore.PROMISES_OUTLAST_A_LOSS.toNanos();
        // A new cluster's disks are empty too, and its founder says so a moment later.
        return Async.repeatWhile(
                        () -> core.nanos() - shutUntil < 0 && !core.roster().isFirstRunEver(),
                        () -> Async.sleep(core.loop(), core.limits().retryAfter()))
                .thenCompose(waited -> core.roster().isFirstRunEver()
                        ? Async.done()
                        : core.queue().submit(WriteQueue.Kind.CLIENT, List.of(losses), 0, commit -> {
                            Row loss = Row.claiming(BallotCalls.LOSSES, closedOf(commit.row(losses)) + 1);
                            commit.write(shard, loss, Origin.REPEATED);
                        }));
    }

    void serve(Handlers handlers) {
        handlers.on(BallotCalls.VOTE, (site, ballots) -> vote(ballots.rows()));
        handlers.on(BallotCalls.ENTER, (site, enter) -> enter(enter));
        handlers.on(BallotCalls.FINISH, (site, finished) -> finish(finished.leaves()));
        handlers.on(
                BallotCalls.FILE,
                (site, filed) -> merge(WriteQueue.Kind.CLIENT, filed.rows(), filed.terms())
                        .thenApply(done -> Call.NOTHING));
        handlers.on(BallotCalls.LOOK, (site, look) -> look(look.keys()));
        handlers.on(BallotCalls.SWEEP, (site, sweep) -> sweep(sweep));
    }

    private CompletableFuture<BallotCalls.Votes> vote(List<Row> rows) {
        requireIntact(rows);
        List<BallotCalls.Cast> casts = new ArrayList<>(rows.size());
        List<BallotCalls.Votes> votes = new ArrayList<>(1);
        return core.queue()
                .submitInParts(
                        WriteQueue.Kind.CLIENT,
                        List.of(epochs, losses),
                        Rows.places(shard, rows),
                        Rows.weight(rows),
                        (commit, from, to) -> votes.add(vote(commit, rows.subList(from, to), casts)))
                .thenApply(synced -> votes.get(votes.size() - 1));
    }

    /** Adds to the casts of the call's earlier parts. The last part's epochs account for all that was forgotten before any. */
    private BallotCalls.Votes vote(Commit commit, List<Row> rows, List<BallotCalls.Cast> casts) {
        Optional<Row> marks = commit.row(epochs);
        long lastSealed = greatestOf(marks);
        Optional<Row> lost = commit.row(losses);
        long loss = lost.map(Row::claim).orElse(0L);
        long bytes = casts.stream()
                .flatMap(it -> it.accepted().stream())
                .mapToLong(Row::bytes)
                .sum();
        for (Row asked : rows) {
            Optional<Row> record = commit.row(new Place(shard, asked.key()));
            long ballot = greatestOf(Optional.of(asked));
            long promised = greatestOf(record);
            // Once the answer is full, the other proposers are told to try again.
            boolean isGranted = loss == 0
                    && BallotStore.epochOf(ballot) > lastSealed
                    && (asked.isWritten()
                            ? ballot >= promised || !Safeguard.PROMISES_BIND.holds()
                            : ballot > promised && bytes < StoreLimits.STANDARD.pageBytes());
            Optional<Row> accepted = record.filter(it -> isGranted && it.isWritten() && !asked.isWritten());
            if (isGranted) {
                commit.write(shard, asked, Origin.REPEATED);
            }
            bytes += accepted.map(Row::bytes).orElse(0);
            casts.add(new BallotCalls.Cast(isGranted, promised, accepted));
        }
        return new BallotCalls.Votes(
                casts,
                lastSealed,
                closedOf(marks),
                loss,
                lost.map(BallotCalls::unsettledIn).orElse(List.of()));
    }

    private CompletableFuture<BallotCalls.Entered> enter(BallotCalls.Enter enter) {
        return turnstile
                .enter(enter.record(), enter.ticket(), enter.patience())
                .thenCompose(isIn -> isIn
                        ? core.reader()
                                .values(List.of(new Place(shard, enter.record()), epochs))
                                .thenApply(values -> new BallotCalls.Entered(
                                        true,
                                        values.get(0)
                                                .map(Layout::greatestMicros)
                                                .orElse(0L),
                                        values.get(1)
                                                .map(Layout::greatestMicros)
                                                .orElse(0L)))
                        : completedFuture(new BallotCalls.Entered(false, 0, 0)));
    }

    private CompletableFuture<Call.Nothing> finish(List<BallotCalls.Leave> leaves) {
        List<Row> done = leaves.stream().flatMap(it -> it.done().stream()).toList();
        if (!done.isEmpty()) {
            Async.detach(merge(
                    leaves.stream().anyMatch(BallotCalls.Leave::isUrgent)
                            ? WriteQueue.Kind.CLIENT
                            : WriteQueue.Kind.PASSENGER,
                    done));
        }
        leaves.forEach(it -> turnstile.leave(it.record(), it.ticket()));
        return completedFuture(Call.NOTHING);
    }

    private CompletableFuture<Void> merge(WriteQueue.Kind kind, List<Row> rows) {
        return merge(kind, rows, List.of());
    }

    private CompletableFuture<Void> merge(WriteQueue.Kind kind, List<Row> rows, List<Term> terms) {
        requireIntact(rows);
        // A full disk takes those too, or nothing would ever be forgotten.
        boolean isOfEpochs = rows.stream()
                .allMatch(it -> it.key().equals(BallotCalls.EPOCHS) || it.key().equals(BallotCalls.LOSSES));
        return core.queue()
                .submitInParts(
                        kind, Rows.places(shard, rows), isOfEpochs ? 0 : Rows.weight(rows), (commit, from, to) -> {
                            requireNoJoinSince(terms, commit);
                            rows.subList(from, to).forEach(row -> commit.write(shard, row, Origin.REPEATED));
                        });
    }

    /** Disks that were lost since claim a low epoch, and the late end of an earlier loss would replace that claim. */
    private static void requireNoJoinSince(List<Term> terms, Commit commit) {
        if (!terms.isEmpty() && !terms.equals(commit.knownTerms()) && Safeguard.REOPENING_NAMES_ITS_TERMS.holds()) {
            throw new Unavailable("a replica of the ballots has joined since their loss was read");
        }
    }

    /** The epochs come last, so that they account for any row that has just been forgotten. */
    private CompletableFuture<BallotCalls.Looked> look(List<Key> keys) {
        return read(keys)
                .thenCompose(rows -> read(List.of(BallotCalls.EPOCHS))
                        .thenApply(marks -> new BallotCalls.Looked(
                                rows, closedOf(marks.stream().findFirst()))));
    }

    private CompletableFuture<List<Row>> read(List<Key> keys) {
        return core.reader()
                .rows(keys.stream().map(it -> new Place(shard, it)).toList())
                .thenApply(stored -> stored.stream()
                        .flatMap(Optional::stream)
                        .map(StoredRow::row)
                        .toList());
    }

    private CompletableFuture<BallotCalls.Swept> sweep(BallotCalls.Sweep sweep) {
        List<RowHead> ended = new ArrayList<>();
        return merge(WriteQueue.Kind.CLIENT, List.of(Row.claiming(BallotCalls.EPOCHS, sweep.sealed())))
                .thenCompose(synced -> core.read(snapshot -> page(snapshot, sweep, ended)))
                .thenCompose(swept -> core.queue()
                        .submitInParts(
                                WriteQueue.Kind.FILL,
                                ended.stream()
                                        .map(it -> new Place(shard, it.key()))
                                        .toList(),
                                0,
                                (commit, from, to) -> ended.subList(from, to).forEach(it -> commit.forget(shard, it)))
                        .thenApply(forgotten -> swept));
    }

    private BallotCalls.Swept page(Snapshot snapshot, BallotCalls.Sweep sweep, List<RowHead> ended) {
        List<Row> unfinished = new ArrayList<>();
        List<Key> next = new ArrayList<>(1);
        long[] room = {
            Math.min(ROWS_PER_SWEEP, 4L * core.limits().keysAtOnce()),
            core.limits().pageBytes()
        };
        snapshot.scan(shard, sweep.from(), HashRange.ALL.to(), row -> {
            if (room[0]-- <= 0 || room[1] <= 0) {
                return !next.add(row.key());
            }
            long epoch = BallotStore.epochOf(row.micros());
            if (BallotStore.epochOf(row.head().greatestMicros()) <= sweep.forgotten()) {
                ended.add(row.head());
            } else if (row.isWritten()
                    && row.version().tag() == BallotStore.UNDER_WAY
                    && epoch > sweep.forgotten()
                    && epoch <= sweep.sealed()) {
                unfinished.add(row);
                room[1] -= row.bytes();
            }
            return true;
        });
        return new BallotCalls.Swept(unfinished, next.stream().findFirst());
    }

    private static void requireIntact(List<Row> rows) {
        if (!rows.stream().allMatch(Row::isIntact)) {
            throw new Unavailable("a ballot came with a bad checksum");
        }
    }

    private static long greatestOf(Optional<Row> row) {
        return row.map(it -> Math.max(it.micros(), it.claim())).orElse(0L);
    }

    private static long closedOf(Optional<Row> marks) {
        return marks.filter(Row::isWritten).map(Row::micros).orElse(0L);
    }
}
