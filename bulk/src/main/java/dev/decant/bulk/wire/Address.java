package dev.decant.bulk.wire;

/** Where a {@link Listener} is. */
public record Address(String host, int port) {
    @Override
    public String toString() {
        return host + ":" + port;
    }
}
