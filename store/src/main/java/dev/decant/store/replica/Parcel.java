package dev.decant.store.replica;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.store.format.Shard;
import dev.decant.store.port.Disk;
import dev.decant.store.port.FileImages;
import dev.decant.store.port.Image;
import dev.decant.store.port.StoreLimits;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Rows of a fill as files that are ready to be ingested. The source builds them once, for all of its receivers.
 *
 * @param span all of the rows lie in it
 * @param images one for each of {@link Layout#spans}, without bytes if there is no such entry
 * @param sum of the rows that its builder was given
 * @param isReadBack whether its taker is to read every row from its database after the ingest, and to fail unless those give that sum
 */
public record Parcel(KeySpan span, List<Image> images, RowSum sum, boolean isReadBack) {
    private static final int ROWS = 0;
    private static final int CELLS = 1;
    private static final int DEADLINES = 2;
    private static final int FETCHED_BYTES = 512 << 10;

    public long bytes() {
        return images.stream().mapToLong(Image::bytes).sum();
    }

    /** A file that is fetched takes a part's worth. */
    long heapBytes() {
        return images.stream()
                .mapToLong(it -> it.isInHeap() ? it.bytes() : Math.min(it.bytes(), FETCHED_BYTES))
                .sum();
    }

    boolean hasDeadlines() {
        return images.get(DEADLINES).bytes() > 0;
    }

    public void close() {
        images.forEach(Image::close);
    }

    /** It blocks. */
    List<Disk.StagedFile> stage(Shard shard, FileImages disk) {
        List<Layout.Span> bounds = Layout.spans(shard, span);
        List<Disk.StagedFile> files = new ArrayList<>();
        try {
            for (int i = 0; i < images.size(); i++) {
                if (images.get(i).bytes() > 0) {
                    files.add(disk.stage(
                            images.get(i), bounds.get(i).from(), bounds.get(i).to()));
                }
            }
            return files;
        } catch (Unavailable refusal) {
            files.forEach(Disk.StagedFile::discard);
            throw refusal;
        }
    }

    /** It blocks. */
    List<Row> unpack(FileImages disk) {
        List<Disk.Entry> all = disk.entriesOf(images.get(ROWS));
        List<Disk.Entry> apart = images.get(CELLS).bytes() == 0 ? List.of() : disk.entriesOf(images.get(CELLS));
        Iterator<Disk.Entry> cells = apart.iterator();
        List<Row> rows = new ArrayList<>();
        for (Disk.Entry entry : all) {
            Key key = Layout.keyOf(entry.key());
            byte[] value = entry.value();
            rows.add(Layout.isApart(value) ? Layout.row(key, value, cells.next().value()) : Layout.row(key, value));
        }
        return rows;
    }

    /** Takes at least one row, in the order of their keys. It blocks. */
    public static final class Builder implements AutoCloseable {
        private final Shard shard;
        private final byte[] storage;
        private final Supplier<FileImages.Builder> files;
        private final StoreLimits limits;
        private final FileImages.Builder rows;
        private final RowSum.Counter given = new RowSum.Counter();
        private final Stretch.Beside beside = new Stretch.Beside();
        private final Supplier<FileImages.Builder> fileOfCells = this::cells;
        private FileImages.@Nullable Builder cells;

        /** @param shard the receivers' */
        public Builder(Shard shard, Supplier<FileImages.Builder> files, StoreLimits limits) {
            this.shard = shard;
            this.storage = Layout.storageOf(shard);
            this.files = files;
            this.limits = limits;
            this.rows = files.get();
        }

        public void add(Glance row) {
            given.add(row);
            if (row instanceof Glance.InPlace inPlace && inPlace.isStoredAs(limits.apartBytes())) {
                inPlace.addTo(rows, fileOfCells, storage);
            } else {
                add(rows, beside.take(Stretch.Line.of(shard, row.row(), limits.apartBytes())));
                beside.takeCells().forEach(it -> add(cells(), it));
            }
        }

        private FileImages.Builder cells() {
            cells = cells == null ? files.get() : cells;
            return cells;
        }

        private static void add(FileImages.Builder file, Disk.Entry entry) {
            file.add(ByteBuffer.wrap(entry.key()), ByteBuffer.wrap(entry.value()));
        }

        /**
         * The caller closes it. It is refused unless its files have the rows that were given, since nothing could take a wrong row out of
         * a receiver again.
         */
        public Parcel finish(KeySpan span) {
            List<Image> images = new ArrayList<>();
            try {
                ReadBack read = new ReadBack();
                images.add(rows.finish(read::takeRow));
                images.add(cells == null ? Image.NONE : cells.finish(read::takeCell));
                read.require(given.sum());
                List<Disk.Entry> deadlines = beside.deadlines();
                images.add(deadlines.isEmpty() ? Image.NONE : imageOf(deadlines));
                return new Parcel(span, images, given.sum(), false);
            } catch (RuntimeException failure) {
                images.forEach(Image::close);
                throw failure;
            }
        }

        /** It is read back too. No later check looks at deadlines, and a document that lacks its entry would never expire. */
        private Image imageOf(List<Disk.Entry> entries) {
            try (FileImages.Builder file = files.get()) {
                entries.forEach(it -> add(file, it));
                Set<ByteBuffer> missing = new HashSet<>();
                entries.forEach(it -> missing.add(ByteBuffer.wrap(it.key())));
                Image image = file.finish((key, value) -> missing.remove(
                        ByteBuffer.wrap(Disk.Entry.copyOf(key, value).key())));
                if (!missing.isEmpty()) {
                    image.close();
                    throw ReadBack.refusal();
                }
                return image;
            }
        }

        @Override
        public void close() {
            rows.close();
            if (cells != null) {
                cells.close();
            }
        }
    }
}
