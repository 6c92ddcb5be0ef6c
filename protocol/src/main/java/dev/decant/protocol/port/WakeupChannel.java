package dev.decant.protocol.port;

import java.util.function.Consumer;

/** Tells a process of the same site to look now instead of at its next poll. A wakeup may be lost, late or repeated. */
public interface WakeupChannel {
    /** So much fits one packet of any network. */
    int MOST_NOTE_BYTES = 1100;

    /** What others pass to {@link #wake} to reach this process. */
    String address();

    void wake(String address);

    void onWakeup(Runnable listener);

    /** A secret of this run that cannot be guessed, and that this channel never sends. It is empty if the channel carries no notes. */
    default String key() {
        return "";
    }

    /** A note may be lost, late or repeated too, and anybody on the network may read or forge one. */
    default void send(String address, byte[] note) {}

    default void onNote(Consumer<byte[]> listener) {}
}
