package dev.decant.lab.history;

/** What a client did to a document. */
public enum Verb {
    GET,
    /** A row of a scan, or a key that a finished scan left out. */
    SCAN,
    PUT,
    DELETE,
    /** A put whose body is not JSON, and which must be refused. */
    BAD_PUT;

    public boolean writes() {
        return this != GET && this != SCAN;
    }
}
