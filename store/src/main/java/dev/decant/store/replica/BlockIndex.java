package dev.decant.store.replica;

import dev.decant.store.archive.Block;
import dev.decant.store.format.Tagged;
import dev.decant.store.port.Disk;
import dev.decant.store.port.DiskSnapshot;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.function.BiPredicate;

/**
 * The {@link Block}s that one disk refers to, each under its last key. No two overlap, so one seek finds a key's block. It blocks.
 */
record BlockIndex(Entries disk) {
    /** Of {@link Disk.Column#ROWS}, on the disk itself. */
    interface Entries {
        void scan(byte[] from, byte[] to, boolean descending, BiPredicate<byte[], byte[]> visitor);
    }

    private static final int FIRST_PAGE = 4;
    private static final int LARGEST_PAGE = 256;

    static BlockIndex of(DiskSnapshot snapshot) {
        DiskSnapshot local = snapshot.local();
        return new BlockIndex((from, to, descending, visitor) -> {
            if (descending) {
                local.scanDown(Disk.Column.ROWS, from, to, visitor);
            } else {
                local.scan(Disk.Column.ROWS, from, to, visitor);
            }
        });
    }

    /** The block whose keys surround that row's. */
    Optional<Block> around(byte[] rowKey) {
        List<Block> next = new ArrayList<>(1);
        disk.scan(
                Layout.blockKey(rowKey),
                Layout.afterBlocks(rowKey),
                false,
                (key, value) -> !next.add(Tagged.decode(Block.class, value)));
        return next.stream().filter(it -> !it.beginsAfter(rowKey)).findFirst();
    }

    /** Those that may have rows from the one key up to, and without, the other. Both are of one storage. */
    Iterator<Block> within(byte[] from, byte[] to, boolean descending) {
        return new Iterator<Block>() {
            final Deque<Block> page = new ArrayDeque<>();
            int size = FIRST_PAGE;
            byte[] lower = Layout.blockKey(from);
            byte[] upper = Layout.blockKey(to);
            boolean isAtEnd;

            {
                // Only this one ends beyond the range.
                around(to)
                        .filter(it -> Arrays.compareUnsigned(it.first(), to) < 0)
                        .ifPresent(it -> upper = after(it));
            }

            @Override
            public boolean hasNext() {
                if (page.isEmpty() && !isAtEnd && Arrays.compareUnsigned(lower, upper) < 0) {
                    turnPage();
                }
                return !page.isEmpty();
            }

            private void turnPage() {
                BiPredicate<byte[], byte[]> take = (key, value) -> {
                    Block block = Tagged.decode(Block.class, value);
                    // The remains of a folder may show an entry twice.
                    if (page.isEmpty() || !page.getLast().overlaps(block)) {
                        page.add(block);
                    }
                    return page.size() < size;
                };
                disk.scan(lower, upper, descending, take);
                isAtEnd = page.size() < size;
                size = Math.min(LARGEST_PAGE, 4 * size);
                if (!isAtEnd && descending) {
                    upper = Layout.blockKey(page.getLast().last());
                } else if (!isAtEnd) {
                    lower = after(page.getLast());
                }
            }

            @Override
            public Block next() {
                if (!hasNext()) {
                    throw new NoSuchElementException();
                }
                return page.remove();
            }
        };
    }

    List<Block> within(Layout.Span rows) {
        List<Block> all = new ArrayList<>();
        within(rows.from(), rows.to(), false).forEachRemaining(all::add);
        return all;
    }

    private static byte[] after(Block block) {
        return Layout.after(Layout.blockKey(block.last()));
    }
}
