package dev.decant.store.transfer;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.store.format.Lineage;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Provenance;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.replica.Glance;
import dev.decant.store.replica.ReplicaSnapshot;
import dev.decant.store.replica.RowSum;
import dev.decant.store.transfer.TransferCalls.Baseline;
import dev.decant.store.transfer.TransferCalls.Compare;
import dev.decant.store.transfer.TransferCalls.Load;
import dev.decant.store.transfer.TransferCalls.Proof;
import dev.decant.store.transfer.TransferCalls.Send;
import dev.decant.store.transfer.TransferCalls.Source;
import dev.decant.store.transfer.TransferCalls.Verify;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Reads one piece of a {@link PieceSender}'s pass from a snapshot, as rows or as digests. It blocks. */
record PieceReader(Workbench bench) {
    record Digests(Verify request, Extent extent) {}

    /** @param cut its shipment, unless its files are still to be put on the shelf */
    record Piece(
            Load request,
            Shipment shipment,
            Optional<Shipment.Sent> cut,
            Optional<Compare> comparison,
            Extent extent) {}

    /** How one piece goes, which is decided on the loop before it is built. */
    record Way(long id, boolean isFetched, boolean isProven) {}

    Piece pack(ReplicaSnapshot snapshot, Send send, KeySpan rest, Packer packer, Way way) {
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
        boolean isLarge = way.isFetched && send.bytes() > bench.limits().pieceBytes();
        PieceEnd end = isLarge
                ? new PieceEnd(
                        rest.hashes(), Math.min(send.bytes(), bench.limits().fetchedPieceBytes()), true)
                : usualEndOf(send, rest);
        Extent extent = scan(snapshot, send, rest, settled, end, row -> {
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
            return packer.heapBytes() < bench.limits().pieceBytes();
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

    Digests digests(ReplicaSnapshot snapshot, Send send, KeySpan rest, long run) {
        Leaves leaves = new Leaves(bench.limits().leafRows());
        Extent extent = scan(snapshot, send, rest, settledIn(snapshot, send, rest), usualEndOf(send, rest), row -> {
            leaves.add(row);
            return true;
        });
        ShardRecord shard = snapshot.shard(send.from());
        Lineage lineage = send.from().equals(send.to().shard()) ? shard.lineage() : snapshot.markForFill(send.from());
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

    private PieceEnd usualEndOf(Send send, KeySpan rest) {
        return new PieceEnd(rest.hashes(), Math.min(send.bytes(), bench.limits().pieceBytes()), false);
    }

    /** @param visitor says whether it can take another row */
    private Extent scan(
            ReplicaSnapshot snapshot,
            Send send,
            KeySpan rest,
            SettledMarkers settled,
            PieceEnd end,
            Predicate<Glance> visitor) {
        Workbench.requireFilled(snapshot.shard(send.from()));
        long[] rowsAndBytes = {0, 0};
        Key cut = Pages.glanceWhile(snapshot, send.from(), rest, row -> {
            if (!row.isIntact()) {
                throw Pages.badChecksum(send.from(), row.key());
            }
            boolean goesOn = end.goesOnAfter(row);
            if (settled.test(row)) {
                return goesOn;
            }
            rowsAndBytes[0]++;
            rowsAndBytes[1] += row.bytes();
            return visitor.test(row) && goesOn;
        });
        return Extent.of(rest.before(cut), rowsAndBytes[0], rowsAndBytes[1]);
    }
}
