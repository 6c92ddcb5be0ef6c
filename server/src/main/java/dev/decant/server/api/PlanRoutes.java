package dev.decant.server.api;

import static java.util.Objects.requireNonNullElse;

import dev.decant.operations.plan.PlanCommands;
import dev.decant.operations.plan.PlanGoal;
import dev.decant.operations.plan.PlanScope;
import dev.decant.server.access.Role;
import dev.decant.server.http.ApiCall;
import dev.decant.server.http.Reply;
import dev.decant.server.http.Route;
import dev.decant.server.http.RouteGroup;
import dev.decant.server.http.Routes;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Showing what plans go by, and proposing them. */
public record PlanRoutes(PlanCommands plans) implements RouteGroup {

    record Goal(
            String kind,
            String placement,
            String to,
            Duration idle,
            Long rate,
            String tablePrefix,
            Long maxBytes,
            Duration cooldown,
            Duration retain) {}

    @Override
    public void addTo(Routes routes) {
        routes.get("/v1/tables/{table}/usage", Role.READER, this::usage).in(Route.Lane.LISTING);
        routes.post("/v1/plans", Role.OPERATOR, this::propose);
    }

    private CompletableFuture<Reply> usage(ApiCall call) {
        return plans.surveyor().loadOf(call.table()).thenApply(load -> Reply.json(200, load));
    }

    private CompletableFuture<Reply> propose(ApiCall call) {
        Goal goal = call.body(Goal.class);
        PlanGoal wanted = new PlanGoal(
                        PlanGoal.Kind.named(goal.kind(), List.of(PlanGoal.Kind.values())),
                        requireNonNullElse(goal.tablePrefix(), ""),
                        Optional.ofNullable(goal.placement()),
                        Optional.ofNullable(goal.to()),
                        Optional.ofNullable(goal.idle()),
                        Optional.ofNullable(goal.rate()))
                .checked();
        PlanScope scope = new PlanScope(
                wanted.tablePrefix(),
                requireNonNullElse(goal.maxBytes(), Long.MAX_VALUE),
                requireNonNullElse(goal.cooldown(), Duration.ZERO),
                Optional.ofNullable(goal.retain()),
                Set.of(),
                Set.of());
        PlanGoal.require(scope.maxBytes() >= 0, "maxBytes", "must not be negative");
        return plans.propose(
                        goal.kind(),
                        scope,
                        wanted::propose,
                        work -> CompletableFuture.supplyAsync(work)
                                .whenCompleteAsync((done, failure) -> {}, plans.loop()))
                .thenApply(proposed -> Reply.json(200, proposed));
    }
}
