package dev.decant.bulk.wire;

/** Where a {@link Listener} is. */
public record Address(String host, int port) {
    /** The reverse of {@link #toString}. */
    public static Address parse(String text) {
        int colon = text.lastIndexOf(':');
        return new Address(text.substring(0, colon), Integer.parseInt(text.substring(colon + 1)));
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
