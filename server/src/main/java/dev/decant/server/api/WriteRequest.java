package dev.decant.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.mover.config.Durations;
import dev.decant.protocol.rounds.Change;
import dev.decant.protocol.rounds.Condition;
import dev.decant.protocol.row.JsonMembers;
import dev.decant.server.http.Problem;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A put, delete or patch, as a single call or a batch asks for it.
 *
 * @param text the document or the patch, which has been checked. Empty for a delete
 */
public record WriteRequest(Change.Kind kind, Condition condition, byte[] text, Optional<Duration> ttl) {
    static final String TTL = "ttl";
    private static final String ANY = "*";

    /** @param document null to delete */
    public static WriteRequest plain(byte @Nullable [] document) {
        return new WriteRequest(
                document == null ? Change.Kind.DELETE : Change.Kind.PUT,
                Condition.ALWAYS,
                document == null ? new byte[0] : document,
                Optional.empty());
    }

    /** The conditions are bare versions, or a star. Any thread may call it. */
    static WriteRequest of(
            Change.Kind kind,
            byte[] text,
            @Nullable String ifMatch,
            @Nullable String ifNoneMatch,
            @Nullable String ttl) {
        if (ifNoneMatch != null && (kind != Change.Kind.PUT || !ifNoneMatch.equals(ANY) || ifMatch != null)) {
            throw Problem.invalid(
                    "unsupported-condition", "only a put takes If-None-Match, only as *, and not beside If-Match");
        }
        if (ifMatch != null && (ifMatch.isEmpty() || ifMatch.contains("\""))) {
            throw notOneVersion();
        }
        if (kind == Change.Kind.PATCH && new JsonMembers(text).depth() > JsonMembers.DEEPEST_PATCH) {
            throw Problem.invalid(
                    "invalid-document", "a patch's objects may lie at most " + JsonMembers.DEEPEST_PATCH + " deep");
        }
        Condition condition = ifNoneMatch != null
                ? Condition.ABSENT
                : ifMatch == null
                        ? Condition.ALWAYS
                        : ifMatch.equals(ANY) ? Condition.PRESENT : Condition.ofVersion(ifMatch);
        return new WriteRequest(kind, condition, text, ttl == null ? Optional.empty() : Optional.of(life(kind, ttl)));
    }

    private static Duration life(Change.Kind kind, String ttl) {
        Duration life = InputValidation.orInvalid("invalid-ttl", () -> Durations.parse(ttl));
        if (kind != Change.Kind.PUT || life.isZero()) {
            throw Problem.invalid("invalid-ttl", "only a put takes a ttl, and it must be at least 1ms");
        }
        return life;
    }

    /** What {@code If-Match} names. */
    static String unquoted(String header) {
        if (header.equals(ANY)) {
            return ANY;
        }
        if (header.startsWith("W/")) {
            throw Problem.invalid(
                    "unsupported-condition",
                    "If-Match takes no weak ETag. A proxy has put W/ before it, as nginx does when it compresses an answer: turn that off, or leave out the W/");
        }
        if (header.length() < 2 || !header.startsWith("\"") || !header.endsWith("\"") || header.equals("\"*\"")) {
            throw notOneVersion();
        }
        return header.substring(1, header.length() - 1);
    }

    private static Problem notOneVersion() {
        return Problem.invalid(
                "unsupported-condition",
                "give * or one version: in If-Match with the quotes of its ETag, and in a batch without");
    }

    /** A plain write needs no round. */
    boolean isPlain() {
        return kind != Change.Kind.PATCH && condition.equals(Condition.ALWAYS);
    }

    boolean hasTerms() {
        return !isPlain() || ttl.isPresent();
    }

    /** All that it asks for but its text, in words that no document begins with. Empty for a plain write without a ttl. */
    byte[] terms() {
        return !hasTerms()
                ? new byte[0]
                : (kind + " " + condition.kind() + " "
                                + ttl.orElse(Duration.ZERO).toMillis() + " \"" + condition.version() + "\"")
                        .getBytes(UTF_8);
    }
}
