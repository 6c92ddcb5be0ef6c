package dev.decant.cli.verb;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.cli.terminal.ExitCode;
import dev.decant.cli.terminal.Units;
import java.util.concurrent.locks.LockSupport;

/** Counts the documents of an import or an export, and can hold them to a rate. */
final class DocumentCounter {
    private final long began = System.nanoTime();
    private long documents;
    private long bytes;
    private final double nanosPerByte;
    private long paidUntil = began;

    record Total(long documents, long bytes, double seconds) {
        @Override
        public String toString() {
            return "%s, %s in %s (%s/s)"
                    .formatted(
                            Units.count(documents, "document"),
                            Units.bytes(bytes),
                            Units.seconds(seconds),
                            Units.bytes(bytes / seconds));
        }
    }

    DocumentCounter() {
        this(Long.MAX_VALUE);
    }

    DocumentCounter(long bytesPerSecond) {
        if (bytesPerSecond < 1) {
            throw ExitCode.USAGE.because("a rate must be above 0");
        }
        nanosPerByte = 1e9 / bytesPerSecond;
    }

    synchronized void add(String json) {
        int length = json.getBytes(UTF_8).length;
        documents++;
        bytes += length;
        // A stall earns at most a second's worth, so that no burst follows it.
        paidUntil = Math.max(paidUntil, System.nanoTime() - 1_000_000_000) + (long) (length * nanosPerByte);
    }

    /** Waits until all that has been counted is within the rate. */
    void keepToRate() {
        for (long owed = nanosOwed(); owed > 0; owed = nanosOwed()) {
            LockSupport.parkNanos(owed);
        }
    }

    private synchronized long nanosOwed() {
        return paidUntil - System.nanoTime();
    }

    synchronized Total total() {
        return new Total(documents, bytes, (System.nanoTime() - began) / 1e9);
    }
}
