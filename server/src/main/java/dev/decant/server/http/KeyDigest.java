package dev.decant.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.store.port.Digests;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import java.util.Optional;
import java.util.function.Supplier;

/** A proxy may tidy a path, and so turn the key {@code p//y} into {@code p/y}. Clients name the key in a header too, which proxies leave alone. */
final class KeyDigest {
    private static final AsciiString HEADER = AsciiString.cached("decant-key-digest");

    private KeyDigest() {}

    /** @param key empty if the call has none, as when the key {@code ..} has led to another call */
    static void check(HttpHeaders headers, Supplier<Optional<String>> key) {
        String named = headers.get(HEADER);
        if (named != null
                && key.get()
                        .filter(it -> Digests.of(it.getBytes(UTF_8)).equals(named))
                        .isEmpty()) {
            throw Problem.invalid(
                    "key-altered",
                    "the path does not have the key that Decant-Key-Digest names: set up the proxy in between to pass paths"
                            + " unchanged. In nginx, proxy_pass must have no path, not even a last slash");
        }
    }
}
