package dev.decant.cluster;

import dev.decant.cluster.layout.JvmSize;
import dev.decant.cluster.layout.ServiceProcess;

/** Shares one machine among all the processes of a local cluster. */
record HeapSizing(ClusterShape shape, MachineResources machine) {
    /** A node takes as much again outside its heap, and the page cache needs what is left. */
    JvmSize node() {
        int heap = shape.nodeHeapMiB() > 0
                ? shape.nodeHeapMiB()
                : clamp(machine.memoryMiB() / 5 / shape.storageNodes(), 256, 2048);
        return new JvmSize(heap, clamp(2L * machine.cores() / shape.storageNodes(), 2, 8), isFrugal());
    }

    JvmSize of(ServiceProcess service) {
        int count = shape.serversAndMovers();
        // However many servers there are, a mover has thousands of tables under way.
        int heap = service.kind() == ServiceProcess.Kind.SERVER
                ? clamp(machine.memoryMiB() / 12 / count, 192, 256)
                : clamp(
                        machine.memoryMiB()
                                / 12
                                / Math.min(count, 2 * shape.siteNames().size() * Math.max(1, shape.movers())),
                        192,
                        768);
        return new JvmSize(heap, clamp(machine.cores() / count, 2, 4), isFrugal());
    }

    JvmSize link() {
        return new JvmSize(128, clamp(machine.cores() / 8, 1, 2), isFrugal());
    }

    /** The quick compiler does not use the processor's AES, so under it TLS took over half of a node's time. Journal 1641. */
    private boolean isFrugal() {
        boolean hasFewCores =
                machine.cores() < 8 || 2 * machine.cores() < shape.storageNodes() + shape.serversAndMovers();
        return shape.frugal().orElse(hasFewCores && !shape.secure());
    }

    private static int clamp(long value, int least, int most) {
        return (int) Math.max(least, Math.min(most, value));
    }
}
