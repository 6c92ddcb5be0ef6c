package dev.decant.protocol.port;

import java.util.Optional;
import java.util.function.Consumer;

/** Tells a process of the same site to look now instead of at its next poll. A wakeup may be lost, late or repeated. */
public interface WakeupChannel {
    /** So much fits one packet of any network. */
    int MOST_NOTE_BYTES = 1100;

    /** What others pass to {@link #wake} to reach this process. */
    String address();

    void wake(String address);

    void onWakeup(Runnable listener);

    /** A secret of this run that cannot be guessed, and that this channel never sends. */
    String key();

    /** Only with the key can anybody read the result, or make or change one that opens. */
    byte[] seal(String key, byte[] plain);

    Optional<byte[]> open(String key, byte[] sealed);

    /** A note may be lost, late or repeated too, and anybody on the network may read or forge one. */
    void send(String address, byte[] note);

    void onNote(Consumer<byte[]> listener);
}
