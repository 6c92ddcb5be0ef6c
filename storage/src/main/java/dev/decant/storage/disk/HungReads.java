package dev.decant.storage.disk;

import java.lang.management.ManagementFactory;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Notices a read that the disk does not answer. Its age would not tell: a scan may be long, its visitor may wait, and a thread
 * of the idle class may get no core for as long. So a read hangs only while its thread waits in the kernel and uses no CPU.
 */
final class HungReads {
    private static final ThreadLocal<Optional<KernelThread>> STATUS = ThreadLocal.withInitial(KernelThread::current);

    private static final class Read {
        final Thread thread = Thread.currentThread();
        final Optional<KernelThread> status = STATUS.get();
        long cpuNanos = -1;
        int looks;

        boolean standsStill() {
            long before = cpuNanos;
            cpuNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId());
            return cpuNanos == before
                    && thread.getState() == Thread.State.RUNNABLE
                    && status.filter(KernelThread::isAsleep).isPresent();
        }
    }

    private final Set<Read> underWay = ConcurrentHashMap.newKeySet();

    <T> T watch(Supplier<T> reading) {
        Read read = new Read();
        underWay.add(read);
        try {
            return reading.get();
        } finally {
            underWay.remove(read);
        }
    }

    /** Whether one read has stood still for {@link SyncWriter#LOOKS_AT_A_STALL} calls of this, which one thread makes. */
    boolean isAnyHung() {
        boolean isAnyHung = false;
        for (Read read : underWay) {
            read.looks = read.standsStill() ? read.looks + 1 : 0;
            isAnyHung |= read.looks >= SyncWriter.LOOKS_AT_A_STALL;
        }
        return isAnyHung;
    }
}
