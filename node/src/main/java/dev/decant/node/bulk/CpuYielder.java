package dev.decant.node.bulk;

/**
 * Has a thread that computes for long offer its core, several times a millisecond.
 *
 * <p>The idle class gives way only within its own scheduling group, and the kernel's workers are in another. One that
 * wakes on this core to finish a commit log's sync would wait for the next tick, and every client's write with it.
 */
final class CpuYielder {
    private static final long EVERY_NANOS = 100_000;

    private long last = System.nanoTime();

    @SuppressWarnings("ThreadPriorityCheck") // only latency rests on it
    void offerCore() {
        if (System.nanoTime() - last > EVERY_NANOS) {
            Thread.yield();
            last = System.nanoTime();
        }
    }
}
