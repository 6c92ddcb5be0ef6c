package dev.decant.protocol.documents;

/** This site does not have the version that a read has asked for. It may never have it, if no site wrote it. */
public final class NotYet extends RuntimeException {
    private static final long serialVersionUID = 1;

    NotYet() {
        super("this site does not have that version yet: ask again, or wait longer", null, false, false);
    }
}
