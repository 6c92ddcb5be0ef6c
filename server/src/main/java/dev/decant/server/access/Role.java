package dev.decant.server.access;

/** Each role may do all that those before it may. */
public enum Role {
    /** Reads documents, tables, moves and status. */
    READER,
    /** Also writes documents. */
    WRITER,
    /** Also creates, moves and deletes tables, and hands out tokens. */
    OPERATOR;

    public boolean includes(Role other) {
        return compareTo(other) >= 0;
    }
}
