package dev.decant.store.transfer;

import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.FillStage;
import dev.decant.protocol.port.StageClock;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.replica.ReplicaSnapshot;
import dev.decant.store.transfer.ComparedPieces.Comparison;
import dev.decant.store.transfer.ComparedPieces.Fill;
import dev.decant.store.transfer.ComparedPieces.Piece;
import dev.decant.store.transfer.TransferCalls.Changes;
import dev.decant.store.transfer.TransferCalls.Compare;
import dev.decant.store.transfer.TransferCalls.Outcome;
import dev.decant.store.transfer.TransferCalls.Send;
import dev.decant.store.transfer.TransferCalls.Source;
import dev.decant.store.transfer.TransferCalls.Verify;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Verifies a fill without having its receivers read it again. The replica that will verify compares each piece's digests with its own
 * rows as soon as another has built it and a receiver has read it back. A receiver that has {@linkplain StoredPieces proven} that piece therefore has the rows that
 * this replica had then, but for the keys that the builder left out and the leaves that differed. So those are mended later, with the
 * keys that this replica has logged since. No replica's log stands in for another's. Journal 4201.
 */
final class LogVerifier {
    /** Each keeps a snapshot while it waits for the budget. */
    private static final int MOST_COMPARISONS_AT_ONCE = 128;

    private final Workbench bench;
    private final Deliveries deliveries;
    private final ComparedPieces compared;
    private int comparing;

    LogVerifier(Workbench bench, Deliveries deliveries, ComparedPieces compared) {
        this.bench = bench;
        this.deliveries = deliveries;
        this.compared = compared;
    }

    /** It returns before it has read anything. */
    void compare(Compare piece) {
        if (comparing >= MOST_COMPARISONS_AT_ONCE) {
            throw new Unavailable("too many pieces wait to be compared");
        }
        StageClock clock = bench.pieceIn(FillStage.AWAITING_COMPARISON);
        CompletableFuture<Comparison> comparison = clock.during(() -> bench.read(piece.pace(), snapshot -> {
            clock.enter(FillStage.COMPARING);
            ShardRecord shard = Workbench.requireFilled(snapshot.shard(piece.source()));
            return new Comparison(
                    Pages.differing(snapshot, piece.source(), piece.span(), piece.leaves()),
                    snapshot.vector(),
                    shard.lineage());
        }));
        comparing++;
        Piece kept = new Piece(piece.id(), piece.span(), piece.rows(), piece.bytes(), piece.leftOut(), comparison);
        Fill fill = fillOf(piece.source(), piece.target());
        compared.add(fill, kept);
        Async.whenEnded(comparison, (result, failure) -> {
            comparing--;
            if (result == null) {
                compared.forget(fill, kept);
            } else {
                compared.weigh(kept, result.differing().size());
            }
        });
    }

    /** The start of a span that only digests can verify. */
    KeySpan uncomparedStartOf(Send send, KeySpan rest) {
        return compared.beforeNext(fillOf(send.from(), send.to().shard()), rest);
    }

    /** Verifies a start of the span. Empty if anything is in doubt, and then full digests must. */
    CompletableFuture<Optional<Extent>> verify(Send send, KeySpan rest, BooleanSupplier wanted) {
        Fill fill = fillOf(send.from(), send.to().shard());
        List<Piece> pieces = compared.covering(fill, rest, Math.max(send.bytes(), send.mostBytes()));
        if (pieces.isEmpty() || send.sieve().isPresent()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        KeySpan span = rest.before(pieces.get(pieces.size() - 1).span().to());
        // The snapshot must be later than those of the comparisons.
        return Async.map(pieces, Piece::comparison)
                .thenCompose(comparisons -> bench.read(
                        send.pace().map(it -> it.forBytes(0)),
                        snapshot -> requestFor(snapshot, send, span, pieces, comparisons, fill.run())))
                .thenCompose(request -> request.isEmpty()
                        ? CompletableFuture.completedFuture(request)
                        : deliver(send, request.get(), wanted).thenApply(isTaken -> request.filter(it -> isTaken)))
                .thenApply(taken -> {
                    KeySpan done = taken.map(Verify::span).orElse(span);
                    pieces.stream()
                            .filter(it -> taken.isEmpty() || shareOf(it, done) == 1)
                            .forEach(it -> compared.forget(fill, it));
                    bench.ports()
                            .events()
                            .record(
                                    taken.isEmpty() ? Event.PIECES_DOUBTED : Event.PIECES_VERIFIED_BY_LOG,
                                    send.to().shard().storage(),
                                    "");
                    return taken.map(it -> extentOf(done, pieces));
                });
    }

    /** False if a receiver has not proven the pieces. */
    private CompletableFuture<Boolean> deliver(Send send, Verify request, BooleanSupplier wanted) {
        boolean[] isDoubted = {false};
        return deliveries
                .deliver(
                        send.to(),
                        holder -> bench.errands()
                                .run(holder, TransferCalls.VERIFY, request, wanted)
                                .thenAccept(answer -> isDoubted[0] |= answer.equals(Outcome.DOUBTED)))
                .thenApply(delivered -> !isDoubted[0]);
    }

    /** It blocks. */
    private Optional<Verify> requestFor(
            ReplicaSnapshot snapshot,
            Send send,
            KeySpan span,
            List<Piece> pieces,
            List<Comparison> comparisons,
            long run) {
        ShardRecord shard = Workbench.requireFilled(snapshot.shard(send.from()));
        if (!comparisons.stream().allMatch(it -> it.lineage().equals(shard.lineage()))) {
            return Optional.empty();
        }
        NavigableSet<Key> keys = new TreeSet<>();
        pieces.forEach(it -> it.leftOut().stream().filter(span::contains).forEach(keys::add));
        LogVector since = comparisons.stream()
                .map(Comparison::vector)
                .reduce(LogVector::lower)
                .orElseThrow();
        if (!addLogged(snapshot, send.from(), since, span, extentOf(span, pieces), keys)) {
            return Optional.empty();
        }
        KeySpan taken = keys.size() > bench.limits().carriedKeys() ? span.before(keys.last()) : span;
        List<HashRange> differing = HashRange.union(
                comparisons.stream().flatMap(it -> it.differing().stream()).toList());
        return Optional.of(new Verify(
                send.to().shard(),
                new Source(bench.run().self(), run, send.from(), shard.table(), Optional.empty()),
                List.of(),
                snapshot.markForFill(send.from()),
                send.pace(),
                taken.from(),
                taken.to(),
                extentOf(taken, pieces).size().bytes(),
                Optional.of(new Changes(
                        pieces.stream().map(Piece::id).toList(),
                        List.copyOf(keys.headSet(taken.to())),
                        taken.hashes().withinAny(differing)))));
    }

    /**
     * Keeps the first of the keys, which are one more than a verification takes. False if the log does not reach back so far, or is so
     * long that reading the rows costs less.
     */
    private boolean addLogged(
            ReplicaSnapshot snapshot,
            Shard shard,
            LogVector since,
            KeySpan span,
            Extent whole,
            NavigableSet<Key> keys) {
        int most = bench.limits().carriedKeys();
        long entriesLeft = whole.size().rows() + 4L * most;
        for (Optional<LogVector> next = Optional.of(since); next.isPresent(); entriesLeft -= most) {
            Optional<ReplicaSnapshot.LoggedKeys> page =
                    entriesLeft > 0 ? snapshot.loggedBeyond(shard, next.get(), most) : Optional.empty();
            if (page.isEmpty()) {
                return false;
            }
            page.get().keys().stream().filter(span::contains).forEach(keys::add);
            while (keys.size() > most + 1) {
                keys.pollLast();
            }
            next = page.get().next();
        }
        return true;
    }

    private static Extent extentOf(KeySpan span, List<Piece> pieces) {
        return Extent.of(
                span,
                Math.round(Math.ceil(pieces.stream()
                        .mapToDouble(it -> it.rows() * shareOf(it, span))
                        .sum())),
                Math.round(pieces.stream()
                        .mapToDouble(it -> it.bytes() * shareOf(it, span))
                        .sum()));
    }

    /** About how much of the piece lies in the span. It is 1 only if all does. */
    private static double shareOf(Piece piece, KeySpan span) {
        KeySpan common = piece.span().beyond(span.from()).before(span.to());
        double share = common.hashes().fraction() / piece.span().hashes().fraction();
        return common.equals(piece.span()) ? 1 : share < 1 ? share : 0.5;
    }

    private Fill fillOf(Shard from, Shard to) {
        return new Fill(bench.run().voice().run(), from, to);
    }
}
