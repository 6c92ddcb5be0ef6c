package dev.decant.mover.catalog;

import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.RecordCodec;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A table as its last finished order left it. All of these lie in one partition, so a survey reads a page for a thousand tables
 * at rest, and not the facts of each. It is only advice: one may be lacking, or out of date after a loss of disks.
 *
 * @param only its one storage. Absent if it is deleted, or has several
 * @param orderedMicros when its creation or its last move was ordered
 */
public record TableSummary(OrderRank rank, Optional<Storage> only, long orderedMicros) {
    public static final MetadataPartition PARTITION = MetadataPartition.everywhere("summaries");

    /** An erased row may come back with a replica that was away, so a deleted table's row is overwritten. */
    private static final Duration DELETED_STAY = Duration.ofDays(30);

    static CompletableFuture<Void> record(
            MetadataStore metadata, String table, TableIncarnation finished, List<String> sites) {
        OrderRank rank = finished.top().rank();
        TableSummary summary = new TableSummary(
                rank,
                finished.primary().filter(it -> finished.storages(sites).equals(List.of(it))),
                finished.latestMove(sites).order().origin().micros());
        return metadata.write(
                finished.isDeleted() ? PARTITION.keptFor(DELETED_STAY) : PARTITION,
                List.of(new MetadataRow(table, ((long) rank.incarnation() << 32) + rank.number(), summary.toBytes())));
    }

    /** The rank comes first, since of two rows with one stamp the greater value stays. */
    byte[] toBytes() {
        return RecordCodec.out()
                .text(rank.key())
                .optional(only, RecordCodec.Out::storage)
                .number(orderedMicros)
                .seal();
    }

    public static TableSummary of(MetadataRow row) {
        return RecordCodec.read(
                row.value(),
                in -> new TableSummary(new OrderRank(in.text()), in.optional(RecordCodec.In::storage), in.number()));
    }
}
