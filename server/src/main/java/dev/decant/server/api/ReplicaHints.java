package dev.decant.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.catalog.TableView;
import dev.decant.protocol.documents.TableViews;
import dev.decant.protocol.row.Key;
import dev.decant.server.http.Route;
import dev.decant.store.format.Shard;
import dev.decant.store.quorum.GroupViews;
import java.net.URLEncoder;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Tells a client that asks on which machines a key's replicas are, so that it can use the servers there. */
public record ReplicaHints(TableViews views, GroupViews groups, String site) {
    private static final String HEADER = "Decant-Beside";

    /** An answer never waits for its hint. A token with a prefix is not told where the nodes are. */
    Route.Handler addedTo(Route.Handler handler) {
        return call -> call.header(HEADER).isEmpty() || !call.grant().coversAllTables()
                ? handler.answer(call)
                : handler.answer(call).thenApply(reply -> {
                    String hint = about(InputValidation.table(call), InputValidation.key(call.path("key")))
                            .exceptionally(failure -> "")
                            .getNow("");
                    return hint.isEmpty() ? reply : reply.with(HEADER, hint);
                });
    }

    /** Empty if this site has no replica of it. */
    public CompletableFuture<String> about(TableRef table, Key key) {
        return views.hold(table).thenCompose(held -> {
            TableView view = held.view();
            Shard shard = Shard.of(view.live().get(0), view.key(key).hash());
            return groups.group(shard.group())
                    .thenApply(group -> !group.isIn(site)
                            ? ""
                            : String.join(
                                            " ",
                                            HexFormat.of()
                                                    .toHexDigits(shard.range().from()),
                                            HexFormat.of()
                                                    .toHexDigits(shard.range().to()),
                                            group.candidatesIn(site).stream()
                                                    .map(it -> it.node().host())
                                                    .collect(Collectors.joining(",")),
                                            URLEncoder.encode(view.separator(), UTF_8))
                                    .strip());
        });
    }
}
