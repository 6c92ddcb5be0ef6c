package dev.decant.server.access;

import java.time.Instant;
import java.util.Objects;

/** All that is known of a token but its secret. */
public record Token(
        String id, String name, Role role, String prefix, Instant createdAt, String createdBy, boolean revoked) {
    public Token {
        Objects.requireNonNull(id);
        Objects.requireNonNull(name);
        Objects.requireNonNull(role);
        Objects.requireNonNull(prefix);
    }

    Grant grant() {
        return new Grant(name + " (" + id + ")", role, prefix);
    }

    Token revoke() {
        return new Token(id, name, role, prefix, createdAt, createdBy, true);
    }
}
