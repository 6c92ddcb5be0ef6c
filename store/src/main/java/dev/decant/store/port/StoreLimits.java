package dev.decant.store.port;

import java.time.Duration;

/** The store's bounds and periods. No promise rests on their values, and the simulator makes them tiny. */
public interface StoreLimits {
    StoreLimits STANDARD = new StoreLimits() {};

    /** For a call that a replica answers without waiting for anything but its disk. */
    default Duration callTimeout() {
        return Duration.ofSeconds(5);
    }

    /** A read that has no quorum after this long asks the third replica too. */
    default Duration hedgeAfter() {
        return Duration.ofMillis(8);
    }

    /** A page of rows ends once it has this many bytes. */
    default int pageBytes() {
        return 1 << 20;
    }

    /** The rest before something that failed is tried again. */
    default Duration retryAfter() {
        return Duration.ofMillis(200);
    }

    /** How long the catalog remembers an erasure. */
    default Duration erasuresLast() {
        return Duration.ofMinutes(30);
    }
}
