package dev.decant.server.http;

import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.documents.NotYet;
import dev.decant.protocol.port.Overloaded;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.CorruptRow;
import dev.decant.protocol.row.UnknownCellKind;
import dev.decant.server.json.Json;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** An answer other than 2xx (RFC 9457). A 4xx may be raised only while nothing has changed. */
public final class Problem extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int status;
    private final String code;
    private long retryAfterSeconds = 1;
    private @Nullable String home;

    /** The code is stable, and the detail says what to change. */
    public Problem(int status, String code, @Nullable String detail) {
        this(status, code, detail, null);
    }

    private Problem(int status, String code, @Nullable String detail, @Nullable Throwable cause) {
        super(detail, cause, false, false);
        this.status = status;
        this.code = code;
    }

    public static Problem invalid(String code, @Nullable String detail) {
        return new Problem(400, code, detail);
    }

    public static Problem overloaded(String what) {
        return new Problem(429, "overloaded", "this server has too many " + what + ": send it again in a second");
    }

    public static Problem of(Throwable failure) {
        if (failure instanceof CompletionException && failure.getCause() != null) {
            return of(failure.getCause());
        } else if (failure instanceof Problem problem) {
            return problem;
        } else if (failure instanceof RequestRefused refusal) {
            Problem refused = new Problem(statusOf(refusal.kind()), refusal.code(), refusal.getMessage());
            refused.home = refusal.home().orElse(null);
            return refused;
        } else if (failure instanceof Overloaded) {
            return overloaded(String.valueOf(failure.getMessage()));
        } else if (Unavailable.Reason.of(failure) == Unavailable.Reason.PENDING) {
            return new Problem(503, "write-pending", failure.getMessage());
        } else if (Unavailable.Reason.of(failure) == Unavailable.Reason.RESTORING) {
            return new Problem(503, "restoring", failure.getMessage());
        } else if (failure instanceof Unavailable || failure instanceof UnknownCellKind) {
            return new Problem(503, "unavailable", failure.getMessage());
        } else if (failure instanceof NotYet) {
            return new Problem(503, "not-yet", failure.getMessage());
        } else if (failure instanceof CorruptRow) {
            return new Problem(500, "corrupt-document", failure.getMessage());
        }
        return new Problem(500, "internal-error", "this is a bug; the server's log has it by request id", failure);
    }

    private static int statusOf(RequestRefused.Kind kind) {
        return switch (kind) {
            case INVALID -> 400;
            case NOT_FOUND -> 404;
            case CONFLICT -> 409;
            case GONE -> 410;
            case CONDITION_FAILED -> 412;
            case TOO_LARGE -> 413;
        };
    }

    Problem retryAfter(long seconds) {
        retryAfterSeconds = seconds;
        return this;
    }

    public int status() {
        return status;
    }

    public String code() {
        return code;
    }

    /** See {@link RequestRefused#home}. */
    public Optional<String> home() {
        return Optional.ofNullable(home);
    }

    public Reply reply() {
        return reply(Map.of());
    }

    /** With more members beside the standard ones. */
    public Reply reply(Map<String, ?> extensions) {
        Map<String, Object> body = new LinkedHashMap<>();
        body.put("type", "/docs/#" + code);
        body.put("title", HttpResponseStatus.valueOf(status).reasonPhrase());
        body.put("status", status);
        body.put("code", code);
        body.put("detail", getMessage());
        home().ifPresent(site -> body.put("home", site));
        body.putAll(extensions);
        Reply reply = Reply.of(status, "application/problem+json", Json.write(body));
        return switch (status) {
            case 401 -> reply.with(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
            case 429, 503 -> reply.with(HttpHeaderNames.RETRY_AFTER, Long.toString(retryAfterSeconds));
            default -> reply;
        };
    }
}
