package dev.decant.protocol;

import dev.decant.protocol.row.Coded;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A request was refused, and nothing changed. The code is stable; the message says what to change. */
public final class RequestRefused extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final String OVERTAKEN = "reservation-overtaken";

    public enum Kind implements Coded {
        INVALID(1),
        NOT_FOUND(2),
        CONFLICT(3),
        GONE(10),
        CONDITION_FAILED(5),
        TOO_LARGE(6);

        private final int code;

        Kind(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }
    }

    private final Kind kind;
    private final String code;
    private final @Nullable String home;

    public RequestRefused(Kind kind, String code, String message) {
        this(kind, code, message, null);
    }

    private RequestRefused(Kind kind, String code, String message, @Nullable String home) {
        super(message, null, false, false);
        this.kind = kind;
        this.code = code;
        this.home = home;
    }

    public static RequestRefused notHome(String home) {
        return new RequestRefused(
                Kind.CONFLICT,
                "not-home",
                "only site " + home + " decides this table's conditions: send the write to a server there",
                home);
    }

    public static RequestRefused noTable(String table) {
        return new RequestRefused(
                Kind.NOT_FOUND, "table-not-found", "there is no table " + table + ", or it is not ready yet");
    }

    public static RequestRefused reservationReused() {
        return new RequestRefused(
                Kind.CONFLICT, "reservation-reused", "another request has had this reservation: take a new one");
    }

    public static RequestRefused reservationOvertaken() {
        return new RequestRefused(
                Kind.CONDITION_FAILED,
                OVERTAKEN,
                "a patch or conditional write of this key has come since the reservation, so no try with it takes effect: take a new one");
    }

    public static boolean isOvertaken(Throwable failure) {
        return failure instanceof RequestRefused refusal && refusal.code.equals(OVERTAKEN);
    }

    public static RequestRefused noDocument() {
        return new RequestRefused(Kind.NOT_FOUND, "document-not-found", "the table has no document with this key");
    }

    public static RequestRefused reservationExpired() {
        return new RequestRefused(
                Kind.GONE,
                "reservation-expired",
                "this reservation is too old: read the document to see whether an earlier try took effect");
    }

    /** The site that would take the request, if that is why this one does not. */
    public Optional<String> home() {
        return Optional.ofNullable(home);
    }

    public Kind kind() {
        return kind;
    }

    public String code() {
        return code;
    }
}
