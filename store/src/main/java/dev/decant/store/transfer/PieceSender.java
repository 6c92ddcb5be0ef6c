package dev.decant.store.transfer;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.ScanAllowance;
import dev.decant.store.format.Holder;
import dev.decant.store.format.Lineage;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Provenance;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.replica.Glance;
import dev.decant.store.replica.Parcel;
import dev.decant.store.replica.ReplicaSnapshot;
import dev.decant.store.replica.RowSum;
import dev.decant.store.transfer.TransferCalls.Baseline;
import dev.decant.store.transfer.TransferCalls.Compare;
import dev.decant.store.transfer.TransferCalls.Load;
import dev.decant.store.transfer.TransferCalls.Mend;
import dev.decant.store.transfer.TransferCalls.Mending;
import dev.decant.store.transfer.TransferCalls.Outcome;
import dev.decant.store.transfer.TransferCalls.Proof;
import dev.decant.store.transfer.TransferCalls.Send;
import dev.decant.store.transfer.TransferCalls.Source;
import dev.decant.store.transfer.TransferCalls.Verify;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The source's side of a fill, and of a copy between replicas. Either goes over the shard twice, in pieces that each come from a
 * snapshot of their own. The <em>load</em> sends the rows, and may miss any. The <em>verification</em> sends digests, or if it
 * can {@linkplain LogVerifier only what has changed}, and the receivers fetch what they lack.
 */
final class PieceSender {
    private record Digests(Verify request, Extent extent) {}

    /** @param cut its shipment, unless its files are still to be put on the shelf */
    private record Piece(
            Load request,
            Shipment shipment,
            Optional<Shipment.Sent> cut,
            Optional<Compare> comparison,
            Extent extent) {}

    /** How one piece goes, which is decided on the loop before it is built. */
    private record Way(long id, boolean isFetched, boolean isProven) {}

    private final Workbench bench;
    private final Deliveries deliveries;
    private final Shelf shelf;
    private final LogVerifier verifier;

    PieceSender(Workbench bench, Deliveries deliveries, Shelf shelf, LogVerifier verifier) {
        this.verifier = verifier;
        this.shelf = shelf;
        this.bench = bench;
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
                                    return pack(snapshot, send, rest, packer, way);
                                }
                            })))
                    .thenCompose(piece -> deliver(send, piece, id, wanted).thenApply(delivered -> piece.extent));
        });
    }

    private CompletableFuture<Extent> sendDigests(
            Send send, KeySpan rest, Optional<WorkPriority> pace, BooleanSupplier wanted) {
        long run = bench.run().voice().run();
        return bench.read(pace, snapshot -> digests(snapshot, send, rest, run))
                .thenCompose(piece -> deliveries
                        .deliver(
                                send.to(),
                                holder -> bench.errands().run(holder, TransferCalls.VERIFY, piece.request, wanted))
                        .thenApply(delivered -> piece.extent));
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
        piece.comparison.ifPresent(it -> Async.detach(Async.bestEffort(bench.quorums()
                .peers()
                .call(
                        send.verifier().orElseThrow(),
                        TransferCalls.COMPARE_PIECE,
                        it,
                        bench.limits().callTimeout()))));
        Shipment.Sent sent = piece.cut.orElseGet(() ->
                piece.shipment.onShelf(id, shelf, bench.run().self().node().address()));
        boolean isSmall = piece.shipment.isSmall();
        Load load = isSmall ? piece.request : piece.request.after(sent.manifest());
        Courier courier = new Courier(bench, deliveries, load, isSmall ? List.of() : sent.parts(), wanted);
        CompletableFuture<Void> delivered = deliveries.deliver(inOrderOfTurns(send, id), courier::bringTo);
        Async.whenEnded(
                courier.allEnded(),
                (ended, failure) -> sent.manifest().parcels().stream()
                        .flatMap(it -> it.tickets().stream())
                        .forEach(shelf::withdraw));
        return delivered;
    }

    /** The first reads the piece back. That had best be the node which builds least, and no node which may share the builder's fault. */
    private TransferCalls.Receivers inOrderOfTurns(Send send, long id) {
        TransferCalls.Receivers to = send.to();
        List<Holder> holders = new ArrayList<>(to.holders());
        Collections.rotate(holders, (int) (id >>> 1));
        holders.sort(Comparator.comparing(
                        (Holder it) -> it.node().equals(bench.run().self().node()))
                .thenComparing(it -> send.verifier()
                        .filter(other -> other.node().equals(it.node()))
                        .isEmpty()));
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

    private Piece pack(ReplicaSnapshot snapshot, Send send, KeySpan rest, Packer packer, Way way) {
        Baseline baseline = send.baseline().orElseThrow();
        Predicate<Glance> isNew = baseline.logsAll()
                ? row -> true
                : NewKeys.of(
                        snapshot,
                        send.from(),
                        baseline.vector(),
                        rest,
                        bench.limits().carriedKeys());
        boolean mayHideNew = !send.from().equals(send.to().shard()) && !Safeguard.STABLE_FILL.holds();
        SettledMarkers settled = settledIn(snapshot, send, rest);
        Leaves leaves = new Leaves(bench.limits().leafRows());
        RowSum.Counter unlogged = new RowSum.Counter();
        List<Key> leftOut = new ArrayList<>();
        Extent extent = scan(snapshot, send, rest, settled, row -> {
            boolean isLogged = (!mayHideNew && isNew.test(row)) || settled.mayDifferBySite(row);
            if (way.isProven) {
                leaves.add(row);
                if (!isLogged) {
                    unlogged.add(row);
                } else if (Safeguard.MEND_WHAT_IS_LEFT_OUT.holds()) {
                    leftOut.add(row.key());
                }
            }
            packer.add(row, isLogged);
        });
        packer.endStretch(extent.span().to());

        Lineage origin =
                lineageAt(baseline.vector(), snapshot, send).within(send.from().range());
        Optional<Provenance> provenance = provenanceFor(send, snapshot.shard(send.from()));
        Shipment shipment = packer.takeShipment();
        // Digests of a small piece cost less than one more call.
        boolean isCompared = way.isProven
                && !shipment.parcels().isEmpty()
                && leftOut.size() <= bench.limits().carriedKeys();
        KeySpan span = extent.span();
        Proof proof = new Proof(
                isCompared ? way.id : StoredPieces.UNPROVEN, span.from(), span.to(), unlogged.sum(), isCompared);
        Compare comparison = new Compare(
                send.from(),
                send.to().shard(),
                way.id,
                span.from(),
                span.to(),
                leaves.upToEndOf(span),
                leftOut,
                extent.size().rows(),
                extent.size().bytes(),
                send.pace().map(it -> it.onceBegun().forBytes(extent.size().bytes())));
        Load load = new Load(
                send.to().shard(),
                send.to().run(),
                shipment.isSmall() && !shipment.pages().isEmpty()
                        ? shipment.pages().get(0)
                        : new byte[0],
                packer.logged(),
                send.pace(),
                extent.span().hashes(),
                origin,
                Optional.empty(),
                provenance,
                Optional.of(proof).filter(it -> way.isProven));
        return new Piece(
                load,
                shipment,
                way.isFetched
                        ? Optional.empty()
                        : Optional.of(shipment.inParts(way.id, bench.limits().partBytes())),
                Optional.of(comparison).filter(it -> isCompared),
                extent);
    }

    private static Optional<Provenance> provenanceFor(Send send, ShardRecord from) {
        return send.from().equals(send.to().shard())
                ? from.provenance()
                : Optional.of(new Provenance(from.table(), send.from().storage()));
    }

    private Digests digests(ReplicaSnapshot snapshot, Send send, KeySpan rest, long run) {
        Leaves leaves = new Leaves(bench.limits().leafRows());
        Extent extent = scan(snapshot, send, rest, settledIn(snapshot, send, rest), leaves::add);
        ShardRecord shard = snapshot.shard(send.from());
        Lineage lineage = lineageAt(snapshot.vector(), snapshot, send);
        Source source = new Source(bench.run().self(), run, send.from(), shard.table(), send.sieve());
        return new Digests(
                new Verify(
                        send.to().shard(),
                        source,
                        leaves.upToEndOf(extent.span()),
                        lineage,
                        send.pace(),
                        extent.span().from(),
                        extent.span().to(),
                        extent.size().bytes(),
                        Optional.empty()),
                extent);
    }

    /** Within one storage the receiver's own vector says what it has of the logs. */
    private static Lineage lineageAt(LogVector vector, ReplicaSnapshot snapshot, Send send) {
        ShardRecord shard = snapshot.shard(send.from());
        return send.from().equals(send.to().shard()) ? shard.lineage() : shard.mark(vector);
    }

    private SettledMarkers settledIn(ReplicaSnapshot snapshot, Send send, KeySpan rest) {
        return new SettledMarkers(send.sieve(), snapshot, send.from(), rest, bench.limits());
    }

    private Extent scan(
            ReplicaSnapshot snapshot, Send send, KeySpan rest, SettledMarkers settled, Consumer<Glance> visitor) {
        Workbench.requireFilled(snapshot.shard(send.from()));
        long[] rowsAndBytes = {0, 0};
        Key end = Pages.glance(
                snapshot,
                send.from(),
                rest,
                Math.min(send.bytes(), bench.limits().pieceBytes()),
                row -> {
                    if (!row.isIntact()) {
                        throw Pages.badChecksum(send.from(), row.key());
                    }
                    if (settled.test(row)) {
                        return;
                    }
                    rowsAndBytes[0]++;
                    rowsAndBytes[1] += row.bytes();
                    visitor.accept(row);
                });
        return Extent.of(rest.before(end), rowsAndBytes[0], rowsAndBytes[1]);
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
