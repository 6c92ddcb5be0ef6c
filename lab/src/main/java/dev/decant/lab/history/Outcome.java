package dev.decant.lab.history;

import dev.decant.protocol.row.Coded;

/** What an answer tells a client. */
public enum Outcome implements Coded {
    DONE(0),
    /** There is no such document. */
    ABSENT(1),
    /** A 4xx: nothing changed. */
    REFUSED(2),
    /** A 429: nothing changed. */
    SHED(3),
    /** A 5xx or no answer: a write may take effect now, later or never. */
    UNKNOWN(4),
    /** The server denied that the table exists. */
    NO_TABLE(5),
    /** A 2xx whose body no client ever wrote for this key, or which breaks the API's form. */
    GARBLED(6);

    private final int code;

    Outcome(int code) {
        this.code = code;
    }

    @Override
    public int code() {
        return code;
    }

    public static Outcome of(int status, String code) {
        if (status / 100 == 2) {
            return DONE;
        }
        if (status / 100 != 4) {
            return UNKNOWN;
        }
        return switch (code) {
            case "document-not-found" -> ABSENT;
            case "table-not-found" -> NO_TABLE;
            default -> status == 429 ? SHED : REFUSED;
        };
    }

    public boolean succeeded() {
        return this == DONE || this == ABSENT;
    }

    /** Whether a write with this outcome may ever be seen. */
    public boolean mayLand() {
        return this == DONE || this == UNKNOWN || this == GARBLED;
    }
}
