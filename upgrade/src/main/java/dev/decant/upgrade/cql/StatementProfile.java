package dev.decant.upgrade.cql;

import java.time.Duration;

/** How long a kind of statement should take. */
enum StatementProfile {
    /** A few rows, within the site. */
    QUICK(Duration.ofMillis(10), Duration.ofSeconds(5)),
    /** A page or a large batch, within the site. */
    HEAVY(Duration.ofMillis(250), Duration.ofSeconds(10)),
    /** Waits for every site. */
    FAR(Duration.ofSeconds(3), Duration.ofSeconds(10));

    /** How long a node may be silent before another is asked too. */
    final long patienceNanos;

    final Duration timeout;

    StatementProfile(Duration patience, Duration timeout) {
        this.patienceNanos = patience.toNanos();
        this.timeout = timeout;
    }
}
