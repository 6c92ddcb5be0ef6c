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
        List<Block> run = new ArrayList<>();
        for (long bytes = 0; bytes < window && fetches.size() < MOST_FETCHES && blocks.hasNext(); ) {
            Block next = blocks.next();
            if (!run.isEmpty() && !run.get(run.size() - 1).touches(next)) {
                fetches.add(reader.begin(run));
                run = new ArrayList<>();
            }
            run.add(next);
            bytes += next.plainBytes();
        }
        if (!run.isEmpty()) {
            fetches.add(reader.begin(run));
        }
        window = Math.min(MOST_BYTES, GROWTH * window);
    }
}
