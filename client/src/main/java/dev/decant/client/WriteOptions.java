package dev.decant.client;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A write's condition, and a put's time to live. A condition holds among the requests of one site, and not between sites. */
public record WriteOptions(
        @Nullable String version,
        boolean onlyIfAbsent,
        @Nullable Duration ttl) {
    public static final WriteOptions NONE = new WriteOptions(null, false, null);

    /** Only if the document has this version, or any for {@code *}. Otherwise it is refused as {@code condition-failed}. */
    public static WriteOptions ifMatch(String version) {
        return new WriteOptions(requireNonNull(version), false, null);
    }

    /** For a put: only if there is no document. Otherwise it is refused as {@code condition-failed}. */
    public static WriteOptions ifAbsent() {
        return new WriteOptions(null, true, null);
    }

    /** For a put: the document is deleted after so long. */
    public static WriteOptions ttl(Duration life) {
        return NONE.andTtl(life);
    }

    public WriteOptions andTtl(Duration life) {
        return new WriteOptions(version, onlyIfAbsent, requireNonNull(life));
    }

    String digestOf(Request write) {
        return WriteDigests.of(
                write.method().toLowerCase(Locale.ROOT),
                version,
                onlyIfAbsent ? "*" : null,
                Request.spell(ttl),
                requireNonNullElse(write.content(), new byte[0]));
    }

    Request applyTo(Request write) {
        Request timed = write.query("ttl", Request.spell(ttl));
        Request matched =
                version == null ? timed : timed.header("If-Match", version.equals("*") ? version : '"' + version + '"');
        return onlyIfAbsent ? matched.header("If-None-Match", "*") : matched;
    }
}
