package dev.decant.protocol.move;

import dev.decant.protocol.ProtocolLimits;
import dev.decant.protocol.catalog.CopyTotals;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.changes.LogMarks;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.RecordCodec;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What this site has found out about the two storages of each move of a table. Losing it only costs a full pass. */
final class BaselineStore {

    /**
     * Once it is {@code verified}, three things hold for good:
     *
     * <ul>
     *   <li>{@code to} has every row that this site's quorum of {@code from} had at {@code fromMarks};
     *   <li>{@code from} has every row that this site's quorum of {@code to} had at {@code toMarks}, for a rollback;
     *   <li>every site's {@code from} has the writes to it that this site had acknowledged at {@code fromMarks}.
     * </ul>
     *
     * Until then it only says that the load is done, and from which marks the verification goes on.
     */
    record Baseline(
            OrderRank rank,
            Storage from,
            Storage to,
            CopyTotals tally,
            LogMarks fromMarks,
            LogMarks toMarks,
            boolean verified) {

        Baseline verifiedAt(LogMarks later) {
            return new Baseline(rank, from, to, tally, later, toMarks, true);
        }

        MetadataRow toRow() {
            RecordCodec.Out value = RecordCodec.out().storage(from).storage(to).flag(verified);
            toMarks.write(fromMarks.write(tally.write(value)));
            return new MetadataRow(rank.key() + from.id() + (verified ? "v" : "l"), Fact.STAMP, value.seal());
        }

        boolean leads(Storage source, Storage target) {
            return from.equals(source) && to.equals(target);
        }
    }

    private final Ports ports;
    private final ProtocolLimits limits;

    BaselineStore(Ports ports, ProtocolLimits limits) {
        this.ports = ports;
        this.limits = limits;
    }

    /** The oldest order's first. */
    CompletableFuture<List<Baseline>> of(String table) {
        return MetadataReads.all(ports, partitionOf(table), limits.partitionPageLines())
                .thenApply(rows -> rows.stream().map(BaselineStore::read).toList());
    }

    CompletableFuture<Void> save(String table, Baseline baseline) {
        return ports.metadata().write(partitionOf(table), List.of(baseline.toRow()));
    }

    /** Forgets those of a finished order, and of the orders of its incarnation below it. */
    CompletableFuture<Void> forget(String table, OrderRank finished) {
        return ports.metadata()
                .erase(
                        partitionOf(table),
                        OrderRank.incarnationKey(finished.incarnation()),
                        finished.key() + '~',
                        Fact.STAMP);
    }

    private static Baseline read(MetadataRow line) {
        return RecordCodec.read(line.value(), in -> {
            OrderRank rank = new OrderRank(line.key().substring(0, OrderRank.KEY_LENGTH));
            Storage from = in.storage();
            Storage to = in.storage();
            boolean verified = in.flag();
            return new Baseline(rank, from, to, CopyTotals.read(in), LogMarks.read(in), LogMarks.read(in), verified);
        });
    }

    private static MetadataPartition partitionOf(String table) {
        return MetadataPartition.ofSite("baselines#" + table);
    }
}
