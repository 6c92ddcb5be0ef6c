package dev.decant.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import dev.decant.server.access.AuditLog;
import dev.decant.server.access.Grant;
import dev.decant.server.access.Role;
import dev.decant.server.access.Tokens;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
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
    private static final int SEARCHED_BYTES = 64 << 10;
    private static final Pattern BLANKS = Pattern.compile("\\s{2,}+");

    /** See {@link Tokens#check}. */
    CompletableFuture<Optional<Grant>> identify(HttpRequest head) {
        return tokens.check(secretIn(head)
                .orElseThrow(() -> new Problem(401, "token-missing", "send the header Authorization: Bearer TOKEN")));
    }

    public static Optional<String> secretIn(HttpRequest head) {
        String header = head.headers().get(HttpHeaderNames.AUTHORIZATION, "");
        return header.stripTrailing().regionMatches(true, 0, BEARER, 0, BEARER.length())
                ? Optional.of(header.substring(BEARER.length()).strip())
                : Optional.empty();
    }

    /** Returns the path's table, if it has one, or null. */
    @Nullable
    String authorize(Grant grant, HttpExchange exchange) {
        Route route = exchange.route();
        for (String named : exchange.head().headers().getAll(SITE_HEADER)) {
            if (!named.equals(site)) {
                throw new Problem(
                        421, "wrong-site", "this server is in " + site + ": use a server of the site you named");
            }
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

    static String requireName(@Nullable String name) {
        if (name == null || !TABLE_NAME.matcher(name).matches()) {
            throw Problem.invalid("invalid-table", "a table's name must match " + TABLE_NAME);
        }
        return name;
    }

    static String requireTable(Grant grant, @Nullable String given) {
        String name = requireName(given);
        if (!grant.covers(name)) {
            throw forbidden("this token is only for tables whose names begin with " + grant.prefix());
        }
        return name;
    }

    private static Problem forbidden(String detail) {
        return new Problem(403, "forbidden", detail);
    }

    CompletableFuture<Reply> answerOnRecord(HttpExchange exchange, ApiCall call) {
        // Blanks must not push what was asked out of the record.
        String body = new String(call.body(), 0, Math.min(call.body().length, SEARCHED_BYTES), UTF_8);
        AuditLog.Entry begun = entry(
                exchange,
                call,
                exchange.id(),
                exchange.table(),
                BLANKS.matcher(body).replaceAll(" "));
        return onRecord(
                exchange, List.of(begun), () -> exchange.route().handler().answer(call));
    }

    /** With an entry for each table, which says what was done to that one. */
    CompletableFuture<Reply> answerOnRecord(
            HttpExchange exchange,
            ApiCall call,
            Map<String, String> byTable,
            Supplier<CompletableFuture<Reply>> action) {
        List<AuditLog.Entry> begun = new ArrayList<>();
        byTable.forEach((table, request) -> begun.add(
                entry(exchange, call, exchange.id() + (begun.isEmpty() ? "" : "-" + begun.size()), table, request)));
        return onRecord(exchange, begun, action);
    }

    /** The call is kept whole, and as it was routed: without a host. */
    private AuditLog.Entry entry(
            HttpExchange exchange, ApiCall call, String id, @Nullable String table, String request) {
        RequestTarget target = exchange.target();
        String action =
                exchange.head().method() + " " + target.path() + (target.query().isEmpty() ? "" : "?" + target.query());
        return new AuditLog.Entry(
                Instant.ofEpochMilli(loop.wallMicros() / 1000),
                call.grant().actor(),
                Tokens.redact(action),
                table,
                clip(request),
                null,
                id,
                server);
    }

    /** The record comes first: an action that cannot be recorded is not taken. */
    private CompletableFuture<Reply> onRecord(
            HttpExchange exchange, List<AuditLog.Entry> begun, Supplier<CompletableFuture<Reply>> action) {
        return Async.map(begun, audit::record)
                .thenCompose(recorded -> exchange.confirmToken())
                .thenCompose(confirmed -> exchange.caller().hearOut())
                .thenRun(exchange.caller()::requireConnected)
                .thenCompose(wanted -> action.get())
                .exceptionally(exchange::replyTo)
                .thenCompose(reply -> Async.map(begun, entry -> recordEnd(entry.endedWith(reply.status())))
                        .handle((done, failure) -> reply));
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
