package dev.decant.server.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.decant.mover.config.Durations;
import dev.decant.operations.backup.BackupCommands;
import dev.decant.operations.backup.BackupSource;
import dev.decant.operations.plan.Pins;
import dev.decant.operations.tables.HomeCommands;
import dev.decant.operations.tables.TableCommands;
import dev.decant.operations.tables.TableRequest;
import dev.decant.operations.tables.TableStatus;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.row.Storage;
import dev.decant.server.access.Grant;
import dev.decant.server.access.Role;
import dev.decant.server.http.ApiCall;
import dev.decant.server.http.Reply;
import dev.decant.server.http.RouteGroup;
import dev.decant.server.http.Routes;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Creating, showing and deleting tables. */
public record TableRoutes(TableCommands tables, HomeCommands homes, BackupCommands backups, Pins pins)
        implements RouteGroup {
    record Shape(
            String placement,
            Integer shards,
            @Nullable String keySeparator,
            @Nullable String versionFloor,
            @Nullable String home,
            BackupRoutes.@Nullable Source restore,
            @Nullable Boolean restoring) {
        Shape {
            if (Boolean.TRUE.equals(restoring) && versionFloor == null) {
                throw new IllegalArgumentException("\"restoring\" needs \"versionFloor\"");
            }
            if (restore != null && versionFloor != null) {
                throw new IllegalArgumentException("remove \"versionFloor\": a restored table gets that of its point");
            }
            if (placement == null || shards == null) {
                throw new IllegalArgumentException("give both \"placement\" and \"shards\"");
            }
        }
    }

    record Home(String home) {
        Home {
            if (home == null) {
                throw new IllegalArgumentException("give \"home\": the name of a site");
            }
        }
    }

    record TableJson(
            String name,
            String id,
            @Nullable Storage primary,
            List<Storage> storages,
            @Nullable MoveJson move,
            boolean neverServed,
            @Nullable String keySeparator,
            String home,
            boolean restoring,
            @Nullable String restoreFailed,
            BackupRoutes.@Nullable SavedJson restoredFrom,
            boolean pinned) {
        static TableJson of(TableStatus table, Set<TableRef> pinned, Grant reader) {
            MoveJson move = table.move().map(it -> MoveJson.of(it, reader)).orElse(null);
            return new TableJson(
                    table.table().name(),
                    table.table().id(),
                    table.primary().orElse(null),
                    table.storages(),
                    move,
                    table.neverServed(),
                    table.separator().isEmpty() ? null : table.separator(),
                    table.home(),
                    table.isRestoring(),
                    table.restoreFailure().orElse(null),
                    table.restoredFrom()
                            .flatMap(BackupSource::of)
                            .filter(it -> reader.covers(it.table()))
                            .map(BackupRoutes.SavedJson::of)
                            .orElse(null),
                    pinned.contains(table.table()));
        }
    }

    record Waiting(@JsonUnwrapped TableJson table, @Nullable String restoreWaitingFor) {}

    record Deleted(String name, Duration retain) {}

    record Retained(String name, String id, Instant deletedAt, String deletedBy, Duration retain) {
        static Retained of(TableCommands.Deleted it) {
            Order.Origin origin = it.deletion().origin();
            return new Retained(
                    it.table().name(),
                    it.table().id(),
                    Instant.ofEpochMilli(origin.micros() / 1000),
                    origin.by(),
                    it.deletion().terms().retain());
        }
    }

    @Override
    public void addTo(Routes routes) {
        routes.get("/v1/tables/{table}", Role.READER, this::describe);
        routes.put("/v1/tables/{table}", Role.OPERATOR, this::create).withQuery("id");
        routes.put("/v1/tables/{table}/home", Role.OPERATOR, this::giveHome)
                .withQuery("id")
                .actingOnEveryRepeat();
        routes.get(
                "/v1/tables/{table}/pin/generation",
                Role.OPERATOR,
                call -> pins.generationOf(call.table()).thenApply(GenerationCalls::reply));
        routes.put(
                        "/v1/tables/{table}/whole",
                        Role.OPERATOR,
                        call -> tables.endFill(InputValidation.table(call.table(), call.query("id")))
                                .thenCompose(table -> show(200, table, call)))
                .withQuery("id")
                .withoutBody()
                .actingOnEveryRepeat();
        routes.put("/v1/tables/{table}/pin", Role.OPERATOR, call -> pin(call, true))
                .withQuery("id")
                .withoutBody()
                .actingOnEveryRepeat();
        routes.delete("/v1/tables/{table}/pin", Role.OPERATOR, call -> pin(call, false))
                .withQuery("id")
                .actingOnEveryRepeat();
        routes.delete("/v1/tables/{table}", Role.OPERATOR, this::delete).withQuery("retain", "id");
        routes.get("/v1/tables/{table}/deleted", Role.OPERATOR, this::listDeleted);
    }

    private CompletableFuture<Reply> show(int status, TableStatus table, ApiCall call) {
        return pins.between(call.table(), call.table())
                .thenApply(pinned -> Reply.json(status, TableJson.of(table, pinned, call.grant())));
    }

    private CompletableFuture<Reply> pin(ApiCall call, boolean isPinned) {
        TableRef which = InputValidation.table(call.table(), call.query("id"));
        return tables.describe(call.table()).thenCompose(table -> {
            if (!which.allows(table.table().incarnation().orElseThrow())) {
                throw which.notFound();
            }
            return pins.set(table.table(), isPinned, GenerationCalls.generationIn(call))
                    .thenCompose(set -> show(200, table, call));
        });
    }

    private CompletableFuture<Reply> describe(ApiCall call) {
        return tables.describe(call.table())
                .thenCompose(table -> pins.between(call.table(), call.table())
                        .thenApply(pinned -> TableJson.of(table, pinned, call.grant()))
                        .thenCompose(json -> table.isRestoring()
                                ? backups.restoreWaitingFor(table.table())
                                        .thenApply(cause -> Reply.json(200, new Waiting(json, cause.orElse(null))))
                                : CompletableFuture.completedFuture(Reply.json(200, json))));
    }

    private CompletableFuture<Reply> listDeleted(ApiCall call) {
        return tables.listDeleted(call.table())
                .thenApply(all -> Reply.json(
                        200, Map.of("tables", all.stream().map(Retained::of).toList())));
    }

    private CompletableFuture<Reply> create(ApiCall call) {
        Shape shape = call.body(Shape.class);
        TableRef table = InputValidation.table(call.table(), call.query("id"));
        TableRequest request = new TableRequest(
                shape.placement(),
                shape.shards(),
                InputValidation.separator(shape.keySeparator()),
                shape.versionFloor() == null
                        ? 0
                        : InputValidation.version(shape.versionFloor()).root().micros(),
                Optional.ofNullable(shape.home()));
        BackupRoutes.Source source = shape.restore();
        String by = call.grant().actor();
        return (source != null
                        ? backups.restore(table, request, source.choiceFor(call), call.idempotencyKey(), by)
                        : Boolean.TRUE.equals(shape.restoring())
                                ? tables.createToFill(table, request, call.idempotencyKey(), by)
                                : tables.create(table, request, call.idempotencyKey(), by))
                .thenCompose(created -> created.isNew()
                        ? CompletableFuture.completedFuture(
                                Reply.json(202, TableJson.of(created.table(), Set.of(), call.grant())))
                        : show(200, created.table(), call));
    }

    private CompletableFuture<Reply> giveHome(ApiCall call) {
        return homes.give(
                        InputValidation.table(call.table(), call.query("id")),
                        call.body(Home.class).home())
                .thenCompose(table -> show(202, table, call));
    }

    private CompletableFuture<Reply> delete(ApiCall call) {
        Duration retain = InputValidation.orInvalid(
                "invalid-retain",
                () -> call.query("retain").map(Durations::parse).orElse(InputValidation.USUAL_RETAIN));
        return tables.delete(
                        InputValidation.table(call.table(), call.query("id")),
                        retain,
                        call.idempotencyKey(),
                        call.grant().actor())
                .thenApply(deleted -> Reply.json(202, new Deleted(call.table(), retain)));
    }
}
