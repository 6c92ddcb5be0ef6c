package dev.decant.node.integrity;

import com.google.common.collect.MapMaker;
import java.util.Collections;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/** Tells how long the oldest read of the disk has been waiting, at the price of two counts for each read. */
final class ReadsInProgress {
    private static final class Reader {
        /** Odd during a read. */
        final AtomicLong edges = new AtomicLong();

        long edgesAtLastTick;
        int ticks;
    }

    /** One goes with its thread. */
    private final Set<Reader> readers =
            Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

    @SuppressWarnings("ThreadLocalUsage") // a node has one of these, and a test its own
    private final ThreadLocal<Reader> own = ThreadLocal.withInitial(() -> {
        Reader reader = new Reader();
        readers.add(reader);
        return reader;
    });

    /** Before each read, and again after it. */
    void beginOrEnd() {
        own.get().edges.incrementAndGet();
    }

    /** Gives the most ticks that any one read has lasted for. */
    synchronized int tick() {
        int most = 0;
        for (Reader reader : readers) {
            long edges = reader.edges.get();
            reader.ticks = edges % 2 == 0 ? 0 : edges == reader.edgesAtLastTick ? reader.ticks + 1 : 1;
            reader.edgesAtLastTick = edges;
            most = Math.max(most, reader.ticks);
        }
        return most;
    }
}
