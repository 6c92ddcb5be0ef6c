package dev.decant.cli.file;

/** A record that cannot be imported, and after which the rest of its file can still be read. */
final class BadRecord extends RuntimeException {
    private static final long serialVersionUID = 1L;
    private final long line;
    private final byte[] bytes;

    BadRecord(String message, long line, byte[] bytes) {
        super(message, null, false, false);
        this.line = line;
        this.bytes = bytes;
    }

    long line() {
        return line;
    }

    byte[] bytes() {
        return bytes;
    }
}
