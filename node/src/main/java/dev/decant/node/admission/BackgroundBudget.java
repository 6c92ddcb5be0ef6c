package dev.decant.node.admission;

import dev.decant.budget.WorkBudget;
import dev.decant.bulk.wire.CallPriority;
import java.lang.management.ManagementFactory;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/** The budget of a node on Cassandra: for loads, digests, compaction, reclaiming, repair and hints. */
public final class BackgroundBudget extends WorkBudget {
    /** Static, since Cassandra makes some of its users by their class names. */
    public static final BackgroundBudget NODE = new BackgroundBudget(
            Runtime.getRuntime()::availableProcessors, ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);

    /** About a millisecond of work. */
    public static final int PIECE_BYTES = 256 << 10;

    public BackgroundBudget(IntSupplier cores, LongSupplier threadCpuNanos) {
        super(cores, threadCpuNanos);
    }

    /** At the priority of the bulk call that this thread serves. */
    public void admit(long networkBytes) {
        admit(CallPriority.current(), networkBytes);
    }
}
