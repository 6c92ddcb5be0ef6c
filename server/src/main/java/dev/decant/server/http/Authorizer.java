package dev.decant.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.server.access.AuditLog;
import dev.decant.server.access.Grant;
import dev.decant.server.access.Role;
import dev.decant.server.access.Tokens;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import java.time.Instant;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides who gets in, and puts operators' actions on record. */
public record Authorizer(ProtocolLoop loop, String site, String server, Tokens tokens, AuditLog audit) {
    static final String SITE_HEADER = "Decant-Site";

    private static final Logger LOG = LoggerFactory.getLogger("audit");
    private static final Pattern TABLE_NAME = Pattern.compile("[a-z0-9][a-z0-9_.:-]{0,127}");
    private static final String BEARER = "Bearer ";
    private static final int AUDITED_CHARACTERS = 1024;

    /** See {@link Tokens#check}. */
    CompletableFuture<Optional<Grant>> identify(HttpRequest head) {
        String header = head.headers().get(HttpHeaderNames.AUTHORIZATION, "");
        if (!header.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
            throw new Problem(401, "token-missing", "send the header Authorization: Bearer TOKEN");
        }
        return tokens.check(header.substring(BEARER.length()).strip());
    }

    /** Returns the path's table, if it has one, or null. */
    @Nullable
    String authorize(Grant grant, HttpExchange exchange) {
        Route route = exchange.route();
        String wantedSite = exchange.head().headers().get(SITE_HEADER);
        if (wantedSite != null && !wantedSite.equals(site)) {
            throw new Problem(421, "wrong-site", "this server is in " + site + ": use a server of the site you named");
        }
        requireRole(grant, requireNonNull(route.role()));
        String table = exchange.parameter("table").orElse(null);
        if (table != null) {
            return requireTable(grant, table);
        }
        if (!grant.coversAllTables() && !route.checksPrefixItself()) {
            throw forbidden("this call concerns all tables: use a token without a prefix");
        }
        return null;
    }

    static void requireRole(Grant grant, Role role) {
        if (!grant.role().includes(role)) {
            throw forbidden("use a token whose role is " + role.name().toLowerCase(Locale.ROOT));
        }
    }

    static String requireTable(Grant grant, @Nullable String name) {
        if (name == null || !TABLE_NAME.matcher(name).matches()) {
            throw Problem.invalid("invalid-table", "a table's name must match " + TABLE_NAME);
        }
        if (!grant.covers(name)) {
            throw forbidden("this token is only for tables whose names begin with " + grant.prefix());
        }
        return name;
    }

    private static Problem forbidden(String detail) {
        return new Problem(403, "forbidden", detail);
    }

    /** The record comes first: an action that cannot be recorded is not taken. */
    CompletableFuture<Reply> answerOnRecord(HttpExchange exchange, ApiCall call) {
        AuditLog.Entry begun = new AuditLog.Entry(
                Instant.ofEpochMilli(loop.wallMicros() / 1000),
                call.grant().actor(),
                clip(exchange.head().method() + " " + exchange.head().uri()),
                exchange.table(),
                clip(new String(call.body(), 0, Math.min(call.body().length, 4 * AUDITED_CHARACTERS), UTF_8)),
                null,
                exchange.id(),
                server);
        return audit.record(begun)
                .thenCompose(recorded -> exchange.confirmToken())
                .thenCompose(confirmed -> exchange.route().handler().answer(call))
                .exceptionally(exchange::replyTo)
                .thenCompose(reply -> recordEnd(begun.endedWith(reply.status())).handle((done, failure) -> reply));
    }

    private CompletableFuture<Void> recordEnd(AuditLog.Entry entry) {
        LOG.atInfo()
                .addKeyValue("requestId", entry.requestId())
                .addKeyValue("actor", entry.actor())
                .addKeyValue("action", entry.action())
                .addKeyValue("status", entry.status())
                .log("operator-action");
        return audit.record(entry);
    }

    private static String clip(String text) {
        String safe = Tokens.redact(text);
        return safe.length() <= AUDITED_CHARACTERS ? safe : safe.substring(0, AUDITED_CHARACTERS) + "…";
    }
}
