package dev.decant.mover.progress;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.support.RecordCodec;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** How far each site has come with one move's fill. A mark's stamp is its fraction, so it never goes back, whichever mover writes last. */
public record FillMarks(MetadataStore metadata) {
    private static final Duration KEEP = Duration.ofDays(14);
    private static final double STAMPS = 1e9;
    private static final int MOST_SITES = 64;

    /**
     * @param fraction of the time that the site's load and verification take
     * @param rows those loaded, like the bytes
     */
    public record FillMark(double fraction, long rows, long bytes) {
        public static final FillMark NONE = new FillMark(0, 0, 0);

        byte[] toBytes() {
            return RecordCodec.out().number(rows).number(bytes).seal();
        }
    }

    CompletableFuture<Void> write(String move, String site, FillMark mark) {
        return metadata.write(
                partitionOf(move), List.of(new MetadataRow(site, 1 + (long) (mark.fraction * STAMPS), mark.toBytes())));
    }

    /** By site. */
    public CompletableFuture<Map<String, FillMark>> of(String move) {
        return metadata.read(partitionOf(move), "", MOST_SITES)
                .thenApply(rows -> rows.stream()
                        .collect(Collectors.toMap(
                                MetadataRow::key,
                                row -> RecordCodec.read(
                                        row.value(),
                                        in -> new FillMark((row.stamp() - 1) / STAMPS, in.number(), in.number())))));
    }

    private static MetadataPartition partitionOf(String move) {
        return MetadataPartition.inGroup("progress", move).keptFor(KEEP);
    }
}
