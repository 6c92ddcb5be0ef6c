package dev.decant.node.bulk;

import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Bounds the heap that loads hold together. They wait their turn, and one that needs more than all of it runs alone. */
final class LoadMemory {
    private final int allKiB;
    private final Semaphore freeKiB;

    LoadMemory(long bytes) {
        allKiB = (int) (bytes >> 10);
        freeKiB = new Semaphore(allKiB, /* fair= */ true);
    }

    <T> T holding(long bytes, Supplier<T> load) {
        int kiB = (int) Math.min(allKiB, bytes >> 10);
        freeKiB.acquireUninterruptibly(kiB);
        try {
            return load.get();
        } finally {
            freeKiB.release(kiB);
        }
    }
}
