package dev.decant.protocol.support;

import dev.decant.protocol.RequestRefused;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * Keeps a late try of an operator's command from undoing the next. The caller first asks for a <em>generation</em> of the row that it will
 * replace, and sends that with every try. All tries then write the same stamp, just above it, and any later command gets a generation of at
 * least that stamp. So a late try loses whatever the clocks show, even if it stalls between its read and its write.
 */
public final class Generations {
    /** More than any clock is wrong by. A stamp that a caller could raise at will might leave no room above it. */
    private static final Duration MOST_AHEAD = Duration.ofDays(36_500);

    private Generations() {}

    /** The clock decides between commands that have not heard of each other, as on either side of a cut. */
    public static long of(long stamp, long wallMicros) {
        return Math.max(stamp, wallMicros);
    }

    /** @param given empty for a caller that sends only one try */
    public static long forCall(OptionalLong given, long stamp, long wallMicros) {
        if (given.orElse(0) > Math.max(stamp, wallMicros + MOST_AHEAD.toMillis() * 1000)) {
            throw new RequestRefused(
                    RequestRefused.Kind.INVALID, "invalid-generation", "no server has given that generation");
        }
        return given.orElse(of(stamp, wallMicros));
    }

    public static RequestRefused overtaken(String what) {
        return new RequestRefused(
                RequestRefused.Kind.CONFLICT,
                "changed-meanwhile",
                what + " has been changed since this call's generation was given, so the call changes nothing");
    }
}
