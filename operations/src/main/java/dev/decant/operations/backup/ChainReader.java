package dev.decant.operations.backup;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeyPage;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.support.Async;
import dev.decant.store.backup.RowFile;
import dev.decant.store.backup.SavedFile;
import dev.decant.store.port.DamagedObject;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reads the merge of a chain's files in the order of the keys. Any number of files may overlap, and a row may have many megabytes. So it
 * holds only the nearest rows, and reads a block again if it had no room for all of it.
 */
final class ChainReader {
    private static final int BYTES_OF_ROWS = 8 << 20;
    private static final int BYTES_OF_STRETCHES = 4 << 20;
    private static final int LEAST_STRETCH = 16 << 10;
    private static final int MOST_STRETCH = 512 << 10;
    private static final int ROW_OVERHEAD = 160;
    private static final int ROWS_IN_A_PAGE = 500;
    private static final int BYTES_IN_A_PAGE = 2 << 20;

    /** Where a block begins, and the cut that none of its keys is below. */
    private record Place(long offset, Key least) {}

    /** A file's next block is read only once all of the one before has been passed. So only the last can be needed again. */
    private final class Cursor {
        final SavedFile file;
        final String name;
        Place last;
        Key lastEnd;
        Place next;

        /** All its rows below this cut are held, or have been passed. */
        Key unread;

        /** The bytes from the next block on. */
        ByteBuffer stretch = ByteBuffer.allocate(0);

        Cursor(SavedFile file) {
            this.file = file;
            this.name = chain + file.name();
            this.last = new Place(0, file.first());
            this.next = last;
            this.lastEnd = file.first();
            this.unread = file.first();
        }

        CompletableFuture<Void> fetch() {
            return Async.repeatWhile(() -> RowFile.nextBlockBytes(stretch) > stretch.remaining(), () -> {
                long needed = RowFile.nextBlockBytes(stretch);
                if (needed > file.bytes() - next.offset) {
                    throw DamagedObject.changed(name);
                }
                int length = (int) Math.max(
                        needed, Math.max(LEAST_STRETCH, Math.min(MOST_STRETCH, BYTES_OF_STRETCHES / open.size())));
                return shelf.bucket().get(name, next.offset, length).thenAccept(got -> {
                    stretch = ByteBuffer.wrap(got.orElseThrow(() -> DamagedObject.missing(name)));
                    if (stretch.remaining() < needed) {
                        throw DamagedObject.changed(name);
                    }
                });
            });
        }

        List<Row> takeBlock() {
            int before = stretch.position();
            List<Row> rows = RowFile.readBlock(name, stretch, shelf.compressor());
            Key end = requireRising(rows);
            last = new Place(next.offset, rows.get(0).key());
            lastEnd = end;
            next = new Place(next.offset + stretch.position() - before, end);
            unread = next.offset < file.bytes() ? end : KeySpan.ALL.to();
            if (open.stream().mapToLong(it -> it.stretch.capacity()).sum() > BYTES_OF_STRETCHES) {
                dropStretch();
            }
            return rows;
        }

        /** A block from elsewhere in the file has a good checksum, but the keys that it stands in for would be taken for deleted. */
        Key requireRising(List<Row> rows) {
            Key least = next.least;
            boolean isRising =
                    !rows.isEmpty() && (next.offset > 0 || rows.get(0).key().equals(least));
            for (Row row : rows) {
                isRising &= row.key().compareTo(least) >= 0;
                least = KeySpan.ALL.cutAfter(row.key());
            }
            if (!isRising) {
                dropStretch();
                throw new Unavailable("the bucket to give the right part of the object " + name
                        + ", whose keys are out of order at byte " + next.offset);
            }
            return least;
        }

        void dropStretch() {
            stretch = ByteBuffer.allocate(0);
        }

        /** The rows from that cut on are no longer held. */
        void goBackTo(Key cut) {
            if (lastEnd.compareTo(cut) > 0) {
                unread = Collections.min(List.of(unread, Collections.max(List.of(cut, last.least))));
                next = last;
                dropStretch();
            }
        }
    }

    private final BackupShelf shelf;
    private final String chain;
    private final Deque<SavedFile> unopened;
    private final List<Cursor> open = new ArrayList<>();
    private final NavigableMap<Key, Row> held = new TreeMap<>();
    private long heldBytes;
    private Key position = KeySpan.ALL.from();

    ChainReader(BackupShelf shelf, String chain, List<SavedFile> files) {
        this.shelf = shelf;
        this.chain = chain;
        this.unopened = files.stream()
                .sorted(Comparator.comparing(SavedFile::first))
                .collect(Collectors.toCollection(ArrayDeque::new));
    }

    /**
     * All rows from that cut up to the page's end, which lies beyond it. After a failure it may be called again.
     *
     * @param cut no less than in the call before, and below the end of all keys
     */
    CompletableFuture<KeyPage> from(Key cut) {
        position = cut;
        while (!held.isEmpty() && held.firstKey().compareTo(cut) < 0) {
            heldBytes -= weightOf(held.pollFirstEntry().getValue());
        }
        return Async.repeatWhile(() -> heldUpTo().compareTo(cut) <= 0, () -> {
                    Cursor due = open.stream()
                            .filter(it -> it.unread.compareTo(cut) <= 0)
                            .findFirst()
                            .orElseGet(this::openNext);
                    return due.fetch().thenRun(() -> hold(due.takeBlock()));
                })
                .thenApply(read -> page());
    }

    private Cursor openNext() {
        open.removeIf(it -> it.unread.equals(KeySpan.ALL.to()) && it.lastEnd.compareTo(position) <= 0);
        open.add(new Cursor(unopened.removeFirst()));
        return open.get(open.size() - 1);
    }

    private Key heldUpTo() {
        return Stream.concat(
                        open.stream().map(it -> it.unread),
                        unopened.stream().limit(1).map(SavedFile::first))
                .min(Comparator.naturalOrder())
                .orElse(KeySpan.ALL.to());
    }

    private void hold(List<Row> rows) {
        for (Row row : rows) {
            if (row.key().compareTo(position) >= 0) {
                Row old = held.get(row.key());
                Row merged = old == null ? row : old.merge(row);
                held.put(row.key(), merged);
                heldBytes += weightOf(merged) - (old == null ? 0 : weightOf(old));
            }
        }
        Key cut = KeySpan.ALL.to();
        while (heldBytes > BYTES_OF_ROWS && held.size() > 1) {
            cut = held.lastKey();
            heldBytes -= weightOf(held.pollLastEntry().getValue());
        }
        for (Cursor cursor : open) {
            cursor.goBackTo(cut);
        }
    }

    private KeyPage page() {
        Key end = heldUpTo();
        List<Row> rows = new ArrayList<>();
        long bytes = 0;
        for (Row row : held.headMap(end).values()) {
            if (rows.size() == ROWS_IN_A_PAGE || bytes >= BYTES_IN_A_PAGE) {
                return new KeyPage(rows, row.key());
            }
            rows.add(row);
            bytes += row.bytes();
        }
        return new KeyPage(rows, end);
    }

    private static long weightOf(Row row) {
        return (long) row.bytes() + ROW_OVERHEAD;
    }

    /** Lets go of all rows and bytes. The next call reads them again. */
    void release() {
        held.clear();
        heldBytes = 0;
        for (Cursor cursor : open) {
            cursor.goBackTo(position);
            cursor.dropStretch();
        }
    }

    long heldBytes() {
        return heldBytes + open.stream().mapToLong(it -> it.stretch.capacity()).sum();
    }
}
