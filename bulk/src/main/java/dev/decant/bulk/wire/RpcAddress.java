package dev.decant.bulk.wire;

/** Where an {@link RpcServer} is. */
public record RpcAddress(String host, int port) {
    /** The reverse of {@link #toString}. */
    public static RpcAddress parse(String text) {
        int colon = text.lastIndexOf(':');
        return new RpcAddress(text.substring(0, colon), Integer.parseInt(text.substring(colon + 1)));
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
