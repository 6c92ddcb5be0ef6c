package dev.decant.operations.backup;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.store.backup.SavedFile;
import dev.decant.store.format.Tag;
import dev.decant.store.format.Tagged;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The earlier files that one point reads, since only reading shows a changed byte. Their names are digests, and so lie evenly on a circle.
 * Each point takes the arc after that of the point before.
 */
final class ReadShare {
    private static final MetadataPartition PLACES = MetadataPartition.ofSite("backup-reads");
    private static final long CIRCLE = 1L << 32;
    private static final Duration ALL_WITHIN = Duration.ofDays(14);
    private static final long LEAST_BYTES = 64L << 20;

    /** A call costs about as much as this, so a backup of many tiny files is not read whole each time. */
    private static final long LEAST_WEIGHT = 64L << 10;

    /**
     * Where the last point stopped. One that is lost costs only a turn.
     *
     * @param weight of all that point's files
     */
    record Place(
            @Tag(1) long from, @Tag(2) long weight, @Tag(3) long micros) {}

    private final long stamp;
    private final long from;
    private final long length;
    private final long micros;
    private long weight;

    ReadShare(Place last, long stamp, long micros) {
        double byTime = (micros - last.micros) / (ALL_WITHIN.toMillis() * 1000.0);
        double byBytes = last.weight == 0 ? 0 : LEAST_BYTES / (double) last.weight;
        this.length = (long) Math.ceil(CIRCLE * Math.min(1, Math.max(0, Math.max(byTime, byBytes))));
        this.from = last.from;
        this.stamp = stamp;
        this.micros = micros;
    }

    static CompletableFuture<ReadShare> next(BackupBench bench, String backup) {
        long now = bench.store().micros();
        return MetadataReads.line(bench.ports(), PLACES, backup)
                .thenApply(row -> row.map(it -> new ReadShare(BackupBoard.valueOf(it, Place.class), it.stamp(), now))
                        .orElseGet(() -> new ReadShare(new Place(0, 0, now), 0, now)));
    }

    boolean includes(SavedFile file) {
        return Math.floorMod(HexFormat.fromHexDigitsToLong(file.name(), 0, 8) - from, CIRCLE) < length;
    }

    /** For each table of the point. */
    void count(List<SavedFile> files) {
        weight += files.stream()
                .mapToLong(it -> Math.max(LEAST_WEIGHT, it.bytes()))
                .sum();
    }

    Place end() {
        return new Place((from + length) % CIRCLE, weight, micros);
    }

    CompletableFuture<Void> recordEnd(BackupBench bench, String backup) {
        return bench.ports()
                .metadata()
                .write(PLACES, List.of(BackupBoard.rowOf(backup, stamp + 1, Tagged.encode(end()))));
    }
}
