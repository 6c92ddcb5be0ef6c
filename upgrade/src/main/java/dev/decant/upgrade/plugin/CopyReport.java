package dev.decant.upgrade.plugin;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.RecordCodec;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * What one mover says of its copying, for the command to show. Nothing is decided by it.
 *
 * @param bytes what it has copied since it started
 * @param obstacle empty if it met none
 */
public record CopyReport(String site, long bytes, String obstacle) {
    private static final MetadataPartition PARTITION =
            MetadataPartition.everywhere("upgrade-reports").keptFor(Duration.ofSeconds(15));
    private static final int PAGE_LINES = 1000;

    CompletableFuture<Void> publish(Ports ports, String mover) {
        return ports.metadata()
                .write(PARTITION, List.of(toRow(site + "/" + mover, ports.loop().wallMicros())));
    }

    private MetadataRow toRow(String key, long micros) {
        return new MetadataRow(
                key,
                micros,
                RecordCodec.out().text(site).number(bytes).text(obstacle).seal());
    }

    /** Of the movers that run. */
    public static CompletableFuture<List<CopyReport>> all(MetadataStore metadata) {
        return MetadataReads.all((from, limit) -> metadata.read(PARTITION, from, limit), PAGE_LINES)
                .thenApply(rows -> rows.stream()
                        .map(row ->
                                RecordCodec.read(row.value(), in -> new CopyReport(in.text(), in.number(), in.text())))
                        .toList());
    }
}
