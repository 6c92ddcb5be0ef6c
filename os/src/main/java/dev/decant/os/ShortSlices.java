package dev.decant.os;

import com.sun.jna.Function;
import com.sun.jna.Platform;

/**
 * For threads that a client's request passes through. From Linux 6.12 on, one that asks for shorter slices of a core need not wait
 * out the slice of a compiler or a scan when it wakes. Its share of the core stays the same, so this takes no privilege.
 */
public final class ShortSlices {
    private static final long SLICE_NANOS = 500_000;
    private static final long THIS_THREAD = 0;

    /** A {@code sched_attr} as longs: size and policy, flags, niceness and priority, slice, and two more. */
    private static final int LONGS = 6;

    private static final int FLAGS = 1;
    private static final int SLICE = 3;

    /** Or every thread that this one starts would have them too. */
    private static final long RESET_ON_FORK = 1;

    private ShortSlices() {}

    /** Where the kernel refuses or ignores it, the thread stays as it is. */
    public static void ask() {
        // Most C libraries lack sched_setattr. The number of sched_getattr is the next.
        long set =
                switch (Platform.ARCH) {
                    case "x86-64" -> 314;
                    case "aarch64" -> 274;
                    default -> 0;
                };
        if (set == 0 || !Platform.isLinux()) {
            return;
        }
        try {
            Function call = Function.getFunction(Platform.C_LIBRARY_NAME, "syscall");
            long[] attributes = new long[LONGS];
            if (call.invokeLong(new Object[] {set + 1, THIS_THREAD, attributes, (long) LONGS * Long.BYTES, 0L}) == 0) {
                attributes[FLAGS] |= RESET_ON_FORK;
                attributes[SLICE] = SLICE_NANOS;
                call.invokeLong(new Object[] {set, THIS_THREAD, attributes, 0L});
            }
        } catch (LinkageError noNativeCode) {
            // A server runs without it too.
        }
    }

    /** A thread's whole work, which begins by asking. */
    public static Runnable during(Runnable work) {
        return () -> {
            ask();
            work.run();
        };
    }
}
