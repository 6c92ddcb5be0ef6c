package dev.decant.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A request's path and query, split but not decoded. A path is never normalized: {@code ..} is a key like any other,
 * {@code %2F} does not end a segment, and {@code +} is a plus. In a query it is a space, as forms and URL libraries write one.
 */
record RequestTarget(String path, List<String> segments, String query) {
    /** More than any route has. The last one keeps the rest, with its slashes. */
    private static final int MOST_SEGMENTS = 8;

    /** Only a plain host and port. A proxy may find another path behind a backslash, a user's name or an empty host. */
    private static final Pattern ORIGIN =
            Pattern.compile("https?://(?:[\\w.~-]++|\\[[\\w:.%-]++])(?::\\d*+)?+(?=[/?]|$)");

    static RequestTarget of(String uri) {
        int start = uri.startsWith("/") ? 0 : endOfOrigin(uri);
        int mark = uri.indexOf('?', start);
        String path = uri.substring(start, mark < 0 ? uri.length() : mark);
        List<String> segments =
                path.startsWith("/") ? Arrays.asList(path.substring(1).split("/", MOST_SEGMENTS)) : List.of();
        return new RequestTarget(path, segments, mark < 0 ? "" : uri.substring(mark + 1));
    }

    private static int endOfOrigin(String uri) {
        Matcher origin = ORIGIN.matcher(uri);
        return origin.lookingAt() ? origin.end() : 0;
    }

    /** One with no value counts as empty, not as absent: a script's unset variable must not widen a request. */
    Optional<String> parameter(String name) {
        if (query.isEmpty()) {
            return Optional.empty();
        }
        return pairs().filter(pair -> pair[0].equals(name))
                .findFirst()
                .map(pair -> pair.length == 1 ? "" : decode(pair[1].replace('+', ' '), name));
    }

    /** As they were sent, with any repeats. */
    List<String> parameterNames() {
        return query.isEmpty() ? List.of() : pairs().map(pair -> pair[0]).toList();
    }

    private Stream<String[]> pairs() {
        return Stream.of(query.split("&")).filter(pair -> !pair.isEmpty()).map(pair -> pair.split("=", 2));
    }

    /** Each character of {@code encoded} is one byte from the wire. */
    static String decode(String encoded, String name) {
        if (isPlain(encoded)) {
            return encoded;
        }
        ByteBuffer bytes = ByteBuffer.allocate(encoded.length());
        try {
            int at = 0;
            while (at < encoded.length()) {
                boolean escaped = encoded.charAt(at) == '%';
                bytes.put((byte) (escaped ? HexFormat.fromHexDigits(encoded, at + 1, at + 3) : encoded.charAt(at)));
                at += escaped ? 3 : 1;
            }
            return UTF_8.newDecoder().decode(bytes.flip()).toString();
        } catch (IllegalArgumentException | IndexOutOfBoundsException | CharacterCodingException e) {
            throw Problem.invalid("invalid-" + name, "write the " + name + " as percent-encoded UTF-8");
        }
    }

    private static boolean isPlain(String encoded) {
        for (int i = 0; i < encoded.length(); i++) {
            if (encoded.charAt(i) == '%' || encoded.charAt(i) > 0x7f) {
                return false;
            }
        }
        return true;
    }
}
