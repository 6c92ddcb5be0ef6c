package dev.decant.core;

/** A request was refused, and nothing changed. The code is stable; the message says what to change. */
public final class Refusal extends RuntimeException {
    private static final long serialVersionUID = 1;

    public enum Kind {
        INVALID,
        NOT_FOUND,
        CONFLICT
    }

    private final Kind kind;
    private final String code;

    public Refusal(Kind kind, String code, String message) {
        super(message, null, false, false);
        this.kind = kind;
        this.code = code;
    }

    public static Refusal noTable(String table) {
        return new Refusal(
                Kind.NOT_FOUND, "table-not-found", "there is no table " + table + ", or it is not ready yet");
    }

    public Kind kind() {
        return kind;
    }

    public String code() {
        return code;
    }
}
