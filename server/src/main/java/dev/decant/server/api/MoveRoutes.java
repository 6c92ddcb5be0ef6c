package dev.decant.server.api;

import static java.util.Objects.requireNonNullElse;

import dev.decant.operations.tables.MoveCommands;
import dev.decant.operations.tables.MoveRequest;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.server.access.Role;
import dev.decant.server.http.ApiCall;
import dev.decant.server.http.Problem;
import dev.decant.server.http.Reply;
import dev.decant.server.http.Route;
import dev.decant.server.http.Route.Lane;
import dev.decant.server.http.RouteGroup;
import dev.decant.server.http.Routes;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/** Starting, showing and steering moves. */
public record MoveRoutes(MoveCommands moves) implements RouteGroup {
    private static final String ONE = "/v1/tables/{table}/moves/{id}";
    private static final TablePrefixFilter LISTING = new TablePrefixFilter("moves");
    private static final List<String> STATES = Stream.concat(
                    Stream.of(Step.values()).map(Step::toString), Stream.of(MoveStatus.SUPERSEDED))
            .toList();

    /**
     * With {@code hold} the move stops at consistent, so that an operator picks the moment of the switch. Off, since it
     * then never ends unattended. Turn it on to look at the copy first. Not measured; journal 0005.
     */
    record Wanted(String placement, Integer shards, Duration retain, Boolean hold, Duration collect, Integer priority) {
        Wanted {
            if (priority != null && (priority < -9 || priority > 9)) {
                throw new IllegalArgumentException("\"priority\" must be from -9 to 9");
            }
        }
    }

    @Override
    public void addTo(Routes routes) {
        routes.get("/v1/moves", Role.READER, this::list)
                .withQuery("state", "batch", "prefix", "limit", "cursor")
                .in(Lane.LISTING)
                .checkingPrefixItself();
        routes.post("/v1/tables/{table}/moves", Role.OPERATOR, answer(202, this::start))
                .withQuery(InputValidation.TABLE_ID);
        routes.get(ONE, Role.READER, answer(200, call -> moves.status(call.table(), call.path("id"))));
        routes.post(ONE + "/cancel", Role.OPERATOR, answer(202, this::cancel)).withoutBody();
        steer(routes, "promote", moves::promote);
        steer(routes, "expire", moves::expire);
        steer(routes, "pause", moves::pause).actingOnEveryRepeat();
        steer(routes, "resume", moves::resume).actingOnEveryRepeat();
    }

    private static Route steer(
            Routes routes, String verb, BiFunction<String, String, CompletableFuture<MoveStatus>> action) {
        return routes.post(
                        ONE + "/" + verb,
                        Role.OPERATOR,
                        answer(202, call -> action.apply(call.table(), call.path("id"))))
                .withoutBody();
    }

    private static Route.Handler answer(int status, Function<ApiCall, CompletableFuture<MoveStatus>> action) {
        return call -> action.apply(call).thenApply(move -> Reply.json(status, MoveJson.of(move, call.grant())));
    }

    private CompletableFuture<MoveStatus> start(ApiCall call) {
        Wanted wanted = call.body(Wanted.class);
        Order.Terms terms = new Order.Terms(
                requireNonNullElse(wanted.retain(), InputValidation.USUAL_RETAIN),
                requireNonNullElse(wanted.hold(), false),
                requireNonNullElse(wanted.priority(), 0),
                "",
                Optional.ofNullable(wanted.collect()));
        MoveRequest request = new MoveRequest(
                Optional.ofNullable(wanted.placement()),
                Optional.ofNullable(wanted.shards()),
                terms,
                call.idempotencyKey());
        TableRef table = InputValidation.table(call);
        return moves.start(table, request, call.grant().actor());
    }

    private CompletableFuture<MoveStatus> cancel(ApiCall call) {
        return moves.cancel(
                call.table(),
                call.path("id"),
                call.idempotencyKey().isPresent(),
                call.grant().actor());
    }

    private CompletableFuture<Reply> list(ApiCall call) {
        Optional<String> state = call.query("state").filter(it -> !it.isEmpty());
        if (state.isPresent() && !STATES.contains(state.get())) {
            throw Problem.invalid("invalid-state", "state must be one of " + String.join(", ", STATES));
        }
        Optional<String> batch = call.query("batch").filter(it -> !it.isEmpty());
        return LISTING.page(
                call,
                (prefix, from, limit) -> moves.list(state, batch, prefix, from, limit),
                move -> MoveJson.of(move, call.grant()));
    }
}
