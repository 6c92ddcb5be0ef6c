package dev.decant.storage.disk;

import dev.decant.store.port.DiskFailure;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Tells a bad sector from an error that passes. Opening a replica again cures only the second, so a file that keeps failing to
 * be read counts as unreadable. A disk that has failed as a whole does not get that far: each opening first writes to it, and reads others of its files.
 */
final class BadSectors {
    static final int LEAST_FAILURES = 3;
    static final Duration LEAST_TIME = Duration.ofMinutes(1);

    /** A read's error as RocksDB and this package word it. It may take a round of the scrubber to meet it again. */
    private static final Pattern UNREADABLE =
            Pattern.compile("(?i)while (?:pread|reading)[^/]*(/.*?):? Input/output error");

    private static final int MOST_FILES = 1000;

    private record Failed(long firstNanos, int times) {}

    private final LongSupplier nanos;
    private final Map<String, Failed> byFile = new HashMap<>();

    BadSectors(LongSupplier nanos) {
        this.nanos = nanos;
    }

    /** For the one failure that has ended an opening. */
    synchronized DiskFailure judge(DiskFailure failure) {
        Matcher file = UNREADABLE.matcher(String.valueOf(failure.getMessage()));
        if (failure.kind() != DiskFailure.Kind.PASSING || !file.find()) {
            return failure;
        }
        if (!hasFailedOften(file.group(1))) {
            return failure;
        }
        byFile.remove(file.group(1));
        return new DiskFailure(
                DiskFailure.Kind.UNREADABLE,
                file.group(1) + " has failed to be read " + LEAST_FAILURES + " times or more",
                null);
    }

    /** For a file that was set aside, which is read again and again. */
    synchronized boolean keepsFailing(Path file, DiskFailure failure) {
        return isOfTheDevice(failure) && hasFailedOften(file.toString());
    }

    /** Before a folder is opened. While a disk reads nothing, its failures say nothing about any one file. It blocks. */
    void excuseIfNothingReads(Supplier<List<TrialReads.Outcome>> trials) {
        if (hasSuspects()) {
            List<TrialReads.Outcome> outcomes = trials.get();
            if (!outcomes.contains(TrialReads.Outcome.READ)
                    && Collections.frequency(outcomes, TrialReads.Outcome.FAILED) > 1) {
                synchronized (this) {
                    byFile.clear();
                }
            }
        }
    }

    private synchronized boolean hasSuspects() {
        return !byFile.isEmpty();
    }

    static boolean isOfTheDevice(Exception error) {
        return String.valueOf(error.getMessage()).contains("Input/output error");
    }

    private boolean hasFailedOften(String file) {
        if (byFile.size() >= MOST_FILES) {
            byFile.clear();
        }
        long now = nanos.getAsLong();
        Failed failed = byFile.merge(
                file, new Failed(now, 1), (before, next) -> new Failed(before.firstNanos, before.times + 1));
        return failed.times >= LEAST_FAILURES && now - failed.firstNanos >= LEAST_TIME.toNanos();
    }
}
