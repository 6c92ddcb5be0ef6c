package dev.decant.bulk.wire;

import java.util.Optional;
import javax.net.ssl.SSLContext;

/** What both ends need to talk. Each proves that it knows the secret, which is itself never sent. */
public record Access(String secret, Optional<SSLContext> tls) {
    private static final int MIN_SECRET_LENGTH = 16;

    public Access {
        if (secret.length() < MIN_SECRET_LENGTH) {
            throw new IllegalArgumentException("the bulk secret needs at least " + MIN_SECRET_LENGTH + " characters");
        }
    }

    @Override
    public String toString() {
        return tls.isPresent() ? "a secret, over TLS" : "a secret, without TLS";
    }
}
