package dev.decant.lab.history;

/** What an answer tells a client. */
public enum Outcome {
    DONE,
    /** There is no such document. */
    ABSENT,
    /** A 4xx: nothing changed. */
    REFUSED,
    /** A 429: nothing changed. */
    SHED,
    /** A 5xx or no answer: a write may take effect now, later or never. */
    UNKNOWN,
    /** The server denied that the table exists. */
    NO_TABLE,
    /** A 2xx whose body no client ever wrote for this key, or which breaks the API's form. */
    GARBLED;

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
