package dev.decant.server.api;

import dev.decant.server.access.AuditLog;
import dev.decant.server.access.Role;
import dev.decant.server.http.ApiCall;
import dev.decant.server.http.Reply;
import dev.decant.server.http.Route.Lane;
import dev.decant.server.http.RouteGroup;
import dev.decant.server.http.Routes;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The record of operators' actions, newest first. */
public record AuditRoutes(AuditLog audit) implements RouteGroup {
    private static final Cursors CURSORS = new Cursors("audit");

    record Entries(List<AuditLog.Entry> entries, @Nullable String cursor) {}

    @Override
    public void addTo(Routes routes) {
        routes.get("/v1/audit", Role.OPERATOR, this::list)
                .withQuery("table", "limit", "cursor")
                .in(Lane.LISTING);
    }

    private CompletableFuture<Reply> list(ApiCall call) {
        int limit = InputValidation.limit(call);
        Optional<String> from = CURSORS.open(call);
        if (from.isPresent() && !AuditLog.isPosition(from.get())) {
            throw Cursors.refusal();
        }
        return call.query("table")
                .map(table -> audit.ofTable(call.table(table), from.orElse(""), limit))
                .orElseGet(() -> audit.ofAll(from.orElse(""), limit))
                .thenApply(page -> Reply.json(200, new Entries(page.entries(), CURSORS.seal(page.next()))));
    }
}
