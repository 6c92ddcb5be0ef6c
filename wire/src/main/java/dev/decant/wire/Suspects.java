package dev.decant.wire;

import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * The addresses whose last connection ended without credentials. A handshake costs a node far more than it costs a stranger, so
 * theirs share a quarter of a core, and hold up nobody else's.
 */
final class Suspects {
    private static final int MOST = 65_536;
    private static final int REST_FOR_EACH_NANO = 3;

    private final Set<InetAddress> oldestFirst = new LinkedHashSet<>();

    void add(InetAddress address) {
        if (oldestFirst.add(address) && oldestFirst.size() > MOST) {
            oldestFirst.remove(oldestFirst.iterator().next());
        }
    }

    void clear(InetAddress address) {
        oldestFirst.remove(address);
    }

    /** Runs the costly steps of one connection's handshake. */
    Executor handshakeOf(InetAddress from, BooleanSupplier isOpen) {
        return step -> {
            if (!oldestFirst.contains(from)) {
                SideThreads.HANDSHAKES.execute(step);
                return;
            }
            SideThreads.SLOW_HANDSHAKES.execute(() -> {
                if (isOpen.getAsBoolean()) {
                    long before = cpuNanos();
                    step.run();
                    rest(REST_FOR_EACH_NANO * (cpuNanos() - before));
                }
            });
        };
    }

    private static void rest(long nanos) {
        for (long end = System.nanoTime() + nanos; end - System.nanoTime() > 0; ) {
            LockSupport.parkNanos(end - System.nanoTime());
        }
    }

    static long cpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
