package dev.decant.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Digests bind a reservation to one write. A cluster refuses them until an upgrade has ended, so after such a refusal the client
 * reserves without them for a while.
 */
final class WriteDigests {
    private static final Duration LEFT_OUT_FOR = Duration.ofMinutes(1);

    private volatile long leftOutUntilNanos = System.nanoTime();

    /** @param ttl as {@link Request#spell} gives it */
    static String of(
            String op, @Nullable String ifMatch, @Nullable String ifNoneMatch, @Nullable String ttl, byte[] document) {
        String line = String.join(
                " ",
                op,
                requireNonNullElse(ifMatch, "-"),
                requireNonNullElse(ifNoneMatch, "-"),
                requireNonNullElse(ttl, "-").replace("ms", ""));
        try {
            MessageDigest sha = MessageDigest.getInstance("SHA-256");
            sha.update((line + "\n").getBytes(UTF_8));
            return HexFormat.of().formatHex(sha.digest(document));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    /** A server of release 0.6.0 answers 400 to what it does not know. */
    static boolean mayBeRefusedBy(int status, @Nullable String code) {
        return status == 400 || "format-level-too-low".equals(code);
    }

    boolean areSent() {
        return System.nanoTime() - leftOutUntilNanos >= 0;
    }

    void leaveOutForAWhile() {
        leftOutUntilNanos = System.nanoTime() + LEFT_OUT_FOR.toNanos();
    }
}
