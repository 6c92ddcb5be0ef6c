package dev.decant.cluster;

import com.sun.management.OperatingSystemMXBean;
import dev.decant.cluster.layout.Jvm;
import java.lang.management.ManagementFactory;

/** Shares one machine among all the processes of a local cluster. */
record Sizing(Shape shape, int cores, long memoryMiB) {
    static Sizing ofThisMachine(Shape shape) {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        return new Sizing(shape, system.getAvailableProcessors(), system.getTotalMemorySize() >> 20);
    }

    /** A node takes as much again outside its heap, and the page cache needs what is left. */
    Jvm node() {
        int heap =
                shape.nodeHeapMiB() > 0 ? shape.nodeHeapMiB() : clamp(memoryMiB / 5 / shape.storageNodes(), 256, 1536);
        return new Jvm(heap, clamp(2L * cores / shape.storageNodes(), 2, 8), isFrugal());
    }

    Jvm serverOrMover() {
        int count = Math.max(1, shape.serversAndMovers());
        return new Jvm(clamp(memoryMiB / 12 / count, 192, 768), clamp(cores / count, 2, 4), isFrugal());
    }

    Jvm link() {
        return new Jvm(128, clamp(cores / 8, 1, 4), isFrugal());
    }

    private boolean isFrugal() {
        return cores < 8;
    }

    private static int clamp(long value, int least, int most) {
        return (int) Math.max(least, Math.min(most, value));
    }
}
