package dev.decant.protocol.port;

/** Tells a process of the same site to look now instead of at its next poll. A ring may be lost, late or repeated. */
public interface WakeupChannel {
    /** What others pass to {@link #ring} to reach this process. */
    String address();

    void ring(String address);

    void onRing(Runnable listener);
}
