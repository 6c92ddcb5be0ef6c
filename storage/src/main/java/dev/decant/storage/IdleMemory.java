package dev.decant.storage;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.decant.budget.Pools;
import dev.decant.os.NativeHeap;
import dev.decant.protocol.support.Bugs;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Gives memory back once a node has fallen idle. A start or a move leaves a heap of ten times what lives, and mere routine would go on touching all of it. */
final class IdleMemory {
    private static final Duration LOOK_EVERY = Duration.ofSeconds(15);
    private static final double IDLE_CORES = 0.12;
    private static final int LOOKS_BETWEEN_TRIMS = 8;
    private static final String LEAST_FREE = "MinHeapFreeRatio";
    private static final String MOST_FREE = "MaxHeapFreeRatio";

    private Duration cpu = Duration.ZERO;
    private long heapLeft;
    private int idleLooks;

    private IdleMemory() {}

    static void watch() {
        long every = LOOK_EVERY.toMillis();
        Executors.newSingleThreadScheduledExecutor(Pools.named("idle-memory"))
                .scheduleWithFixedDelay(Bugs.guarded(new IdleMemory()::look), every, every, TimeUnit.MILLISECONDS);
    }

    private void look() {
        Duration before = cpu;
        cpu = ProcessHandle.current().info().totalCpuDuration().orElse(before.plus(LOOK_EVERY));
        if (cpu.minus(before).toNanos() > IDLE_CORES * LOOK_EVERY.toNanos()) {
            idleLooks = 0;
            return;
        }
        if (Runtime.getRuntime().totalMemory() > heapLeft * 5 / 4) {
            shrinkHeap();
            heapLeft = Runtime.getRuntime().totalMemory();
        }
        if (idleLooks++ % LOOKS_BETWEEN_TRIMS == 0) {
            NativeHeap.trim();
        }
    }

    private static void shrinkHeap() {
        HotSpotDiagnosticMXBean jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        String least = jvm.getVMOption(LEAST_FREE).getValue();
        String most = jvm.getVMOption(MOST_FREE).getValue();
        // The JVM refuses a least that is above the most, hence the order.
        jvm.setVMOption(LEAST_FREE, "0");
        jvm.setVMOption(MOST_FREE, "60");
        System.gc();
        jvm.setVMOption(MOST_FREE, most);
        jvm.setVMOption(LEAST_FREE, least);
    }
}
