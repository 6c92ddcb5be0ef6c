package dev.decant.server.api;

import dev.decant.mover.agreement.RepairRequests;
import dev.decant.server.access.Role;
import dev.decant.server.http.ApiCall;
import dev.decant.server.http.Problem;
import dev.decant.server.http.Reply;
import dev.decant.server.http.RouteGroup;
import dev.decant.server.http.Routes;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Repairs on demand. */
public record RepairRoutes(RepairRequests repairs, Function<String, CompletableFuture<Double>> reopener)
        implements RouteGroup {
    private static final int BODY_BYTES = 256 << 10;

    record Wanted(List<String> tables) {}

    record Repair(String id, RepairRequests.State state) {}

    @Override
    public void addTo(Routes routes) {
        routes.post("/v1/repairs", Role.OPERATOR, this::start)
                .withBodyUpTo(BODY_BYTES, "body-too-large")
                .actingOnEveryRepeat()
                .checkingPrefixItself();
        routes.post(
                        "/v1/tables/{table}/reopen",
                        Role.OPERATOR,
                        call -> reopener.apply(call.table())
                                .thenApply(share -> Reply.json(200, Map.of("fraction", share))))
                .withoutBody()
                .actingOnEveryRepeat();
        routes.get("/v1/repairs/{id}", Role.READER, this::status).checkingPrefixItself();
    }

    private CompletableFuture<Reply> start(ApiCall call) {
        Optional<List<String>> tables = Optional.ofNullable(
                        call.body(Wanted.class).tables())
                .map(names -> names.stream().map(call::table).toList());
        if (tables.isEmpty() && !call.grant().coversAllTables()) {
            throw new Problem(403, "forbidden", "name the tables, or use a token without a prefix");
        }
        return repairs.start(tables).thenApply(id -> Reply.json(202, Map.of("id", id)));
    }

    private CompletableFuture<Reply> status(ApiCall call) {
        String id = call.path("id");
        return repairs.status(id, call.grant().prefix()).thenApply(state -> Reply.json(200, new Repair(id, state)));
    }
}
