package dev.decant.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** What this process may use, within its container's limits and its CPU affinity. */
public record MachineResources(int cores, long memoryMiB) {
    public static MachineResources ofThisProcess() {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        return new MachineResources(system.getAvailableProcessors(), system.getTotalMemorySize() >> 20);
    }

    @Override
    public String toString() {
        return cores + " cores and " + memoryMiB / 1024 + " GiB";
    }
}
