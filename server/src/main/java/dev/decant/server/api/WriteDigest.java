package dev.decant.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.protocol.rounds.Condition;
import dev.decant.server.http.Problem;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Locale;

/**
 * The SHA-256 by which a client names the one write that a reservation is for. It covers the line {@code OP IF-MATCH IF-NONE-MATCH TTL},
 * with a {@code -} for each that is absent and the time in milliseconds, and then the document's bytes.
 */
public record WriteDigest(byte[] bytes) {
    static final String NAME = "digest";

    private static final int DIGITS = 64;
    private static final String ABSENT = "-";

    static WriteDigest parse(String text) {
        if (text.length() != DIGITS || !isLowerHex(text)) {
            throw Problem.invalid("invalid-digest", "give the write's SHA-256 as 64 hexadecimal digits, in lower case");
        }
        return new WriteDigest(HexFormat.of().parseHex(text));
    }

    /** A pattern takes as long over these digits as SHA-256 over a document of 1 KB. */
    private static boolean isLowerHex(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (!HexFormat.isHexDigit(text.charAt(i))) {
                return false;
            }
        }
        return text.equals(text.toLowerCase(Locale.ROOT));
    }

    public static WriteDigest of(WriteRequest write) {
        Condition condition = write.condition();
        String line = String.join(
                " ",
                write.kind().name().toLowerCase(Locale.ROOT),
                switch (condition.kind()) {
                    case VERSION -> condition.version();
                    case PRESENT -> "*";
                    case ALWAYS, ABSENT -> ABSENT;
                    case UNCHANGED -> throw new IllegalArgumentException("no client can set that condition");
                },
                condition.equals(Condition.ABSENT) ? "*" : ABSENT,
                write.ttl().map(it -> Long.toString(it.toMillis())).orElse(ABSENT));
        try {
            MessageDigest sha = MessageDigest.getInstance("SHA-256");
            sha.update((line + "\n").getBytes(UTF_8));
            return new WriteDigest(sha.digest(write.text()));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
