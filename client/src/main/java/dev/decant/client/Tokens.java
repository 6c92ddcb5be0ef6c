package dev.decant.client;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Who may call, and the record of what operators did. */
public final class Tokens {
    private final Transport transport;

    /**
     * A token's rights.
     *
     * @param role {@code reader}, {@code writer} or {@code operator}
     * @param prefix it reaches only tables whose names start so
     * @param rate requests a second in each site, or null for any number
     * @param expiresAt null for never
     * @param token the secret, in the answer to {@link #create} and never again
     * @param everywhere in the answers to {@link #create} and {@link #revoke}: whether every site has heard
     */
    public record Token(
            String id,
            String name,
            String role,
            String prefix,
            Integer rate,
            String createdAt,
            String createdBy,
            String expiresAt,
            boolean revoked,
            String token,
            Boolean everywhere) {}

    /** One call by an operator; its {@code status} is null if the outcome was never recorded. */
    public record Action(
            String at,
            String actor,
            String action,
            String table,
            String request,
            Integer status,
            String requestId,
            String server) {}

    Tokens(Transport transport) {
        this.transport = transport;
    }

    /** The prefix may be null for all tables, and the lifetime for ever. */
    public Call<Token> create(String name, String role, String prefix, Duration lifetime) {
        return create(name, role, prefix, lifetime, null);
    }

    /** With a rate: the requests a second that it may make in each site. A batch's ops count, and so does each 4 KiB. */
    public Call<Token> create(String name, String role, String prefix, Duration lifetime, @Nullable Integer rate) {
        record Rights(
                String name,
                String role,
                String prefix,
                @Nullable String expiresIn,
                @Nullable Integer rate) {}
        return transport.call(
                Request.post("tokens").body(new Rights(name, role, prefix, Request.spell(lifetime), rate)),
                Token.class);
    }

    public Call<List<Token>> list() {
        record All(List<Token> tokens) {}
        return transport.call(Request.get("tokens"), All.class).map(All::tokens);
    }

    /** The busiest first, each named as in the audit record. */
    public Call<List<Busiest>> top(Busiest.By by, int limit) {
        return Busiest.of(transport, "tokens", by, limit);
    }

    public Call<Token> revoke(String id) {
        return transport.call(Request.delete("tokens", id), Token.class);
    }

    /** What operators did to a table, or to anything for null, newest first. */
    public Listing<Action> audit(String table) {
        return new Listing<>(transport, Request.get("audit").query("table", table), "entries", Action.class);
    }
}
