package dev.decant.server.api;

import dev.decant.operations.plan.RateBoard;
import dev.decant.operations.plan.TableUsage;
import dev.decant.server.access.Role;
import dev.decant.server.http.ApiCall;
import dev.decant.server.http.Problem;
import dev.decant.server.http.Reply;
import dev.decant.server.http.Route;
import dev.decant.server.http.RouteGroup;
import dev.decant.server.http.Routes;
import dev.decant.server.http.TokenShares;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToDoubleFunction;

/** The busiest tables and tokens of all sites. */
public record TopRoutes(TableUsage usage) implements RouteGroup, TokenShares.Ledger {
    record Entry(String name, double requestsPerSecond, double bytesPerSecond, double refusedPerSecond) {}

    @Override
    public void token(String actor, long requests, long bytes, long refused) {
        usage.tokens().count(actor, requests, bytes, refused);
    }

    /** Its requests are counted where they find the table. */
    @Override
    public void table(String table, long bytes) {
        usage.tables().count(table, 0, bytes, 0);
    }

    @Override
    public void addTo(Routes routes) {
        routes.get("/v1/top/tables", Role.READER, call -> top(call, usage.tables()))
                .withQuery("by", "limit")
                .in(Route.Lane.LISTING)
                .checkingPrefixItself();
        routes.get("/v1/top/tokens", Role.OPERATOR, call -> top(call, usage.tokens()))
                .withQuery("by", "limit")
                .in(Route.Lane.LISTING);
    }

    private static CompletableFuture<Reply> top(ApiCall call, RateBoard board) {
        int limit = call.query("limit", 1, 1000, 20);
        ToDoubleFunction<Entry> measure =
                switch (call.query("by").orElse("requests")) {
                    case "requests" -> it -> it.requestsPerSecond() + it.refusedPerSecond();
                    case "bytes" -> Entry::bytesPerSecond;
                    default -> throw Problem.invalid("invalid-by", "by must be requests or bytes");
                };
        return board.read()
                .thenApply(all -> all.entrySet().stream()
                        .filter(it -> call.grant().covers(it.getKey()))
                        .map(it -> new Entry(
                                it.getKey(),
                                it.getValue().requests(),
                                it.getValue().bytes(),
                                it.getValue().refused()))
                        .sorted(Comparator.comparingDouble(measure).reversed())
                        .limit(limit)
                        .toList())
                .thenApply(top -> Reply.json(200, Map.of("top", top)));
    }
}
