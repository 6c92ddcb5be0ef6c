package dev.decant.operations.plan;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.support.RecordCodec;
import java.util.List;

/**
 * What one server says each period beside its rates. The row soon fades, so a site that has none is not heard from.
 *
 * @param lagMicros how long before the row's stamp it had published every use. Only earlier releases lag
 */
record UsageReport(long lagMicros, List<Sampled> tables) {
    static final MetadataPartition PARTITION = MetadataPartition.everywhere("usage");

    /** @param hashes as {@link KeyLoads} shortens them */
    record Sampled(String table, double requestsPerSecond, List<Long> hashes) {}

    byte[] toBytes() {
        return RecordCodec.out()
                .number(lagMicros)
                .list(
                        tables,
                        (out, it) -> out.text(it.table)
                                .number(Double.doubleToLongBits(it.requestsPerSecond))
                                .list(it.hashes, RecordCodec.Out::number))
                .seal();
    }

    static UsageReport of(MetadataRow row) {
        return RecordCodec.read(
                row.value(),
                in -> new UsageReport(
                        in.number(),
                        in.list(it -> new Sampled(
                                it.text(), Double.longBitsToDouble(it.number()), it.list(RecordCodec.In::number)))));
    }
}
