package dev.decant.upgrade.cql;

import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to reach a ring.
 *
 * @param contactPoints {@code host:port} of some of this site's nodes
 * @param username null, like the password and {@code tls}, where the ring asks for none
 * @param bulk null for a stock ring. Its content is of no use any more
 */
public record RingConfig(
        List<String> contactPoints,
        @Nullable String username,
        @Nullable String password,
        @Nullable Tls tls,
        @Nullable Object bulk) {
    /**
     * Paths of PEM files. A node's certificate must name its address.
     *
     * @param certificate null, like the key, unless the nodes ask clients for one
     */
    public record Tls(
            String trustedCertificates,
            @Nullable String certificate,
            @Nullable String key) {
        public Tls {
            if (trustedCertificates == null) {
                throw new IllegalArgumentException("a ring's tls needs trustedCertificates");
            }
            if ((certificate == null) != (key == null)) {
                throw new IllegalArgumentException("give a ring's tls both a certificate and a key, or neither");
            }
        }
    }

    public RingConfig {
        if (contactPoints == null || contactPoints.isEmpty()) {
            throw new IllegalArgumentException("a ring needs contactPoints");
        }
        for (String point : contactPoints) {
            if (!point.matches(".+:\\d{1,5}")) {
                throw new IllegalArgumentException("a contact point is HOST:PORT, not \"" + point + "\"");
            }
        }
        if ((username == null) != (password == null)) {
            throw new IllegalArgumentException("give a ring both a username and a password, or neither");
        }
    }

    boolean isStock() {
        return bulk == null;
    }

    List<InetSocketAddress> addresses() {
        return contactPoints.stream().map(RingConfig::address).toList();
    }

    private static InetSocketAddress address(String point) {
        int colon = point.lastIndexOf(':');
        return new InetSocketAddress(point.substring(0, colon), Integer.parseInt(point.substring(colon + 1)));
    }

    /** Leaves the password out, so that it reaches no log. */
    @Override
    public String toString() {
        return String.join(",", contactPoints);
    }
}
