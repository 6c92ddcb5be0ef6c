package dev.decant.operations.plan;

import dev.decant.mover.config.Placement;
import dev.decant.mover.config.PlacementRegistry;
import dev.decant.mover.pacing.BackgroundControl;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.level.ClusterLevel;
import dev.decant.protocol.port.ProtocolLoop;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * What operators ask that takes a survey to answer.
 *
 * @param onRemoved gets the {@linkplain PlacementRegistry#closingOf closing} of each placement that has been found empty since
 */
public record PlanCommands(
        ProtocolLoop loop,
        ClusterLevel level,
        TableSurveyor surveyor,
        PlacementRegistry placements,
        BackgroundControl background,
        Function<Map<String, Long>, CompletableFuture<Void>> onRemoved) {
    private static final DateTimeFormatter STAMP =
            DateTimeFormatter.ofPattern("yyyyMMdd-HHmmss").withZone(ZoneOffset.UTC);

    /**
     * @param plan the text of a plan file
     * @param savedBytes see {@link PlanProposal#savedBytes}
     */
    public record Proposed(String plan, int moves, long bytes, long seconds, long savedBytes) {}

    public CompletableFuture<Proposed> propose(String kind, Function<MoveAdvisor, PlanProposal> advice) {
        return propose(kind, PlanScope.ALL, advice, work -> CompletableFuture.completedFuture(work.get()));
    }

    /** @param aside runs the advice, which takes seconds on a large ring, and ends on the loop */
    public CompletableFuture<Proposed> propose(
            String kind,
            PlanScope scope,
            Function<MoveAdvisor, PlanProposal> advice,
            Function<Supplier<PlanProposal>, CompletableFuture<PlanProposal>> aside) {
        return surveyor.fresh()
                .thenCompose(survey -> aside.apply(() -> advice.apply(new MoveAdvisor(survey, scope))))
                .thenCompose(proposal -> seconds(proposal.moves(), proposal.bytes())
                        .thenApply(seconds -> {
                            String name = kind + "-" + STAMP.format(Instant.ofEpochMilli(loop.wallMicros() / 1000));
                            String text = proposal.toText(name, Duration.ofSeconds(seconds), level::hasReached);
                            return new Proposed(
                                    text, proposal.moves(), proposal.bytes(), seconds, proposal.savedBytes());
                        }));
    }

    /** How long so many moves should take, under the operator's cap. */
    public CompletableFuture<Long> seconds(int moves, long bytes) {
        return background
                .read()
                .thenApply(limits -> Math.round(DurationEstimate.seconds(moves, bytes, limits.maxBytesPerSecond())));
    }

    /**
     * Closes a placement that holds nothing any more, and then looks again, for an order that came in between. The first look
     * asks every site too: once it is closed, movers turn away an order that another site has already answered.
     */
    public CompletableFuture<Placement> remove(String name) {
        return placements.lookFor(Optional.of(name)).thenCompose(looked -> removeAsKnown(name));
    }

    private CompletableFuture<Placement> removeAsKnown(String name) {
        List<Placement> meant = placements.all().stream()
                .filter(it -> it.isCalled(name))
                .sorted(Comparator.comparing(Placement::closed))
                .toList();
        if (meant.isEmpty()) {
            throw new RequestRefused(RequestRefused.Kind.NOT_FOUND, "placement-not-found", placements.choices());
        }
        Map<String, Long> closings = new HashMap<>();
        return surveyor.ofEverySite()
                .thenAccept(survey -> meant.forEach(it -> requireEmpty(it.name(), survey, "")))
                .thenCompose(empty -> placements.close(name))
                .thenRun(() -> meant.forEach(it -> closings.put(it.name(), placements.closingOf(it.name()))))
                .thenCompose(closed -> surveyor.ofEverySite())
                .thenAccept(survey -> meant.forEach(it -> requireEmpty(it.name(), survey, " is closed now, but")))
                .thenCompose(stillEmpty -> onRemoved.apply(closings))
                .thenApply(recorded -> meant.get(0).close());
    }

    private static void requireEmpty(String name, TableSurvey survey, String state) {
        int storages = survey.storages().getOrDefault(name, 0);
        if (storages > 0) {
            int tables = survey.tablesIn(name).size();
            throw new RequestRefused(
                    RequestRefused.Kind.CONFLICT,
                    "placement-not-empty",
                    "%s%s holds %d tables and %d other copies: drain it, and wait until those are purged"
                                    .formatted(name, state, tables, storages - tables)
                            + survey.deletedTablesIn(name)
                                    .map(it -> ". Also, " + it)
                                    .orElse(""));
        }
    }
}
