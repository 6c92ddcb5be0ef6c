package dev.decant.store.transfer;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Call;
import dev.decant.store.format.Lineage;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.replica.ReplicaSnapshot;
import dev.decant.store.transfer.TransferCalls.Baseline;
import dev.decant.store.transfer.TransferCalls.Leaf;
import dev.decant.store.transfer.TransferCalls.Load;
import dev.decant.store.transfer.TransferCalls.Mend;
import dev.decant.store.transfer.TransferCalls.Mending;
import dev.decant.store.transfer.TransferCalls.Outcome;
import dev.decant.store.transfer.TransferCalls.Send;
import dev.decant.store.transfer.TransferCalls.Source;
import dev.decant.store.transfer.TransferCalls.Verify;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The source's side of a fill, and of a copy between replicas. Either goes over the shard twice, in pieces that each come from a
 * snapshot of their own. The <em>load</em> sends the rows, and may miss any. The <em>verification</em> sends digests, and the
 * receivers fetch what they lack.
 */
final class PieceSender {
    private record Piece<Q>(Q request, Extent extent) {}

    private record Extent(KeySpan span, Outcome size) {}

    private final Workbench bench;
    private final Deliveries deliveries;

    PieceSender(Workbench bench, Deliveries deliveries) {
        this.bench = bench;
        this.deliveries = deliveries;
    }

    CompletableFuture<Outcome> send(Send send, BooleanSupplier wanted) {
        Outcome[] sent = {new Outcome(0, send.range().from(), 0, 0)};
        KeySpan[] rest = {KeySpan.of(send.range())};
        return (send.forQuorum() ? bench.coverQuorum(send.from(), send.pace(), wanted) : Async.done())
                .thenCompose(covered -> Async.repeatWhile(
                        // A mover's checkpoint is a hash, so it never stops within one.
                        () -> !rest[0].isEmpty()
                                && (sent[0].bytes() <= send.bytes() * 3 / 4
                                        || !rest[0].from().isFirst()),
                        () -> sendPiece(send, rest[0], wanted).thenAccept(piece -> {
                            sent[0] = sent[0].then(piece.size);
                            rest[0] = rest[0].beyond(piece.span.to());
                        })))
                .thenApply(ended -> sent[0]);
    }

    private CompletableFuture<Extent> sendPiece(Send send, KeySpan rest, BooleanSupplier wanted) {
        Errands.requireWanted(wanted);
        if (send.baseline().isEmpty()) {
            long run = bench.run().voice().run();
            return bench.read(send.pace(), snapshot -> digests(snapshot, send, rest, run))
                    .thenCompose(piece -> deliver(send, TransferCalls.VERIFY, piece, wanted));
        }
        return deliveries.withRoom(send.pace(), () -> {
            Errands.requireWanted(wanted);
            return bench.read(
                            send.pace(),
                            snapshot ->
                                    rows(snapshot, send, rest, send.baseline().orElseThrow()))
                    .thenCompose(piece -> deliver(send, TransferCalls.LOAD, piece, wanted));
        });
    }

    private <Q extends Record> CompletableFuture<Extent> deliver(
            Send send, Call<Q, Outcome> call, Piece<Q> piece, BooleanSupplier wanted) {
        Extent extent = piece.extent;
        return deliveries
                .deliver(send.to(), holder -> bench.errands().run(holder, call, piece.request, wanted))
                .thenApply(delivered -> extent);
    }

    private Piece<Load> rows(ReplicaSnapshot snapshot, Send send, KeySpan rest, Baseline baseline) {
        List<Row> rows = new ArrayList<>();
        Extent extent = scan(snapshot, send, rest, rows::add);
        Predicate<Key> isNew = baseline.logsAll()
                ? key -> true
                : loggedBeyond(snapshot, send.from(), baseline.vector(), extent.span.hashes());
        boolean mayHideNew = !send.from().equals(send.to().shard()) && !Safeguard.STABLE_FILL.holds();
        Map<Boolean, List<Row>> byLogged =
                rows.stream().collect(Collectors.partitioningBy(row -> isNew.test(row.key()) && !mayHideNew));
        return new Piece<>(
                new Load(
                        send.to().shard(),
                        send.to().run(),
                        TransferCalls.Packed.pack(byLogged.getOrDefault(false, List.of())),
                        byLogged.getOrDefault(true, List.of()),
                        send.pace(),
                        extent.span.hashes(),
                        lineageAt(baseline.vector(), snapshot, send)
                                .within(send.from().range())),
                extent);
    }

    /** Every key, if the log does not reach back so far. */
    private Predicate<Key> loggedBeyond(ReplicaSnapshot snapshot, Shard shard, LogVector baseline, HashRange range) {
        Set<Key> keys = new HashSet<>();
        for (Optional<LogVector> since = Optional.of(baseline); since.isPresent(); ) {
            Optional<ReplicaSnapshot.LoggedKeys> page =
                    snapshot.loggedBeyond(shard, since.get(), bench.limits().carriedKeys());
            if (page.isEmpty()) {
                return key -> true;
            }
            page.get().keys().stream().filter(key -> range.contains(key.hash())).forEach(keys::add);
            since = page.get().next();
        }
        return keys::contains;
    }

    private Piece<Verify> digests(ReplicaSnapshot snapshot, Send send, KeySpan rest, long run) {
        List<Leaf> leaves = new ArrayList<>();
        var leaf = new Object() {
            int rows;
            long lastHash;
            long digest;
        };
        Extent extent = scan(snapshot, send, rest, row -> {
            if (leaf.rows >= bench.limits().leafRows() && row.key().hash() != leaf.lastHash) {
                leaves.add(new Leaf(row.key().hash(), leaf.digest));
                leaf.rows = 0;
                leaf.digest = 0;
            }
            leaf.rows++;
            leaf.lastHash = row.key().hash();
            leaf.digest = Pages.digest(leaf.digest, row);
        });
        leaves.add(new Leaf(extent.span.hashes().to(), leaf.digest));
        ShardRecord shard = snapshot.shard(send.from());
        Lineage lineage = lineageAt(snapshot.vector(), snapshot, send);
        Source source = new Source(bench.run().self(), run, send.from(), shard.table());
        return new Piece<>(
                new Verify(
                        send.to().shard(), source, leaves, lineage, send.pace(), extent.span.from(), extent.span.to()),
                extent);
    }

    /** Within one storage the receiver's own vector says what it has of the logs. */
    private static Lineage lineageAt(LogVector vector, ReplicaSnapshot snapshot, Send send) {
        ShardRecord shard = snapshot.shard(send.from());
        return send.from().equals(send.to().shard()) ? shard.lineage() : shard.mark(vector);
    }

    private Extent scan(ReplicaSnapshot snapshot, Send send, KeySpan rest, Consumer<Row> visitor) {
        Workbench.requireFilled(snapshot.shard(send.from()));
        long[] rowsAndBytes = {0, 0};
        Key end = Pages.scan(
                snapshot,
                send.from(),
                rest,
                Math.min(send.bytes(), bench.limits().pieceBytes()),
                row -> {
                    visitor.accept(Pages.requireIntact(send.from(), row));
                    rowsAndBytes[0]++;
                    rowsAndBytes[1] += row.bytes();
                });
        return new Extent(rest.before(end), new Outcome(0, end.hash(), rowsAndBytes[0], rowsAndBytes[1]));
    }

    /** Within one run rows only grow, so those of now will do for those that the digests were made of. The caller keeps the pace. */
    CompletableFuture<Mending> mend(Mend mend) {
        bench.requireRun(mend.run());
        return bench.read(Optional.empty(), snapshot -> {
            Workbench.requireFilled(snapshot.shard(mend.shard()));
            Map<Key, RowHead> surplus = new TreeMap<>();
            mend.heads().forEach(head -> surplus.put(head.key(), head));
            List<Row> lacking = new ArrayList<>();
            Key end = Pages.scan(
                    snapshot,
                    mend.shard(),
                    mend.span(),
                    mend.ranges(),
                    bench.limits().pageBytes(),
                    row -> {
                        RowHead own = Pages.requireIntact(mend.shard(), row).head();
                        RowHead theirs = surplus.get(row.key());
                        if (theirs == null || !theirs.covers(own)) {
                            lacking.add(row);
                        }
                        if (theirs != null && own.covers(theirs)) {
                            surplus.remove(row.key());
                        }
                    });
            return new Mending(
                    lacking,
                    surplus.keySet().stream()
                            .filter(key -> key.compareTo(end) < 0)
                            .toList(),
                    end);
        });
    }
}
