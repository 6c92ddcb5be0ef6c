package dev.decant.node;

import java.lang.reflect.Field;
import java.time.Duration;
import sun.misc.Unsafe;

/**
 * After each task, one of Cassandra's workers polls for the next by sleeping 10 µs at a time, for 10 ms. On a virtual
 * machine that costs several times what the task did. Cassandra has no setting for it. See journal/0023.
 */
final class IdleWorkers {
    /** Not zero: a worker stops only once it has seen itself poll alone for this long. */
    private static final Duration POLL_FOR = Duration.ofNanos(50_000);

    private IdleWorkers() {}

    /** Before Cassandra starts, as the compiler would fold the old value into the workers' loop. */
    static void parkSooner() {
        try {
            Field interval =
                    Class.forName("org.apache.cassandra.concurrent.SEPWorker").getDeclaredField("stopCheckInterval");
            Field access = Unsafe.class.getDeclaredField("theUnsafe");
            access.setAccessible(true);
            Unsafe unsafe = (Unsafe) access.get(null);
            unsafe.putLongVolatile(
                    unsafe.staticFieldBase(interval), unsafe.staticFieldOffset(interval), POLL_FOR.toNanos());
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("this version of Cassandra has other workers", e);
        }
    }
}
