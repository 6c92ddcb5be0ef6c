package dev.decant.store.archive;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;

/**
 * Reads blocks in their order. Each fetch takes more of them than the last, so a short scan wastes little, and a long one seldom waits.
 * It blocks.
 */
public final class BlockScan implements Iterator<BlockRows> {
    private static final int FIRST_BYTES = 64 << 10;
    private static final int MOST_BYTES = 1 << 20;
    private static final int GROWTH = 4;

    /** Blocks of different objects take a fetch each. */
    private static final int MOST_FETCHES = 16;

    private final BlockReader reader;
    private final Iterator<Block> blocks;
    private final Queue<Supplier<List<BlockRows>>> fetches = new ArrayDeque<>();
    private final Queue<BlockRows> read = new ArrayDeque<>();
    private int window = FIRST_BYTES;
    private long bytesOfLastWindow;

    public BlockScan(BlockReader reader, Iterator<Block> blocks) {
        this.reader = reader;
        this.blocks = blocks;
    }

    @Override
    public boolean hasNext() {
        return !read.isEmpty() || !fetches.isEmpty() || blocks.hasNext();
    }

    @Override
    public BlockRows next() {
        if (read.isEmpty()) {
            if (fetches.isEmpty()) {
                beginWindow();
            }
            if (window == MOST_BYTES && fetches.size() == 1) {
                beginWindow();
            }
            read.addAll(fetches.remove().get());
        }
        return read.remove();
    }

    private void beginWindow() {
        List<Block> next = new ArrayList<>();
        long bytes = 0;
        for (int runs = fetches.size(); bytes < window && runs < MOST_FETCHES && blocks.hasNext(); ) {
            Block block = blocks.next();
            runs += next.isEmpty() || !next.get(next.size() - 1).touches(block) ? 1 : 0;
            next.add(block);
            bytes += block.plainBytes();
        }
        reader.makeRoom(bytes + (fetches.isEmpty() ? 0 : bytesOfLastWindow));
        Block.inRuns(next, Integer.MAX_VALUE).forEach(run -> fetches.add(reader.begin(run)));
        bytesOfLastWindow = bytes;
        window = Math.min(MOST_BYTES, GROWTH * window);
    }
}
