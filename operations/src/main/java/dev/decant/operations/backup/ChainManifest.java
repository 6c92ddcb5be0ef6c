package dev.decant.operations.backup;

import dev.decant.store.backup.SavedFile;
import dev.decant.store.format.Lineage;
import dev.decant.store.format.Tag;
import java.util.List;
import java.util.Optional;

/**
 * One state of a chain. The table is the merge of the rows in all its files, in any order.
 *
 * @param shards those of each storage in the order of their hashes
 * @param first what the chain's first point wrote
 * @param later what has been written since
 */
record ChainManifest(
        @Tag(1) List<Part> shards,
        @Tag(2) Size first,
        @Tag(3) Size later) {
    /** Below these, a new chain would save nothing worth its cost. */
    private static final Size SMALL = new Size(256, 4L << 20);

    /**
     * @param mark the files have all that it stands for
     * @param reach they have nothing beyond it. Absent if that is the mark, as it is unless they are from several snapshots
     */
    record Part(
            @Tag(1) Lineage mark,
            @Tag(2) List<SavedFile> files,
            @Tag(64) Optional<Lineage> reach) {
        static Part of(Lineage mark, List<SavedFile> files, Lineage reach) {
            return new Part(mark, files, Optional.of(reach).filter(it -> !mark.covers(it)));
        }

        Lineage furthest() {
            return reach.orElse(mark);
        }
    }

    record Size(@Tag(1) long files, @Tag(2) long bytes) {
        static final Size NOTHING = new Size(0, 0);

        Size plus(List<SavedFile> more) {
            return new Size(
                    files + more.size(),
                    bytes + more.stream().mapToLong(SavedFile::bytes).sum());
        }
    }

    List<SavedFile> files() {
        return shards.stream().flatMap(it -> it.files.stream()).toList();
    }

    /** Whether a restore would spend more on the changes than on the table. */
    boolean isOutgrown() {
        return later.bytes > Math.max(first.bytes, SMALL.bytes)
                || later.files > Math.max(first.files, SMALL.files * shards.size());
    }
}
