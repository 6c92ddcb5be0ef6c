package dev.decant.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.util.List;
import java.util.regex.Pattern;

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

    private static final Pattern NO_FIELDS = Pattern.compile("\\s*+(?:\\{\\s*+}|null)?\\s*+");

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
        refuseHeaders(route, headers);
        if (!route.takesBody()
                && body.length > 0
                && !NO_FIELDS.matcher(new String(body, ISO_8859_1)).matches()) {
            throw Problem.invalid("invalid-body", "this call takes no body");
        }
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
            if (headers.contains(condition)) {
                throw Problem.invalid(
                        "unsupported-condition",
                        "remove " + condition + ": every site takes writes by itself, with no consensus,"
                                + " so no server can promise that a condition still holds");
            }
        }
        for (String name : UNSUPPORTED) {
            if (headers.contains(name)) {
                throw Problem.invalid("unsupported-header", "remove " + name + ": this server does not act on it");
            }
        }
        for (String coding : headers.getAll(HttpHeaderNames.CONTENT_ENCODING)) {
            if (!coding.isEmpty() && !coding.equalsIgnoreCase("identity")) {
                throw Problem.invalid("unsupported-header", "remove Content-Encoding, and send the body as it is");
            }
        }
        for (String type : headers.getAll(HttpHeaderNames.CONTENT_TYPE)) {
            if (NOT_A_WHOLE_BODY.matcher(type).lookingAt()) {
                throw Problem.invalid(
                        "unsupported-header", "send the whole body as application/json: no call patches or merges");
            }
        }
        if (route.actsOnEveryRepeat() && headers.contains(ApiCall.IDEMPOTENCY_KEY)) {
            throw Problem.invalid(
                    "unsupported-header", "remove Idempotency-Key: this call takes effect each time that it is sent");
        }
    }
}
