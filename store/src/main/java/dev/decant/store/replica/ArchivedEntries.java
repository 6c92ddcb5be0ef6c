package dev.decant.store.replica;

import dev.decant.store.archive.BlockReader;
import dev.decant.store.archive.BlockScan;
import dev.decant.store.port.Disk;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** What the blocks of a range have, for a scan that goes through a disk's own entries of that range beside it. It blocks. */
final class ArchivedEntries {
    private final byte[] from;
    private final byte[] to;
    private final int direction;
    private final BlockScan blocks;
    private final Deque<Disk.Entry> entries = new ArrayDeque<>();

    ArchivedEntries(BlockIndex index, BlockReader reader, byte[] from, byte[] to, boolean descending) {
        this.from = from;
        this.to = to;
        this.direction = descending ? -1 : 1;
        this.blocks = new BlockScan(reader, index.within(from, to, descending));
    }

    /** Shows each entry of the blocks to the one visitor and each of the disk to the other, all in order, while they return true. */
    void showBeside(
            Consumer<BiPredicate<byte[], byte[]>> scanOwn,
            BiPredicate<byte[], byte[]> ofBlocks,
            BiPredicate<byte[], byte[]> ofOwn) {
        boolean[] wantsMore = {true};
        scanOwn.accept((key, value) -> {
            wantsMore[0] = showWhile(next -> direction * Arrays.compareUnsigned(next, key) < 0, ofBlocks)
                    && ofOwn.test(key, value);
            return wantsMore[0];
        });
        if (wantsMore[0]) {
            showWhile(next -> true, ofBlocks);
        }
    }

    /** For the visitor of the disk's own entry of that key. */
    Optional<byte[]> take(byte[] key) {
        return hasNext() && Arrays.equals(entries.element().key(), key)
                ? Optional.of(entries.remove().value())
                : Optional.empty();
    }

    private boolean showWhile(Predicate<byte[]> isDue, BiPredicate<byte[], byte[]> visitor) {
        while (hasNext() && isDue.test(entries.element().key())) {
            Disk.Entry next = entries.remove();
            if (!visitor.test(next.key(), next.value())) {
                return false;
            }
        }
        return true;
    }

    private boolean hasNext() {
        while (entries.isEmpty() && blocks.hasNext()) {
            for (Disk.Entry entry : blocks.next().entries()) {
                if (Arrays.compareUnsigned(from, entry.key()) <= 0 && Arrays.compareUnsigned(entry.key(), to) < 0) {
                    if (direction > 0) {
                        entries.addLast(entry);
                    } else {
                        entries.addFirst(entry);
                    }
                }
            }
        }
        return !entries.isEmpty();
    }
}
