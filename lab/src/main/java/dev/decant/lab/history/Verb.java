package dev.decant.lab.history;

import dev.decant.protocol.row.Coded;

/** What a client did to a document. */
public enum Verb implements Coded {
    GET(0),
    /** A row of a scan, or a key that a finished scan left out. */
    SCAN(1),
    PUT(2),
    DELETE(3),
    /** A put whose body is not JSON, and which must be refused. */
    BAD_PUT(4);

    private final int code;

    Verb(int code) {
        this.code = code;
    }

    @Override
    public int code() {
        return code;
    }

    public boolean writes() {
        return this != GET && this != SCAN;
    }
}
