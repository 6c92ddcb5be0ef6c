package dev.decant.protocol.port;

/** Tells a process of the same site to look now instead of at its next poll. A wakeup may be lost, late or repeated. */
public interface WakeupChannel {
    /** What others pass to {@link #wake} to reach this process. */
    String address();

    void wake(String address);

    void onWakeup(Runnable listener);
}
