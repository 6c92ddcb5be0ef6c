package dev.decant.server.api;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.decant.operations.plan.DailyWindow;
import dev.decant.operations.plan.PlanGoal;
import dev.decant.operations.plan.PlanProposal;
import dev.decant.operations.plan.Policy;
import dev.decant.operations.plan.PolicyBook;
import dev.decant.server.access.Role;
import dev.decant.server.http.Reply;
import dev.decant.server.http.Route;
import dev.decant.server.http.RouteGroup;
import dev.decant.server.http.Routes;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Setting, showing and deleting policies. */
public record PolicyRoutes(PolicyBook policies) implements RouteGroup {
    private static final String ONE = "/v1/policies/{name}";

    /**
     * With {@code dryRun} a run only reports. Off, since nothing then moves. Turn it on to watch a new policy for some days. Not measured;
     * journal 4341.
     */
    record Wanted(
            @Nullable String kind,
            @Nullable String tablePrefix,
            @Nullable String to,
            @Nullable Duration idle,
            @Nullable Long rate,
            @Nullable Duration every,
            @Nullable String window,
            @Nullable Long maxBytesPerDay,
            @Nullable Duration cooldown,
            @Nullable Duration retain,
            @Nullable Boolean dryRun) {
        Policy named(String name) {
            PlanGoal.Kind known = PlanGoal.Kind.named(kind, Policy.KINDS);
            return new Policy(
                    name,
                    new PlanGoal(
                            known,
                            requireNonNullElse(tablePrefix, ""),
                            Optional.empty(),
                            Optional.ofNullable(to),
                            Optional.ofNullable(idle),
                            Optional.ofNullable(rate)),
                    requireNonNullElse(every, Policy.USUAL_EVERY),
                    Optional.ofNullable(window).map(DailyWindow::parse),
                    Optional.ofNullable(maxBytesPerDay),
                    requireNonNullElse(cooldown, Policy.usualCooldown(known)),
                    Optional.ofNullable(retain),
                    requireNonNullElse(dryRun, false));
        }

        static Wanted of(Policy it) {
            PlanGoal goal = it.goal();
            return new Wanted(
                    goal.kind().toString(),
                    goal.tablePrefix(),
                    goal.to().orElse(null),
                    goal.idle().orElse(null),
                    goal.rate().orElse(null),
                    it.every(),
                    it.window().map(DailyWindow::toString).orElse(null),
                    it.maxBytesPerDay().orElse(null),
                    it.cooldown(),
                    it.retain().orElse(null),
                    it.dryRun());
        }
    }

    record LastRun(
            Instant at,
            @Nullable String batch,
            List<String> moves,
            List<PlanProposal.LeftOut> skipped,
            @Nullable String problem) {}

    record Shown(
            String name,
            @JsonUnwrapped Wanted policy,
            @Nullable LastRun lastRun) {
        static Shown of(PolicyBook.Standing it) {
            return new Shown(
                    it.policy().name(),
                    Wanted.of(it.policy()),
                    it.lastRun()
                            .map(run -> new LastRun(
                                    Instant.ofEpochMilli(run.micros() / 1000),
                                    run.batch().orElse(null),
                                    run.moves(),
                                    run.skipped(),
                                    run.problem().orElse(null)))
                            .orElse(null));
        }
    }

    @Override
    public void addTo(Routes routes) {
        routes.get(
                        "/v1/policies",
                        Role.READER,
                        call -> policies.list()
                                .thenApply(all -> Reply.json(
                                        200,
                                        Map.of(
                                                "policies",
                                                all.stream().map(Shown::of).toList()))))
                .in(Route.Lane.LISTING);
        routes.get(ONE, Role.READER, call -> policies.get(call.path("name")).thenApply(PolicyRoutes::reply));
        routes.get(
                ONE + "/generation",
                Role.OPERATOR,
                call -> policies.generationOf(call.path("name")).thenApply(GenerationCalls::reply));
        routes.put(
                        ONE,
                        Role.OPERATOR,
                        call -> policies.set(
                                        call.body(Wanted.class).named(call.path("name")),
                                        GenerationCalls.generationIn(call))
                                .thenApply(PolicyRoutes::reply))
                .actingOnEveryRepeat();
        routes.delete(
                        ONE,
                        Role.OPERATOR,
                        call -> policies.delete(call.path("name"), GenerationCalls.generationIn(call))
                                .thenApply(deleted -> Reply.json(200, Map.of("name", call.path("name")))))
                .actingOnEveryRepeat();
    }

    private static Reply reply(PolicyBook.Standing policy) {
        return Reply.json(200, Shown.of(policy));
    }
}
