package dev.decant.operations.backup;

import dev.decant.protocol.catalog.TableRestore;
import dev.decant.store.format.Tag;
import java.time.Instant;
import java.util.Optional;

/**
 * One table of one point.
 *
 * @param manifest the name of the point's object
 * @param table empty for all of the point's
 */
public record BackupSource(
        @Tag(1) String bucket,
        @Tag(2) String manifest,
        @Tag(3) String table) {
    public String pointId() {
        return BackupShelf.Point.named(manifest).orElseThrow().id();
    }

    public String backup() {
        return manifest.split("/", 3)[1];
    }

    public Instant ended() {
        return Instant.ofEpochMilli(
                BackupShelf.Point.named(manifest).orElseThrow().endedMicros() / 1000);
    }

    /** Empty unless a creation with that source is filled from a bucket. */
    public static Optional<BackupSource> of(String text) {
        return Optional.of(text)
                .filter(it -> !it.isEmpty() && !TableRestore.isOfClient(it))
                .map(BackupSource::parse);
    }

    /** As an order has it. */
    String toText() {
        return bucket + " " + manifest + " " + table;
    }

    static BackupSource parse(String text) {
        String[] words = text.split(" ", 3);
        return new BackupSource(words[0], words[1], words[2]);
    }
}
