package dev.decant.bulk.wire;

import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLContext;

/**
 * What both ends need to talk. Each proves that it knows the secret, which is itself never sent.
 *
 * @param secrets a caller proves the first. A listener takes any, so that the secret can be changed one process at a time
 */
public record RpcCredentials(List<String> secrets, Optional<SSLContext> tls) {
    private static final int MIN_SECRET_LENGTH = 16;

    public RpcCredentials {
        if (secrets.stream().anyMatch(secret -> secret.length() < MIN_SECRET_LENGTH)) {
            throw new IllegalArgumentException("the bulk secret needs at least " + MIN_SECRET_LENGTH + " characters");
        }
    }

    public RpcCredentials(String secret, Optional<SSLContext> tls) {
        this(List.of(secret), tls);
    }

    @Override
    public String toString() {
        return tls.isPresent() ? "a secret, over TLS" : "a secret, without TLS";
    }
}
