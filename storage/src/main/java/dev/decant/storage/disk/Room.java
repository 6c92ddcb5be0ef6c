package dev.decant.storage.disk;

import dev.decant.store.port.Disks;
import java.io.File;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What is left of a node's disk. A write that finds it full closes its replica, for reads too, and the next opening needs room
 * as well. So the last of it must go to nothing that could have waited.
 */
final class Room {
    /** A fast writer would take all that is kept back between two looks of the upkeep. */
    private static final long MEASURE_EVERY_BYTES = 1 << 20;

    private final File folder;
    private final AtomicLong unmeasured = new AtomicLong();
    private volatile long usedBytes;
    private volatile long bufferedBytes;
    private volatile long usableBytes;
    private volatile long diskBytes;

    Room(Path folder) {
        this.folder = folder.toFile();
        measure();
    }

    /** What is in write buffers counts as taken a second time, since its log is deleted only after its files are written. */
    Disks.Space space() {
        return new Disks.Space(usedBytes, Math.max(0, usableBytes - bufferedBytes - unmeasured.get()), diskBytes);
    }

    long usableBytes() {
        return usableBytes;
    }

    /** It blocks now and then. */
    void wrote(long bytes) {
        long before = unmeasured.getAndAdd(bytes);
        if ((before + bytes) / MEASURE_EVERY_BYTES > before / MEASURE_EVERY_BYTES) {
            measure();
        }
    }

    /** It blocks. */
    void measure() {
        usableBytes = folder.getUsableSpace();
        // As df counts it: without the blocks that only root may use.
        diskBytes = folder.getTotalSpace() - folder.getFreeSpace() + usableBytes;
    }

    void count(long used, long buffered) {
        usedBytes = used;
        bufferedBytes = buffered;
        unmeasured.set(0);
    }
}
