package dev.decant.server.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.decant.server.access.Role;
import dev.decant.server.access.Token;
import dev.decant.server.access.Tokens;
import dev.decant.server.http.ApiCall;
import dev.decant.server.http.Problem;
import dev.decant.server.http.Reply;
import dev.decant.server.http.RouteGroup;
import dev.decant.server.http.Routes;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Only an operator without a prefix gets here, so nobody can hand out more than they have. */
public record TokenRoutes(Tokens tokens) implements RouteGroup {
    /** A token that is to last longer can do without an expiry. */
    private static final Duration LONGEST_INCARNATION = Duration.ofDays(366);

    record Wanted(
            String name,
            Role role,
            String prefix,
            Duration expiresIn,
            @Nullable Integer rate) {
        Wanted {
            prefix = Objects.requireNonNullElse(prefix, "");
            if (name == null || !name.matches("[\\w .:@-]{1,64}")) {
                throw new IllegalArgumentException("give a \"name\" of 1 to 64 letters, digits, spaces or _.:@-");
            }
            if (role == null) {
                throw new IllegalArgumentException("give a \"role\": reader, writer or operator");
            }
            if (rate != null && rate < 1) {
                throw new IllegalArgumentException(
                        "\"rate\" must be at least 1 request a second; leave it out for no limit");
            }
            if (expiresIn != null && (expiresIn.isZero() || expiresIn.compareTo(LONGEST_INCARNATION) > 0)) {
                throw new IllegalArgumentException("\"expiresIn\" must be from 1ms to 366d; leave it out for never");
            }
        }
    }

    record WithSecret(@JsonUnwrapped Token details, String token, boolean everywhere) {}

    record Revocation(@JsonUnwrapped Token details, boolean everywhere) {}

    @Override
    public void addTo(Routes routes) {
        routes.post("/v1/tokens", Role.OPERATOR, this::issue).actingOnEveryRepeat();
        routes.get("/v1/tokens", Role.OPERATOR, this::list);
        routes.delete("/v1/tokens/{id}", Role.OPERATOR, this::revoke);
    }

    private CompletableFuture<Reply> issue(ApiCall call) {
        Wanted wanted = call.body(Wanted.class);
        String prefix = wanted.prefix().isEmpty() ? "" : call.table(wanted.prefix());
        Tokens.Request request = new Tokens.Request(
                wanted.name(), wanted.role(), prefix, Optional.ofNullable(wanted.expiresIn()), wanted.rate());
        return tokens.issue(request, call.grant())
                .thenApply(
                        issued -> Reply.json(201, new WithSecret(issued.token(), issued.secret(), issued.everywhere()))
                                .with(HttpHeaderNames.CACHE_CONTROL, "no-store"));
    }

    private CompletableFuture<Reply> list(ApiCall call) {
        Comparator<Token> byName = Comparator.comparing(Token::name).thenComparing(Token::id);
        return tokens.list()
                .thenApply(all -> Reply.json(
                        200, Map.of("tokens", all.stream().sorted(byName).toList())));
    }

    private CompletableFuture<Reply> revoke(ApiCall call) {
        return tokens.revoke(call.path("id"))
                .thenApply(token -> Reply.json(
                        200,
                        token.map(it -> new Revocation(it.token(), it.everywhere()))
                                .orElseThrow(() -> new Problem(
                                        404,
                                        "token-not-found",
                                        "no site within reach knows a token of that id: list them to find it"))));
    }
}
