package dev.decant.operations.backup;

import dev.decant.store.format.Tag;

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

    /** As an order has it. */
    String toText() {
        return bucket + " " + manifest + " " + table;
    }

    static BackupSource parse(String text) {
        String[] words = text.split(" ", 3);
        return new BackupSource(words[0], words[1], words[2]);
    }
}
