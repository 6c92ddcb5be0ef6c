package dev.decant.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.catalog.TableView;
import dev.decant.protocol.documents.TableViews;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Storage;
import dev.decant.server.http.Route;
import dev.decant.store.quorum.GroupViews;
import java.net.URLEncoder;
import java.util.HexFormat;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Tells a client that asks on which machines a key's replicas are, so that it can use the servers there. */
public record ReplicaHints(TableViews views, GroupViews groups, String site) {
    private static final String HEADER = "Decant-Beside";
    private static final int MOST_RANGES = 16;

    /** A proxy may refuse an answer whose headers have over 4 KiB. */
    private static final int MOST_CHARACTERS = 2_000;

    /** An answer never waits for its hint. A token with a prefix is not told where the nodes are. */
    Route.Handler addedTo(Route.Handler handler) {
        return call -> call.header(HEADER).isEmpty() || !call.grant().coversAllTables()
                ? handler.answer(call)
                : handler.answer(call).thenApply(reply -> {
                    String hint = about(
                                    InputValidation.table(call),
                                    InputValidation.key(call.path("key")),
                                    call.header(HEADER).equals(Optional.of("*")))
                            .exceptionally(failure -> "")
                            .getNow("");
                    return hint.isEmpty() ? reply : reply.with(HEADER, hint);
                });
    }

    /**
     * Empty if this site has no replica of it.
     *
     * @param withOthers whether to add some of the table's other ranges, as far as their groups are known without a wait
     */
    public CompletableFuture<String> about(TableRef table, Key key, boolean withOthers) {
        return views.hold(table).thenCompose(held -> {
            TableView view = held.view();
            Storage storage = view.live().get(0);
            int own = storage.runOf(view.key(key).hash());
            return about(view, own).thenApply(first -> {
                StringBuilder all = new StringBuilder(first);
                int from = own - own % MOST_RANGES;
                int to =
                        withOthers && !first.isEmpty() ? Math.min(storage.runs().size(), from + MOST_RANGES) : from;
                for (int run = from; run < to; run++) {
                    String other = run == own
                            ? ""
                            : about(view, run).exceptionally(failure -> "").getNow("");
                    if (!other.isEmpty() && all.length() + other.length() < MOST_CHARACTERS) {
                        all.append(';').append(other);
                    }
                }
                return all.toString();
            });
        });
    }

    private CompletableFuture<String> about(TableView view, int run) {
        Storage storage = view.live().get(0);
        HashRange range = storage.rangeOfRun(run);
        return groups.group(storage.runs().get(run).group())
                .thenApply(group -> !group.isIn(site)
                        ? ""
                        : String.join(
                                        " ",
                                        HexFormat.of().toHexDigits(range.from()),
                                        HexFormat.of().toHexDigits(range.to()),
                                        group.candidatesIn(site).stream()
                                                .map(it -> it.node().host())
                                                .collect(Collectors.joining(",")),
                                        URLEncoder.encode(view.separator(), UTF_8))
                                .strip());
    }
}
