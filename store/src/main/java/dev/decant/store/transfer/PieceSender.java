package dev.decant.store.transfer;

import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.ScanAllowance;
import dev.decant.store.format.Holder;
import dev.decant.store.format.Shard;
import dev.decant.store.replica.Parcel;
import dev.decant.store.transfer.PieceReader.Piece;
import dev.decant.store.transfer.PieceReader.Way;
import dev.decant.store.transfer.TransferCalls.Load;
import dev.decant.store.transfer.TransferCalls.Mend;
import dev.decant.store.transfer.TransferCalls.Mending;
import dev.decant.store.transfer.TransferCalls.Outcome;
import dev.decant.store.transfer.TransferCalls.Send;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * The source's side of a fill, and of a copy between replicas. Either goes over the shard twice, in pieces that each come from a
 * snapshot of their own. The <em>load</em> sends the rows, and may miss any. The <em>verification</em> sends digests, or if it
 * can {@linkplain LogVerifier only what has changed}, and the receivers fetch what they lack.
 */
final class PieceSender {
    private final Workbench bench;
    private final PieceReader reader;
    private final Deliveries deliveries;
    private final Shelf shelf;
    private final LogVerifier verifier;

    PieceSender(Workbench bench, Deliveries deliveries, Shelf shelf, LogVerifier verifier) {
        this.verifier = verifier;
        this.shelf = shelf;
        this.bench = bench;
        this.reader = new PieceReader(bench);
        this.deliveries = deliveries;
    }

    CompletableFuture<Outcome> send(Send send, BooleanSupplier wanted) {
        Outcome[] sent = {new Outcome(0, send.range().from(), 0, 0)};
        KeySpan all = KeySpan.of(send.range());
        KeySpan[] rest = {send.start().map(all::beyond).orElse(all)};
        return (send.forQuorum() ? bench.coverQuorum(send.from(), send.pace(), wanted) : Async.done())
                // A mover's chunk ends after its bytes, wherever that is. A replica's copy goes on to the shard's end.
                .thenCompose(covered -> send.start().isPresent()
                        ? CompletableFuture.completedFuture(new ScanAllowance(send.bytes()))
                        : bench.allowanceFor(send.from(), send.pace()))
                .thenCompose(allowance -> Async.repeatWhile(
                        () -> !rest[0].isEmpty()
                                && (sent[0].bytes() <= send.bytes() * 3 / 4
                                        || (send.start().isEmpty()
                                                && !rest[0].from().isFirst())),
                        () -> sendPiece(send.at(allowance.pace(send.pace())), rest[0], wanted)
                                .thenAccept(piece -> {
                                    allowance.spend(piece.size().bytes());
                                    sent[0] = sent[0].then(piece.size());
                                    rest[0] = rest[0].beyond(piece.span().to());
                                })))
                .thenApply(ended -> sent[0]);
    }

    private CompletableFuture<Extent> sendPiece(Send send, KeySpan rest, BooleanSupplier wanted) {
        Errands.requireWanted(wanted);
        Optional<WorkPriority> pace = send.pace().map(it -> it.forBytes(likelyBytes(send, rest)));
        if (send.baseline().isEmpty()) {
            return verifier.verify(send.at(pace), rest, wanted)
                    .thenCompose(byLog -> byLog.map(CompletableFuture::completedFuture)
                            .orElseGet(() -> sendDigests(send, verifier.uncomparedStartOf(send, rest), pace, wanted)));
        }
        return deliveries.withRoom(pace, () -> {
            Errands.requireWanted(wanted);
            long id = bench.ports().loop().random().nextLong() | 1;
            Way way = new Way(id, canFetch(send.to()), canProve(send));
            return bench.quorums()
                    .groups()
                    .group(send.to().shard().group())
                    .thenCompose(group -> takenKeys(send.to(), rest)
                            .thenCompose(taken -> bench.read(pace, snapshot -> {
                                try (Packer packer = packerFor(send.to().shard(), group.cold(), taken)) {
                                    return reader.pack(snapshot, send, rest, packer, way);
                                }
                            })))
                    .thenCompose(piece -> deliver(send, piece, id, wanted).thenApply(delivered -> piece.extent()));
        });
    }

    private CompletableFuture<Extent> sendDigests(
            Send send, KeySpan rest, Optional<WorkPriority> pace, BooleanSupplier wanted) {
        long run = bench.run().voice().run();
        return bench.read(pace, snapshot -> reader.digests(snapshot, send, rest, run))
                .thenCompose(piece -> deliveries
                        .deliver(
                                send.to(),
                                holder -> bench.errands().run(holder, TransferCalls.VERIFY, piece.request(), wanted))
                        .thenApply(delivered -> piece.extent()));
    }

    /** A collecting move's sites may differ in the markers that they leave out, and so keep the digests. */
    private boolean canProve(Send send) {
        return bench.quorums().level().hasReached(FormatLevel.V5)
                && send.verifier().isPresent()
                && send.sieve().isEmpty();
    }

    /** A fetch blocks a worker for each round trip, and those between sites may take minutes. */
    private boolean canFetch(TransferCalls.Receivers to) {
        return bench.quorums().level().hasReached(FormatLevel.V5)
                && to.holders().stream().allMatch(it -> it.site().equals(bench.site()))
                && shelf.hasRoom();
    }

    private CompletableFuture<Void> deliver(Send send, Piece piece, long id, BooleanSupplier wanted) {
        // If this call is lost, the piece is verified by digests.
        piece.comparison()
                .ifPresent(it -> Async.detach(Async.bestEffort(bench.quorums()
                        .peers()
                        .call(
                                send.verifier().orElseThrow(),
                                TransferCalls.COMPARE_PIECE,
                                it,
                                bench.limits().callTimeout()))));
        Shipment.Sent sent = piece.cut()
                .orElseGet(() -> piece.shipment()
                        .onShelf(id, shelf, bench.run().self().node().address()));
        boolean isSmall = piece.shipment().isSmall();
        Load load = isSmall ? piece.request() : piece.request().after(sent.manifest());
        Courier courier = new Courier(bench, deliveries, load, isSmall ? List.of() : sent.parts(), wanted);
        CompletableFuture<Void> delivered = deliveries.deliver(inOrderOfTurns(send, id), courier::bringTo);
        Async.whenEnded(
                courier.allEnded(),
                (ended, failure) -> sent.manifest().parcels().stream()
                        .flatMap(it -> it.tickets().stream())
                        .forEach(shelf::withdraw));
        return delivered;
    }

    /** The first reads the piece back while the others wait. So that is the quickest, but not the builder, whose fault it might share. */
    private TransferCalls.Receivers inOrderOfTurns(Send send, long id) {
        TransferCalls.Receivers to = send.to();
        List<Holder> holders = new ArrayList<>(to.holders());
        Collections.rotate(holders, (int) (id >>> 1));
        holders.sort(Comparator.comparing(
                        (Holder it) -> it.node().equals(bench.run().self().node()))
                .thenComparingLong(deliveries::nanosOfAPieceAt));
        return new TransferCalls.Receivers(to.shard(), holders, to.needed(), to.run(), to.silent());
    }

    private long likelyBytes(Send send, KeySpan rest) {
        double part = rest.hashes().fraction() / send.from().range().fraction();
        return Math.min(
                send.bytes(), (long) (part * bench.run().lastSizeOf(send.from()).orElse(Long.MAX_VALUE)));
    }

    /** By the first receiver that answers, as all have much the same. */
    private CompletableFuture<TransferCalls.Taken> takenKeys(TransferCalls.Receivers to, KeySpan rest) {
        TransferCalls.AskTaken ask = new TransferCalls.AskTaken(to.shard(), rest.from(), rest.to());
        CompletableFuture<TransferCalls.Taken> first = new CompletableFuture<>();
        Async.whenEnded(
                Async.map(
                        to.holders(),
                        holder -> Async.bestEffort(bench.quorums()
                                .peers()
                                .call(
                                        holder,
                                        TransferCalls.TAKEN,
                                        ask,
                                        bench.limits().callTimeout())
                                .thenAccept(answer -> first.complete(answer.body())))),
                (asked, failure) -> first.complete(TransferCalls.Taken.NONE));
        return first;
    }

    private Packer packerFor(Shard target, boolean cold, TransferCalls.Taken taken) {
        return new Packer(
                () -> new Parcel.Builder(target, () -> bench.run().images().builder(cold), bench.limits()),
                bench.limits(),
                taken);
    }

    /** Within one run rows only grow, so those of now will do for those that the digests were made of. The caller keeps the pace. */
    CompletableFuture<Mending> mend(Mend mend) {
        bench.requireRun(mend.run());
        return bench.read(Optional.empty(), snapshot -> {
            Workbench.requireFilled(snapshot.shard(mend.shard()));
            Map<Key, RowHead> surplus = new TreeMap<>();
            mend.heads().forEach(head -> surplus.put(head.key(), head));
            List<Row> lacking = new ArrayList<>();
            SettledMarkers settled =
                    new SettledMarkers(mend.sieve(), snapshot, mend.shard(), mend.span(), bench.limits());
            Key end = new Suspects(mend.ranges(), mend.keys())
                    .scan(snapshot, mend.shard(), mend.span(), bench.limits().pageBytes(), row -> {
                        RowHead own = Pages.requireIntact(mend.shard(), row).head();
                        RowHead theirs = surplus.get(row.key());
                        if (theirs == null ? !settled.has(row) : !theirs.covers(own)) {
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
