package dev.decant.lab.faults;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The short form asserts the promises on a small cluster, however slow. The long form also holds it to time limits. */
public enum ScenarioLength {
    SHORT,
    LONG;

    static final int CORES = Runtime.getRuntime().availableProcessors();

    /** Whether a whole cluster leaves this machine no time to spare. */
    static final boolean SMALL_MACHINE = CORES < 8;

    /** How many of the short form's clusters fit side by side. */
    static int lanesOnThisMachine() {
        long gibibytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 30;
        return (int) Math.max(1, Math.min(4, Math.min(CORES / 8, gibibytes / 20)));
    }

    public <T> T of(T brief, T full) {
        return this == SHORT ? brief : full;
    }
}
