package dev.decant.server.api;

import dev.decant.operations.plan.MoveAdvisor;
import dev.decant.operations.plan.PlanCommands;
import dev.decant.operations.plan.PlanProposal;
import dev.decant.server.access.Role;
import dev.decant.server.http.ApiCall;
import dev.decant.server.http.Problem;
import dev.decant.server.http.Reply;
import dev.decant.server.http.Route;
import dev.decant.server.http.RouteGroup;
import dev.decant.server.http.Routes;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Showing what plans go by, and proposing them. */
public record PlanRoutes(PlanCommands plans) implements RouteGroup {

    record Goal(String kind, String placement, String to, Duration idle) {}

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
        return plans.propose(
                        goal.kind(),
                        advice(goal),
                        work -> CompletableFuture.supplyAsync(work)
                                .whenCompleteAsync((done, failure) -> {}, plans.loop()))
                .thenApply(proposed -> Reply.json(200, proposed));
    }

    private static Function<MoveAdvisor, PlanProposal> advice(Goal goal) {
        Optional<String> to = Optional.ofNullable(goal.to());
        boolean bare = to.isEmpty() && goal.placement() == null && goal.idle() == null;
        if ("rebalance".equals(goal.kind()) && bare) {
            return MoveAdvisor::rebalance;
        }
        if ("split-hot".equals(goal.kind()) && bare) {
            return MoveAdvisor::splitHot;
        }
        if ("archive".equals(goal.kind()) && goal.idle() != null && goal.placement() == null) {
            return adviser -> adviser.archive(goal.idle(), to);
        }
        if ("drain".equals(goal.kind()) && goal.placement() != null && goal.idle() == null) {
            return adviser -> adviser.drain(goal.placement(), to);
        }
        throw Problem.invalid(
                "invalid-body",
                "\"kind\" must be rebalance or split-hot alone, archive with \"idle\", or drain with \"placement\";"
                        + " the last two also take \"to\"");
    }
}
