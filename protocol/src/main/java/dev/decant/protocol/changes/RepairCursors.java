package dev.decant.protocol.changes;

import dev.decant.protocol.ProtocolLimits;
import dev.decant.protocol.port.ChangeLog.Mark;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.RecordCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * How far the repair has followed each of this site's change logs. Moves start from here to compare the sites.
 *
 * <p>A cursor says: for each local write that the node took before this mark, the key was afterwards pushed to
 * every site. A write's last replica logs it no sooner than it is on a quorum, so an acknowledged write is in every
 * site once it is behind the cursors of all its replicas. That stays true, so any cursor that was ever stored is safe.
 * It says nothing of a storage that had not yet been live when it took the write, nor of one that is being purged.
 */
public final class RepairCursors {
    /**
     * A part of a node's log that nobody could read, and that a full repair makes up for.
     *
     * @param id the full repair's. It begins only after {@code followed} was first marked
     * @param followed but for the gap, the cursor would stand here
     */
    public record Gap(String id, long foundMicros, Mark followed) {}

    /**
     * One node's row. It is true by itself, so it does not matter which of two movers wrote last.
     *
     * @param agreed when the log ended at or before the cursor
     * @param waitingFor what held the cursor back in the last round
     */
    public record Progress(Mark cursor, PassedTime agreed, Optional<Gap> gap, Optional<String> waitingFor) {
        public static final Progress NONE =
                new Progress(Mark.BEGINNING, PassedTime.UNKNOWN, Optional.empty(), Optional.empty());

        public static Progress of(MetadataRow row) {
            return RecordCodec.read(row.value(), in -> {
                Mark cursor = mark(in);
                long micros = in.number();
                Optional<Gap> gap = in.optional(it -> new Gap(it.text(), it.number(), mark(it)));
                Optional<String> waitingFor = in.optional(RecordCodec.In::text);
                return new Progress(cursor, PassedTime.readSetbacks(micros, in), gap, waitingFor);
            });
        }

        private static Mark mark(RecordCodec.In in) {
            return new Mark(in.number(), in.number());
        }

        private static RecordCodec.Out write(RecordCodec.Out out, Mark mark) {
            return out.number(mark.log()).number(mark.position());
        }

        byte[] toBytes() {
            RecordCodec.Out fields = write(RecordCodec.out(), cursor)
                    .number(agreed.micros())
                    .optional(gap, (out, it) -> write(out.text(it.id).number(it.foundMicros), it.followed))
                    .optional(waitingFor, RecordCodec.Out::text);
            return agreed.writeSetbacks(fields).seal();
        }
    }

    private final Ports ports;
    private final ProtocolLimits limits;

    public RepairCursors(Ports ports, ProtocolLimits limits) {
        this.ports = ports;
        this.limits = limits;
    }

    public static MetadataPartition partitionOf(String placement) {
        return MetadataPartition.ofSite("repair-cursors/" + placement);
    }

    /** By node. One that is missing has not been followed yet, and stands at {@link Mark#BEGINNING}. */
    public CompletableFuture<Map<String, Mark>> load(String placement) {
        return lines(placement)
                .thenApply(rows -> byNode(rows, row -> Progress.of(row).cursor()));
    }

    public CompletableFuture<Map<String, Progress>> progress(String placement) {
        return lines(placement).thenApply(rows -> byNode(rows, Progress::of));
    }

    /** Stamps each row just above the stored one, so that no clock decides between two movers. */
    public CompletableFuture<Void> store(String placement, Map<String, Progress> nodes) {
        return lines(placement).thenCompose(stored -> {
            Map<String, Long> stamps = byNode(stored, MetadataRow::stamp);
            List<MetadataRow> rows = new ArrayList<>();
            nodes.forEach(
                    (node, it) -> rows.add(new MetadataRow(node, stamps.getOrDefault(node, 0L) + 1, it.toBytes())));
            return ports.metadata().write(partitionOf(placement), rows);
        });
    }

    private CompletableFuture<List<MetadataRow>> lines(String placement) {
        return MetadataReads.all(ports, partitionOf(placement), limits.partitionPageLines());
    }

    private static <T> Map<String, T> byNode(List<MetadataRow> rows, Function<MetadataRow, T> value) {
        Map<String, T> values = new TreeMap<>();
        rows.forEach(row -> values.put(row.key(), value.apply(row)));
        return values;
    }
}
