package dev.decant.protocol;

import dev.decant.protocol.row.Coded;

/** A request was refused, and nothing changed. The code is stable; the message says what to change. */
public final class RequestRefused extends RuntimeException {
    private static final long serialVersionUID = 1;

    public enum Kind implements Coded {
        INVALID(1),
        NOT_FOUND(2),
        GONE(10),
        CONFLICT(3);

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

    public RequestRefused(Kind kind, String code, String message) {
        super(message, null, false, false);
        this.kind = kind;
        this.code = code;
    }

    public static RequestRefused noTable(String table) {
        return new RequestRefused(
                Kind.NOT_FOUND, "table-not-found", "there is no table " + table + ", or it is not ready yet");
    }

    public Kind kind() {
        return kind;
    }

    public String code() {
        return code;
    }
}
