package dev.decant.lab.demo;

import dev.decant.cluster.ClusterShape;
import dev.decant.cluster.MachineResources;

/** How much the demo asks of this machine. */
record DemoSize(int replicas, int documents, int requestsPerSecond) {
    static final DemoSize FULL = new DemoSize(3, 50_000, 600);
    static final DemoSize SMALL = new DemoSize(1, 10_000, 100);

    static DemoSize of(MachineResources machine) {
        return machine.cores() >= 16 && machine.memoryMiB() >= 48 * 1024 ? FULL : SMALL;
    }

    ClusterShape shape() {
        ClusterShape shape = new ClusterShape().nodes(replicas).nodeHeapMiB(512).frugal(true);
        // On few cores, most of the time goes to starting processes.
        return replicas == 1 ? shape.sharedRing(true).movers(1) : shape;
    }
}
