package dev.decant.operations.backup;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.support.Async;
import dev.decant.store.backup.RowFile;
import dev.decant.store.backup.SavedFile;
import dev.decant.store.port.DamagedObject;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads the merge of some files of a chain in the order of the keys. It holds a stretch of each file that it is in the middle of. */
final class ChainReader {
    private static final int BYTES_IN_ALL = 8 << 20;
    private static final int LEAST_STRETCH = 16 << 10;
    private static final int MOST_STRETCH = 512 << 10;
    private static final int READS_AT_ONCE = 16;

    /** All rows from the end of the page before, up to and without that cut. */
    record Page(List<Row> rows, Key end) {}

    private final class Cursor {
        final SavedFile file;
        final Deque<Row> rows = new ArrayDeque<>();
        ByteBuffer stretch = ByteBuffer.allocate(0);
        long offset;

        Cursor(SavedFile file) {
            this.file = file;
        }

        boolean hasMoreBlocks() {
            return offset < file.bytes();
        }

        CompletableFuture<Void> readBlock() {
            String name = chain + file.name();
            return Async.repeatWhile(() -> RowFile.nextBlockBytes(stretch) > stretch.remaining(), () -> {
                        long needed = RowFile.nextBlockBytes(stretch);
                        if (needed > file.bytes() - offset) {
                            throw DamagedObject.changed(name);
                        }
                        int length = (int) Math.max(
                                needed, Math.max(LEAST_STRETCH, Math.min(MOST_STRETCH, BYTES_IN_ALL / open.size())));
                        return shelf.bucket().get(name, offset, length).thenAccept(got -> {
                            stretch = ByteBuffer.wrap(got.orElseThrow(() -> DamagedObject.missing(name)));
                            if (stretch.remaining() < needed) {
                                throw DamagedObject.changed(name);
                            }
                        });
                    })
                    .thenRun(() -> {
                        int before = stretch.position();
                        rows.addAll(RowFile.readBlock(name, stretch, shelf.compressor()));
                        offset += stretch.position() - before;
                    });
        }
    }

    private final BackupShelf shelf;
    private final String chain;
    private final Deque<SavedFile> unopened;
    private final List<Cursor> open = new ArrayList<>();

    ChainReader(BackupShelf shelf, String chain, List<SavedFile> files) {
        this.shelf = shelf;
        this.chain = chain;
        this.unopened = files.stream()
                .sorted(Comparator.comparing(SavedFile::first))
                .collect(Collectors.toCollection(ArrayDeque::new));
    }

    /** The last page ends where {@link KeySpan#ALL} does. After a failure it may be called again. */
    CompletableFuture<Page> next() {
        open.removeIf(it -> it.rows.isEmpty() && !it.hasMoreBlocks());
        return Async.forEach(open.stream().filter(it -> it.rows.isEmpty()).toList(), READS_AT_ONCE, Cursor::readBlock)
                .thenApply(read -> {
                    Key end = Stream.concat(
                                    open.stream()
                                            .map(it -> KeySpan.ALL.cutAfter(
                                                    it.rows.getLast().key())),
                                    unopened.stream().limit(1).map(SavedFile::first))
                            .min(Comparator.naturalOrder())
                            .orElse(KeySpan.ALL.to());
                    Map<Key, Row> merged = new TreeMap<>();
                    for (Cursor cursor : open) {
                        while (!cursor.rows.isEmpty()
                                && cursor.rows.getFirst().key().compareTo(end) < 0) {
                            Row row = cursor.rows.removeFirst();
                            merged.merge(row.key(), row, Row::merge);
                        }
                    }
                    while (!unopened.isEmpty() && unopened.getFirst().first().compareTo(end) <= 0) {
                        open.add(new Cursor(unopened.removeFirst()));
                    }
                    return new Page(List.copyOf(merged.values()), end);
                });
    }
}
