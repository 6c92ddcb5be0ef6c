package dev.decant.server.api;

import dev.decant.core.Durations;
import dev.decant.core.row.Storage;
import dev.decant.core.tables.TableStatus;
import dev.decant.core.tables.Tables;
import dev.decant.server.access.Role;
import dev.decant.server.http.Call;
import dev.decant.server.http.Reply;
import dev.decant.server.http.RouteGroup;
import dev.decant.server.http.Routes;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Creating, showing and deleting tables. */
public record TableRoutes(Tables tables) implements RouteGroup {
    private static final Listings LISTING = new Listings("tables");

    record Shape(String placement, Integer shards) {
        Shape {
            if (placement == null || shards == null) {
                throw new IllegalArgumentException("give both \"placement\" and \"shards\"");
            }
        }
    }

    record TableJson(String name, Storage primary, List<Storage> storages, MoveJson move) {
        static TableJson of(TableStatus table) {
            MoveJson move = table.move().map(MoveJson::of).orElse(null);
            return new TableJson(table.name(), table.primary().orElse(null), table.storages(), move);
        }
    }

    record Deleted(String name, Duration retain) {}

    @Override
    public void addTo(Routes routes) {
        routes.get("/v1/tables", Role.READER, this::list).checkingPrefixItself();
        routes.get("/v1/tables/{table}", Role.READER, this::describe);
        routes.put("/v1/tables/{table}", Role.OPERATOR, this::create);
        routes.delete("/v1/tables/{table}", Role.OPERATOR, this::delete);
    }

    private CompletableFuture<Reply> list(Call call) {
        return LISTING.page(call, tables::list, TableJson::of);
    }

    private CompletableFuture<Reply> describe(Call call) {
        return tables.describe(call.table()).thenApply(table -> Reply.json(200, TableJson.of(table)));
    }

    private CompletableFuture<Reply> create(Call call) {
        Shape shape = call.body(Shape.class);
        return tables.create(
                        call.table(),
                        shape.placement(),
                        shape.shards(),
                        call.grant().actor())
                .thenApply(created -> Reply.json(created.isNew() ? 202 : 200, TableJson.of(created.table())));
    }

    private CompletableFuture<Reply> delete(Call call) {
        Duration retain = Inputs.orInvalid(
                "invalid-retain",
                () -> call.query("retain").map(Durations::parse).orElse(Inputs.USUAL_RETAIN));
        return tables.delete(call.table(), retain, call.grant().actor())
                .thenApply(deleted -> Reply.json(202, new Deleted(call.table(), retain)));
    }
}
