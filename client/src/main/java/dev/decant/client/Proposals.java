package dev.decant.client;

import java.net.http.HttpResponse;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Makes the versions of single writes from the site's time, so that a write needs no reservation before its first try. The server
 * checks each, so a wrong one costs only a request.
 *
 * <p>If a first try goes unanswered, and another write to its key comes before the second, nobody can tell whether it took
 * effect. So keys that others are writing too get reservations.
 */
final class Proposals {
    private static final Pattern CLOCK = Pattern.compile("([0-9a-f]{8})\\.([0-9]{1,18})");
    private static final long READING_LASTS_NANOS = Duration.ofSeconds(15).toNanos();
    private static final long READING_IS_NEW_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long SHARED_FOR_NANOS = Duration.ofMinutes(1).toNanos();

    /**
     * A reading overstates the time by up to its round trip. A try whose version is far ahead could be held up until it is on time,
     * and would then undo the writes that came meanwhile. With drift and the next, this keeps a version within 50 ms.
     */
    private static final long SLOWEST_READING_NANOS = Duration.ofMillis(40).toNanos();

    private static final long OWN_LEAD_MICROS = 5_000;

    /** Until then the caller's next write might not go above the proposal. */
    private static final Duration FAILS_NO_SOONER = Duration.ofMillis(100);

    /** This machine's clock may run slow by one part in so many. */
    private static final int DRIFT = 5_000;

    private static final int KEYS_KEPT = 4096;

    /** The site's time was at most {@code micros} at {@code nanos}, when the request that showed it had yet to leave. */
    private record Reading(String stamp, long micros, long nanos) {
        long latestAt(long now) {
            long passed = (now - nanos) / 1000;
            return micros + passed + passed / DRIFT + 1;
        }
    }

    private final class Writers {
        int underWay;
        String ownVersion = "";
        long sharedUntil = clock.getAsLong();
    }

    private final Map<String, Writers> byKey = new LinkedHashMap<>(16, 0.75f, true);
    private @Nullable Reading reading;
    private final LongSupplier clock;

    Proposals(LongSupplier clock) {
        this.clock = clock;
    }

    /** One write, from its start until it is over. */
    final class Write {
        private final Writers writers;
        private final long began = clock.getAsLong();
        private String stamp = "";
        private long micros;
        private boolean hasEnded;

        Write(String key) {
            synchronized (Proposals.this) {
                writers = byKey.computeIfAbsent(key, first -> new Writers());
                if (byKey.size() > KEYS_KEPT) {
                    byKey.remove(byKey.keySet().iterator().next());
                }
                if (writers.underWay++ > 0) {
                    share();
                }
                long now = clock.getAsLong();
                if (reading != null && now - reading.nanos < READING_LASTS_NANOS && now - writers.sharedUntil >= 0) {
                    micros = Math.max(reading.latestAt(now), microsOf(writers.ownVersion) + 1);
                    stamp = micros - reading.latestAt(now) <= OWN_LEAD_MICROS ? reading.stamp : "";
                }
            }
        }

        /** None if the write is to be reserved. */
        Optional<String> propose(byte @Nullable [] document) {
            return stamp.isEmpty()
                    ? Optional.empty()
                    : Optional.of(stamp + "." + micros + "."
                            + HexFormat.of()
                                    .toHexDigits(ThreadLocalRandom.current().nextLong()) + "."
                            + HexFormat.of().formatHex(sha256(document == null ? new byte[0] : document)));
        }

        void heard(HttpResponse<?> response) {
            Optional<Matcher> shown = response.headers()
                    .firstValue("Decant-Clock")
                    .map(CLOCK::matcher)
                    .filter(Matcher::matches);
            long replaced =
                    response.headers().firstValueAsLong("Decant-Replaced").orElse(0);
            synchronized (Proposals.this) {
                shown.filter(it -> clock.getAsLong() - began <= SLOWEST_READING_NANOS)
                        .ifPresent(it -> learn(new Reading(it.group(1), Long.parseLong(it.group(2)), began)));
                if (replaced > 0
                        && replaced != microsOf(writers.ownVersion)
                        && micros - replaced < SHARED_FOR_NANOS / 1000) {
                    share();
                }
            }
        }

        /** Whether a reservation will do where the proposal did not. A server of an earlier release knows no such parameter. */
        boolean isDeclinedBy(DecantException.Refused refusal) {
            synchronized (Proposals.this) {
                if (refusal.code().equals("proposal-overtaken")) {
                    share();
                } else if (refusal.code().equals("proposal-mistimed")
                        || refusal.code().equals("invalid-query")) {
                    reading = null;
                } else {
                    return false;
                }
                return true;
            }
        }

        /** Done once time has passed the proposed version. */
        CompletableFuture<Void> passed() {
            long left = FAILS_NO_SOONER.toNanos() - (clock.getAsLong() - began);
            return CompletableFuture.runAsync(() -> {}, CompletableFuture.delayedExecutor(left, TimeUnit.NANOSECONDS));
        }

        void ended(@Nullable String version) {
            synchronized (Proposals.this) {
                if (!hasEnded) {
                    hasEnded = true;
                    writers.underWay--;
                    writers.ownVersion = version == null ? "" : version;
                }
            }
        }

        private void share() {
            writers.sharedUntil = clock.getAsLong() + SHARED_FOR_NANOS;
        }
    }

    /** A slow request overstates the time, so the lesser of two recent readings is the better. */
    private void learn(Reading next) {
        if (reading == null
                || next.nanos - reading.nanos > READING_IS_NEW_NANOS
                || next.micros < reading.latestAt(next.nanos)) {
            reading = next;
        }
    }

    private static long microsOf(String version) {
        return version.length() < 16 ? 0 : HexFormat.fromHexDigitsToLong(version, 0, 16);
    }

    static byte[] sha256(byte[] bytes) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(bytes);
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }
}
