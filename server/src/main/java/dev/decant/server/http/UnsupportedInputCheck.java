package dev.decant.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import java.nio.charset.Charset;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Refuses whatever a request asks for that its route would not do, so that nothing is silently ignored. */
final class UnsupportedInputCheck {
    /** A read may answer the others with all that is there now. That is always right, and its 200 says so. */
    private static final List<String> READ_CONDITIONS = List.of("If-Match", "If-Unmodified-Since");

    private static final List<String> WRITE_CONDITIONS =
            List.of("If-Match", "If-Unmodified-Since", "If-None-Match", "If-Modified-Since", "If-Range");

    /** Each has a body or a method mean something else than it would without, or asks for a check of the body. */
    private static final List<String> UNSUPPORTED = List.of(
            "Content-Range",
            "Content-Digest",
            "Repr-Digest",
            "Digest",
            "Content-MD5",
            "X-HTTP-Method-Override",
            "X-HTTP-Method",
            "X-Method-Override");

    /** Any other type is taken for JSON, since many clients send one that they were never asked to. */
    private static final Pattern NOT_A_WHOLE_BODY = Pattern.compile("(?i)[^;]*patch|\\s*multipart/");

    private static final Pattern MERGE_PATCH = Pattern.compile("(?i)application/merge-patch\\+json\\s*+(;.*+)?");
    private static final Pattern CHARSET = Pattern.compile("(?i);\\s*+charset\\s*+=\\s*+\"?+([^\";\\s,]*+)");

    private static final String ASCII =
            IntStream.range(0, 128).mapToObj(Character::toString).collect(joining());

    /** Of two that differ, a proxy may have gone by the other. */
    private static final List<String> SINGLE = List.of("Authorization", "Host", ApiCall.IDEMPOTENCY_KEY);

    private static final Pattern NO_FIELDS = Pattern.compile("\\s*+(?:\\{\\s*+}|null)?\\s*+");

    private static final List<AsciiString> USUAL = Stream.of(
                    "host",
                    "authorization",
                    "content-length",
                    "content-type",
                    "user-agent",
                    "accept",
                    "accept-encoding",
                    "connection",
                    "decant-site",
                    "decant-time",
                    "decant-key-digest",
                    "decant-beside")
            .map(AsciiString::of)
            .toList();

    private UnsupportedInputCheck() {}

    /** If not, nobody can say where the body ends, and so where the next request begins. */
    static boolean isFramedPlainly(HttpRequest head) {
        HttpHeaders headers = head.headers();
        return !headers.contains(HttpHeaderNames.TRANSFER_ENCODING)
                || (head.protocolVersion().equals(HttpVersion.HTTP_1_1)
                        && String.join(",", headers.getAll(HttpHeaderNames.TRANSFER_ENCODING))
                                .equalsIgnoreCase("chunked"));
    }

    static void refuse(Route route, RequestTarget target, HttpHeaders headers, byte[] body) {
        refuseParameters(route.queryParameters(), target.parameterNames());
        if (!hasOnlyUsual(headers)) {
            refuseHeaders(route, headers);
            refuseCharsets(headers, body);
        }
        if (!route.takesBody()
                && body.length > 0
                && !NO_FIELDS.matcher(new String(body, ISO_8859_1)).matches()) {
            throw Problem.invalid("invalid-body", "this call takes no body");
        }
    }

    /** Most requests have a few headers that nothing below refuses. One look at each is cheaper than twenty searches for others. */
    private static boolean hasOnlyUsual(HttpHeaders headers) {
        int seen = 0;
        for (Iterator<Map.Entry<CharSequence, CharSequence>> all = headers.iteratorCharSequence(); all.hasNext(); ) {
            Map.Entry<CharSequence, CharSequence> header = all.next();
            int kind = 0;
            while (kind < USUAL.size() && !USUAL.get(kind).contentEqualsIgnoreCase(header.getKey())) {
                kind++;
            }
            if (kind == USUAL.size()
                    || (seen & (1 << kind)) != 0
                    || (USUAL.get(kind).equals(HttpHeaderNames.CONTENT_TYPE)
                            && !HttpHeaderValues.APPLICATION_JSON.contentEquals(header.getValue()))) {
                return false;
            }
            seen |= 1 << kind;
        }
        return true;
    }

    private static void refuseParameters(List<String> known, List<String> given) {
        for (int i = 0; i < given.size(); i++) {
            String name = given.get(i);
            if (!known.contains(name)) {
                String taken = known.isEmpty() ? "no query parameters" : "only " + String.join(", ", known);
                throw Problem.invalid("invalid-query", "remove \"" + name + "\": this call takes " + taken);
            }
            if (given.indexOf(name) < i) {
                throw Problem.invalid("invalid-query", "give \"" + name + "\" only once");
            }
        }
    }

    /** Never a 412, on which a client would read again and retry for ever. */
    private static void refuseHeaders(Route route, HttpHeaders headers) {
        for (String condition : route.method().equals(HttpMethod.GET) ? READ_CONDITIONS : WRITE_CONDITIONS) {
            if (!headers.contains(condition)) {
                continue;
            }
            if (!route.takesConditions() || !condition.endsWith("-Match")) {
                throw Problem.invalid(
                        "unsupported-condition", "remove " + condition + ": this call does not act on it");
            }
            if (headers.getAll(condition).size() > 1) {
                throw Problem.invalid("unsupported-condition", "give " + condition + " only once");
            }
        }
        for (String name : UNSUPPORTED) {
            if (headers.contains(name)) {
                throw Problem.invalid("unsupported-header", "remove " + name + ": this server does not act on it");
            }
        }
        if (!route.method().equals(HttpMethod.GET) && headers.contains(HttpHeaderNames.RANGE)) {
            throw Problem.invalid("unsupported-header", "remove Range: no call changes a part of anything");
        }
        for (String name : SINGLE) {
            List<String> values = headers.getAll(name);
            if (values.size() > 1 && !values.stream().allMatch(values.get(0)::equals)) {
                throw Problem.invalid("unsupported-header", "give " + name + " only once");
            }
        }
        for (String expectation : headers.getAll(HttpHeaderNames.EXPECT)) {
            if (!expectation.isEmpty() && !expectation.equalsIgnoreCase("100-continue")) {
                throw Problem.invalid("unsupported-header", "remove Expect: this server meets only 100-continue");
            }
        }
        for (String coding : headers.getAll(HttpHeaderNames.CONTENT_ENCODING)) {
            if (!coding.isEmpty() && !coding.equalsIgnoreCase("identity")) {
                throw Problem.invalid("unsupported-header", "remove Content-Encoding, and send the body as it is");
            }
        }
        for (String type : headers.getAll(HttpHeaderNames.CONTENT_TYPE)) {
            if (NOT_A_WHOLE_BODY.matcher(type).lookingAt()
                    && !(route.method().equals(HttpMethod.PATCH)
                            && MERGE_PATCH.matcher(type).matches())) {
                throw Problem.invalid(
                        "unsupported-header",
                        "send a whole body as application/json, or a PATCH as application/merge-patch+json");
            }
        }
        if (route.actsOnEveryRepeat() && headers.contains(ApiCall.IDEMPOTENCY_KEY)) {
            throw Problem.invalid(
                    "unsupported-header", "remove Idempotency-Key: this call takes effect each time that it is sent");
        }
    }

    /** Some libraries name ISO-8859-1 unasked. That does no harm to a body that reads the same in it. */
    private static void refuseCharsets(HttpHeaders headers, byte[] body) {
        for (String type : headers.getAll(HttpHeaderNames.CONTENT_TYPE)) {
            for (Matcher named = CHARSET.matcher(type); named.find(); ) {
                if (body.length > 0 && !readsAsInUtf8(body, named.group(1))) {
                    throw Problem.invalid("unsupported-header", "send the body in UTF-8, and name no other charset");
                }
            }
        }
    }

    private static boolean readsAsInUtf8(byte[] body, String charsetName) {
        try {
            Charset charset = Charset.forName(charsetName);
            return charset.equals(UTF_8)
                    || (new String(ASCII.getBytes(UTF_8), charset).equals(ASCII)
                            && IntStream.range(0, body.length).allMatch(i -> body[i] >= 0));
        } catch (IllegalArgumentException unknown) {
            return false;
        }
    }
}
