package dev.decant.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.operations.tables.ResultPage;
import dev.decant.server.http.ApiCall;
import dev.decant.server.http.Problem;
import dev.decant.server.http.Reply;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Pages of things that belong to tables, kept to the tables that both the call and its token name by prefix. */
record TablePrefixFilter(String noun) {
    @FunctionalInterface
    interface Source<T> {
        CompletableFuture<ResultPage<T>> list(String prefix, String from, int limit);
    }

    <T> CompletableFuture<Reply> page(ApiCall call, Source<T> source, Function<T, ?> toJson) {
        Cursors cursors = new Cursors(noun);
        int limit = InputValidation.limit(call);
        String from = cursors.open(call).orElse("");
        if (!from.matches("[ -~]{0,256}")) {
            throw Cursors.refusal();
        }
        return prefixOf(call)
                .map(prefix -> source.list(prefix, from, limit))
                .orElseGet(() -> completedFuture(new ResultPage<>(List.of(), Optional.empty())))
                .thenApply(listing -> {
                    Map<String, Object> page = new LinkedHashMap<>();
                    page.put(noun, listing.items().stream().map(toJson).toList());
                    page.put("cursor", cursors.seal(listing.next().orElse(null)));
                    return Reply.json(200, page);
                });
    }

    /** Nothing if no name can begin with both. */
    private static Optional<String> prefixOf(ApiCall call) {
        String asked = call.query("prefix").orElse("");
        if (!asked.matches("[a-z0-9_.:-]{0,128}")) {
            throw Problem.invalid("invalid-prefix", "a prefix must be the start of a table's name");
        }
        String granted = call.grant().prefix();
        return asked.startsWith(granted)
                ? Optional.of(asked)
                : Optional.of(granted).filter(it -> it.startsWith(asked));
    }
}
