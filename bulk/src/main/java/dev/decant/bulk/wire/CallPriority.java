package dev.decant.bulk.wire;

import dev.decant.protocol.port.WorkPriority;
import java.util.concurrent.Executor;

/** The priority of what a thread is doing. Each call carries it to the callee, and so to the calls that it makes in turn. */
public final class CallPriority {
    private static final ThreadLocal<WorkPriority> CURRENT = ThreadLocal.withInitial(() -> WorkPriority.MOVE);

    private CallPriority() {}

    public static WorkPriority current() {
        return CURRENT.get();
    }

    public static void set(WorkPriority priority) {
        CURRENT.set(priority);
    }

    /** Each task gets the priority of the thread that hands it over. */
    public static Executor inheritedBy(Executor executor) {
        return task -> {
            WorkPriority priority = current();
            executor.execute(() -> {
                set(priority);
                task.run();
            });
        };
    }
}
