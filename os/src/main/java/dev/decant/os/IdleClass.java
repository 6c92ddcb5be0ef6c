package dev.decant.os;

import com.sun.jna.Native;
import com.sun.jna.Platform;

/** Linux's class of threads that run only on cores which nothing else wants, and give way at once. */
public final class IdleClass {
    private static final int THIS_THREAD = 0;
    private static final int SCHED_IDLE = 5;

    static {
        Native.register(Platform.C_LIBRARY_NAME);
    }

    private IdleClass() {}

    /** For good: only a privileged thread could leave it. Where the kernel refuses, the thread stays as it is. */
    public static void enter() {
        sched_setscheduler(THIS_THREAD, SCHED_IDLE, new int[1]);
    }

    private static native int sched_setscheduler(int thread, int policy, int[] priority);
}
