package dev.decant.server.api;

import dev.decant.operations.plan.UsageReader;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.documents.Documents;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.support.Async;
import dev.decant.server.access.Role;
import dev.decant.server.http.ApiCall;
import dev.decant.server.http.Reply;
import dev.decant.server.http.Route;
import dev.decant.server.http.RouteGroup;
import dev.decant.server.http.Routes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A table's busiest keys. Servers publish only parts of hashes, since an erasure must leave no key behind, so this looks the keys up. */
public record HotKeyRoutes(UsageReader usage, Documents documents) implements RouteGroup {
    /** @param key in a table with ordered keys, a prefix. Null if no document has it */
    record HotKey(@Nullable String key, double requestsPerSecond) {}

    @Override
    public void addTo(Routes routes) {
        routes.get("/v1/tables/{table}/top-keys", Role.READER, this::list)
                .withQuery("limit")
                .in(Route.Lane.LISTING);
    }

    private CompletableFuture<Reply> list(ApiCall call) {
        int limit = call.query("limit", 1, 100, 20);
        TableRef table = TableRef.named(call.table());
        List<HotKey> keys = new ArrayList<>();
        return documents
                .views()
                .hold(table)
                .thenCompose(held -> usage.traffic()
                        .thenCompose(traffic -> Async.forEach(
                                traffic.keysOf(table.name()).busiest(limit),
                                1,
                                hot -> documents
                                        .scan(table, KeySpan.of(hot.hashes()), 1, false)
                                        .thenAccept(found -> keys.add(new HotKey(
                                                found.page().rows().stream()
                                                        .findFirst()
                                                        .map(it -> hashedPart(
                                                                it.key().text(),
                                                                held.view().separator()))
                                                        .orElse(null),
                                                hot.requestsPerSecond()))))))
                .thenApply(all -> Reply.json(200, Map.of("keys", keys)));
    }

    private static String hashedPart(String key, String separator) {
        int end = separator.isEmpty() ? -1 : key.indexOf(separator);
        return end < 0 ? key : key.substring(0, end + separator.length());
    }
}
