package dev.decant.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.net.URLEncoder;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What to send, to whichever server.
 */
record Request(String method, String target, byte @Nullable [] content, Map<String, String> headers, Effect effect) {
    private static final Pattern WAIT = Pattern.compile("[?&]wait=([0-9]{1,9})ms$");

    /** What a try does that arrives. */
    enum Effect {
        NONE,
        /** The same as any other try of the call. */
        REPEATABLE,
        /** Likewise, by a reservation. */
        RESERVED,
        /** Each is a write of its own, so none may follow one that may have arrived. */
        UNREPEATABLE
    }

    static Request get(String... path) {
        return of("GET", path);
    }

    static Request put(String... path) {
        return of("PUT", path);
    }

    static Request delete(String... path) {
        return of("DELETE", path);
    }

    static Request patch(String... path) {
        return of("PATCH", path);
    }

    static Request post(String... path) {
        return of("POST", path);
    }

    /** Adds a query parameter, unless its value is null. */
    Request query(String name, @Nullable Object value) {
        if (value == null) {
            return this;
        }
        String pair = (target.contains("?") ? "&" : "?") + name + "=" + encode(value.toString());
        return new Request(method, target + pair, content, headers, effect);
    }

    Request body(Object value) {
        return content(Json.write(value));
    }

    Request content(byte[] json) {
        return new Request(method, target, json, headers, effect);
    }

    Request idempotencyKey(String key) {
        return header("Idempotency-Key", key);
    }

    /** For a request with that key in its path. The server then refuses a path that a proxy has tidied. */
    Request naming(String key) {
        return header("Decant-Key-Digest", HexFormat.of().formatHex(ServerHints.sha256(key.getBytes(UTF_8))));
    }

    Request header(String name, String value) {
        Map<String, String> all = new TreeMap<>(headers);
        all.put(name, value);
        return new Request(method, target, content, all, effect);
    }

    Request with(Effect other) {
        return new Request(method, target, content, headers, other);
    }

    boolean changesSomething() {
        return effect != Effect.NONE;
    }

    /** Whether the server may have to read the whole catalog, or thousands of tables, or outwait a lease, before it answers. */
    boolean isSurvey() {
        return target.startsWith("/v1/plans")
                || target.startsWith("/v1/placements")
                || (target.startsWith("/v1/tables?") && (target.contains("sort=") || target.contains("node=")))
                || (changesSomething() && target.matches("/v1/tables/[^/]+/reverts.*"))
                || (changesSomething()
                        && target.startsWith("/v1/batches")
                        && target.matches("/v1/batches(/[^/]+/(rollback|expire))?"));
    }

    /** Lets the server hold the answer back for so long. It must be the last parameter. */
    Request waiting(Duration wait) {
        return query("wait", spell(wait));
    }

    long waitMillis() {
        if (!target.endsWith("ms")) {
            return 0;
        }
        Matcher wait = WAIT.matcher(target);
        return wait.find() ? Long.parseLong(wait.group(1)) : 0;
    }

    /** A duration as the API spells it, or null for null. */
    static @Nullable String spell(@Nullable Duration duration) {
        return duration == null ? null : duration.toMillis() + "ms";
    }

    /** Java would send half a surrogate pair as '?', and so silently name another key or change a document. */
    static String wellFormed(String text) {
        for (int at = 0; at < text.length(); at++) {
            if (Character.isSurrogate(text.charAt(at)) && !Character.isSupplementaryCodePoint(text.codePointAt(at++))) {
                throw new IllegalArgumentException("the text has an unpaired surrogate, which UTF-8 cannot carry");
            }
        }
        return text;
    }

    private static Request of(String method, String... path) {
        return new Request(
                method,
                Arrays.stream(path).map(Request::encode).collect(joining("/", "/v1/", "")),
                null,
                Map.of(),
                method.equals("GET") ? Effect.NONE : Effect.REPEATABLE);
    }

    /** Dots are escaped too, or the keys "." and ".." would read as steps in a path. */
    private static String encode(String text) {
        return URLEncoder.encode(wellFormed(text), UTF_8).replace("+", "%20").replace(".", "%2E");
    }
}
