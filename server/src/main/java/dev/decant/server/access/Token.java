package dev.decant.server.access;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All that is known of a token but its secret.
 *
 * @param rate see {@link Grant}
 * @param expiresAt null for never
 */
public record Token(
        String id,
        String name,
        Role role,
        String prefix,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer rate,
        Instant createdAt,
        String createdBy,
        @Nullable Instant expiresAt,
        boolean revoked) {
    public Token {
        Objects.requireNonNull(id);
        Objects.requireNonNull(name);
        Objects.requireNonNull(role);
        Objects.requireNonNull(prefix);
    }

    boolean isValidAt(Instant now) {
        return !revoked && (expiresAt == null || now.isBefore(expiresAt));
    }

    Grant grant() {
        return new Grant(name + " (" + id + ")", role, prefix, rate);
    }

    Token revoke() {
        return new Token(id, name, role, prefix, rate, createdAt, createdBy, expiresAt, true);
    }
}
