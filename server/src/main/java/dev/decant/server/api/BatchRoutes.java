package dev.decant.server.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.decant.operations.batch.BatchCommands;
import dev.decant.operations.batch.BatchSweep;
import dev.decant.operations.batch.InvalidPlan;
import dev.decant.operations.batch.MoveBatch;
import dev.decant.operations.batch.PlanValidator;
import dev.decant.operations.plan.MovePlan;
import dev.decant.operations.plan.PlanCommands;
import dev.decant.protocol.row.PlacementName;
import dev.decant.protocol.support.Async;
import dev.decant.server.access.Role;
import dev.decant.server.http.ApiCall;
import dev.decant.server.http.Problem;
import dev.decant.server.http.Reply;
import dev.decant.server.http.Route;
import dev.decant.server.http.RouteGroup;
import dev.decant.server.http.Routes;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Applying plans, and showing and steering the batches that they make. */
public record BatchRoutes(BatchCommands batches, PlanCommands plans) implements RouteGroup {
    private static final int PLAN_BYTES = 16 << 20;

    /**
     * A {@code dryRun} gives a plan's faults, size and time. Off, since it moves nothing. Turn it on before applying a
     * plan. Not measured; journal 0061.
     */
    record Submission(String plan, Boolean dryRun) {
        Submission {
            if (plan == null) {
                throw new IllegalArgumentException("give \"plan\": the text of a plan file");
            }
        }
    }

    record Shape(String placement, int shards) {}

    record PlannedMove(int line, String table, Shape from, Shape to, long bytes) {
        static PlannedMove of(PlanValidator.Checked it) {
            return new PlannedMove(
                    it.move().line(),
                    it.move().table().name(),
                    new Shape(
                            PlacementName.shorten(it.from().placement()),
                            it.from().shards()),
                    new Shape(PlacementName.shorten(it.placement()), it.shards()),
                    it.bytes());
        }
    }

    record Preview(String name, boolean applied, long bytes, long seconds, List<PlannedMove> moves) {}

    record Progress(long bytes, long totalBytes, double fraction) {}

    record Shown(
            String name,
            String state,
            Instant createdAt,
            MoveBatch.Counts moves,
            long rolledBack,
            Progress progress,
            @Nullable Long etaSeconds,
            @Nullable Long etaMillis,
            @Nullable String waitingFor,
            List<MovePlan.Problem> problems) {
        static Shown of(MoveBatch batch) {
            return new Shown(
                    batch.header().name(),
                    batch.state().toString(),
                    Instant.ofEpochMilli(batch.header().origin().micros() / 1000),
                    batch.progress().moves(),
                    batch.rolledBack(),
                    new Progress(batch.progress().bytes(), batch.header().bytes(), batch.fraction()),
                    batch.eta().map(it -> (it.toMillis() + 999) / 1000).orElse(null),
                    batch.eta().map(Duration::toMillis).orElse(null),
                    batch.progress().waitingFor().orElse(null),
                    batch.progress().problems());
        }
    }

    record Swept(@JsonUnwrapped Shown batch, List<BatchSweep.Ordered> ordered, List<BatchSweep.Skipped> skipped) {
        static Reply reply(BatchSweep.Outcome outcome) {
            return Reply.json(202, new Swept(Shown.of(outcome.batch()), outcome.ordered(), outcome.skipped()));
        }
    }

    @Override
    public void addTo(Routes routes) {
        routes.post("/v1/batches", Role.OPERATOR, this::submit).withBodyUpTo(PLAN_BYTES, "body-too-large");
        routes.get("/v1/batches", Role.READER, this::list).in(Route.Lane.LISTING);
        routes.get("/v1/batches/{name}", Role.READER, answer(200, batches::status));
        routes.post("/v1/batches/{name}/pause", Role.OPERATOR, answer(202, batches::pause))
                .actingOnEveryRepeat()
                .withoutBody();
        routes.post("/v1/batches/{name}/resume", Role.OPERATOR, answer(202, batches::resume))
                .actingOnEveryRepeat()
                .withoutBody();
        routes.post(
                        "/v1/batches/{name}/rollback",
                        Role.OPERATOR,
                        call -> batches.rollBack(call.path("name"), call.grant().actor())
                                .thenApply(Swept::reply))
                .withoutBody();
        routes.post(
                        "/v1/batches/{name}/expire",
                        Role.OPERATOR,
                        call -> batches.expire(call.path("name")).thenApply(Swept::reply))
                .actingOnEveryRepeat()
                .withoutBody();
        routes.post("/v1/batches/{name}/cancel", Role.OPERATOR, answer(202, batches::cancel))
                .withoutBody();
    }

    private static Route.Handler answer(int status, Function<String, CompletableFuture<MoveBatch>> action) {
        return call -> action.apply(call.path("name")).thenApply(batch -> Reply.json(status, Shown.of(batch)));
    }

    private CompletableFuture<Reply> list(ApiCall call) {
        return batches.list()
                .thenApply(all -> Reply.json(
                        200, Map.of("batches", all.stream().map(Shown::of).toList())));
    }

    private CompletableFuture<Reply> submit(ApiCall call) {
        Submission submission = call.body(Submission.class);
        MovePlan plan = MovePlan.parse(submission.plan());
        CompletableFuture<Reply> reply = Boolean.TRUE.equals(submission.dryRun())
                ? batches.preview(plan).thenCompose(review -> preview(plan, review))
                : batches.apply(plan, call.grant().actor()).thenApply(batch -> Reply.json(202, Shown.of(batch)));
        return reply.exceptionallyCompose(failure -> Async.cause(failure) instanceof InvalidPlan bad
                ? CompletableFuture.completedFuture(
                        Problem.invalid("bad-plan", bad.getMessage()).reply(Map.of("problems", bad.problems())))
                : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<Reply> preview(MovePlan plan, Optional<PlanValidator> review) {
        List<PlannedMove> moves = review.stream()
                .flatMap(it -> it.moves().stream())
                .map(PlannedMove::of)
                .toList();
        long bytes = review.map(PlanValidator::bytes).orElse(0L);
        return plans.seconds(moves.size(), bytes)
                .thenApply(
                        seconds -> Reply.json(200, new Preview(plan.name(), review.isEmpty(), bytes, seconds, moves)));
    }
}
