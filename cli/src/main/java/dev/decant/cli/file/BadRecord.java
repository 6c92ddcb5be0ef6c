package dev.decant.cli.file;

/** A record that cannot be imported, and after which the rest of its file can still be read. */
final class BadRecord extends RuntimeException {
    private static final long serialVersionUID = 1L;
    private final byte[] bytes;

    BadRecord(String message, byte[] bytes) {
        super(message, null, false, false);
        this.bytes = bytes;
    }

    byte[] bytes() {
        return bytes;
    }
}
