package dev.decant.operations.batch;

import dev.decant.mover.config.Placement;
import dev.decant.mover.config.Settings;
import dev.decant.operations.plan.MoveAdvisor;
import dev.decant.operations.plan.MovePlan;
import dev.decant.operations.plan.PlanProposal;
import dev.decant.operations.plan.PlanScope;
import dev.decant.operations.plan.Policy;
import dev.decant.operations.plan.PolicyBook;
import dev.decant.operations.plan.PolicyRun;
import dev.decant.operations.plan.TableSurveyor;
import dev.decant.operations.plan.UsageReader;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.port.Aside;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The timer of all policies. One mover of the cluster's first site runs them in turn, and drives their batches, so that each plan sees
 * those before it. It remembers nothing that matters: the batches themselves say what has been ordered, and what that has cost.
 */
public final class PolicyRunner {
    static final String BATCH_PREFIX = "policy.";
    static final String WORK = "policies";

    private static final int MOST_MOVES_A_RUN = 1000;
    private static final long DAY_MICROS = Duration.ofDays(1).toMillis() * 1000;

    /** What a run needs to make its plan. */
    public record Planner(
            TableSurveyor surveyor,
            UsageReader usage,
            Function<Placement, CompletableFuture<Boolean>> isDown,
            Aside aside) {}

    private record Outcome(Optional<String> batch, List<String> moves, List<PlanProposal.LeftOut> skipped) {}

    private final Ports ports;
    private final Settings settings;
    private final PolicyBook book;
    private final Planner planner;
    private final BatchCommands batches;
    private final BatchStore batchStore;
    private final Predicate<String> owns;

    /** By edition, when this mover last knew each to have run. */
    private final Map<PolicyBook.Edition, Long> ranAt = new HashMap<>();

    public PolicyRunner(
            Ports ports,
            Settings settings,
            PolicyBook book,
            Planner planner,
            BatchCommands batches,
            Predicate<String> owns) {
        this.ports = ports;
        this.settings = settings;
        this.book = book;
        this.planner = planner;
        this.batches = batches;
        this.batchStore = new BatchStore(ports, settings);
        this.owns = owns;
    }

    public List<PeriodicTask> routines() {
        return List.of(
                new PeriodicTask(ports, settings.limits()::batchRound, () -> {
                    ranAt.keySet().retainAll(book.known());
                    return Async.forEach(book.known(), 1, this::runIfDue);
                }),
                new PeriodicTask(ports, settings.limits()::slowPoll, () -> isRunner() ? book.settle() : Async.done()));
    }

    private boolean isRunner() {
        return settings.sites().indexOf(settings.site()) == 0 && owns.test(WORK);
    }

    private CompletableFuture<?> runIfDue(PolicyBook.Edition edition) {
        if (!isRunner() || !isDue(edition.policy(), Optional.ofNullable(ranAt.get(edition)))) {
            return Async.done();
        }
        return book.lastRunOf(edition).thenCompose(last -> {
            last.ifPresent(it -> ranAt.put(edition, it.micros()));
            return isDue(edition.policy(), last.map(PolicyRun::micros)) ? run(edition) : Async.done();
        });
    }

    /** Also as its window opens, and if the clock has gone back. */
    private boolean isDue(Policy policy, Optional<Long> last) {
        long now = planner.usage.micros();
        return last.map(at -> Math.abs(now - at) >= policy.every().toMillis() * 1000
                        || (policy.isOpenAt(now) && !policy.isOpenAt(at)))
                .orElse(true);
    }

    private CompletableFuture<Void> run(PolicyBook.Edition edition) {
        long began = planner.usage.micros();
        String name = edition.policy().name();
        return book.inAnySite(name)
                .thenCompose(now -> now.equals(Optional.of(edition))
                        ? plan(edition.policy(), began)
                                .thenApply(it -> Optional.of(new PolicyRun(
                                        edition.edition(), began, it.batch, it.moves, it.skipped, Optional.empty())))
                        : CompletableFuture.completedFuture(Optional.<PolicyRun>empty()))
                .exceptionally(failure -> {
                    if (!(Async.cause(failure) instanceof RequestRefused)) {
                        PeriodicTask.reportIfBug(ports, name, failure);
                    }
                    String lead =
                            Async.cause(failure) instanceof Unavailable ? "it needs every site, and waits for " : "";
                    return Optional.of(new PolicyRun(
                            edition.edition(),
                            began,
                            Optional.empty(),
                            List.of(),
                            List.of(),
                            Optional.of(lead + Async.cause(failure).getMessage())));
                })
                .thenCompose(run -> run.isPresent()
                        ? book.record(name, run.get()).thenRun(() -> ranAt.put(edition, began))
                        : Async.done());
    }

    /** The name comes first. A rival's batch is then either among those that the plan heeds, or has that very name. */
    private CompletableFuture<Outcome> plan(Policy policy, long now) {
        String prefix = BATCH_PREFIX + policy.name() + ".";
        return freeNumber(prefix, 0, 1).thenCompose(number -> plan(policy, now, prefix, prefix + number));
    }

    /** The batches are read before the tables: a table that one has moved meanwhile is then seen where it is. */
    private CompletableFuture<Outcome> plan(Policy policy, long now, String prefix, String name) {
        return batchStore
                .unfinishedAndLatest(prefix, now - DAY_MICROS, Integer.MAX_VALUE)
                .thenCompose(all -> {
                    List<MoveBatch.Header> own = all.stream()
                            .map(MoveBatch::header)
                            .filter(it -> Policy.authorOf(it.origin()).equals(Optional.of(policy.name())))
                            .toList();
                    long spent = own.stream()
                            .filter(it -> now - it.origin().micros() < DAY_MICROS)
                            .mapToLong(MoveBatch.Header::bytes)
                            .sum();
                    long budget = policy.maxBytesPerDay()
                            .map(it -> Math.max(0, it - spent))
                            .orElse(Long.MAX_VALUE);
                    // A table that is too busy does not wait for its turn in another batch.
                    boolean isUrgent = policy.goal().rate().isPresent();
                    return awaitedBy(all.stream()
                                    .filter(it -> !it.hasEnded() && (!isUrgent || own.contains(it.header())))
                                    .toList())
                            .thenCombine(
                                    down(),
                                    (awaited, down) -> new PlanScope(
                                            policy.goal().tablePrefix(),
                                            budget,
                                            policy.cooldown(),
                                            policy.retain(),
                                            awaited,
                                            down))
                            .thenCompose(scope -> planner.surveyor
                                    .fresh()
                                    .thenCompose(survey -> planner.aside.run(
                                            Long.MAX_VALUE,
                                            () -> policy.goal().propose(new MoveAdvisor(survey, scope)))))
                            .thenCompose(proposal -> apply(
                                    policy,
                                    proposal,
                                    MovePlan.parse(proposal.toText(name, Duration.ZERO, ports.level()::hasReached)),
                                    budget));
                });
    }

    /**
     * The first number after those that a policy's batches have, by strides that double. Two movers that make one run give it one
     * name, by which they find out.
     *
     * @param taken zero, or the number of some batch
     */
    private CompletableFuture<Long> freeNumber(String prefix, long taken, long stride) {
        return batchStore.find(prefix + (taken + stride)).thenCompose(found -> {
            if (!found.isEmpty()) {
                return freeNumber(prefix, taken + stride, 2 * stride);
            }
            return stride == 1 ? CompletableFuture.completedFuture(taken + 1) : freeNumber(prefix, taken, 1);
        });
    }

    private CompletableFuture<Set<String>> awaitedBy(List<MoveBatch> running) {
        Set<String> tables = new HashSet<>();
        return Async.forEach(
                        running,
                        4,
                        batch -> batchStore
                                .items(batch.header())
                                .thenAccept(items -> items.stream()
                                        .filter(it -> it.stage().compareTo(BatchItem.Stage.MOVING) <= 0)
                                        .forEach(it -> tables.add(it.table()))))
                .thenApply(read -> tables);
    }

    private CompletableFuture<Set<String>> down() {
        Set<String> names = new HashSet<>();
        return Async.map(
                        settings.placements().all().stream()
                                .filter(it -> !it.closed())
                                .toList(),
                        placement -> planner.isDown
                                .apply(placement)
                                .thenAccept(is -> names.addAll(is ? List.of(placement.name()) : List.of())))
                .thenApply(asked -> names);
    }

    /** The budget goes by the sizes that the batch will record, which the survey's need not be. */
    private CompletableFuture<Outcome> apply(Policy policy, PlanProposal proposal, MovePlan whole, long budget) {
        MovePlan plan = new MovePlan(
                whole.name(),
                whole.digest(),
                whole.moves().stream().limit(MOST_MOVES_A_RUN).toList(),
                List.of());
        return batches.check(plan).thenCompose(review -> {
            List<PlanProposal.LeftOut> skipped = new ArrayList<>(proposal.leftOut());
            review.problems()
                    .forEach(problem -> plan.moves().stream()
                            .filter(it -> it.line() == problem.line())
                            .forEach(it -> skipped.add(
                                    new PlanProposal.LeftOut(it.table().name(), problem.message()))));
            boolean isOpen = policy.dryRun() || policy.isOpenAt(planner.usage.micros());
            List<PlanValidator.Checked> kept = new ArrayList<>();
            long left = budget;
            for (PlanValidator.Checked line : review.moves()) {
                if (review.problems().stream()
                        .anyMatch(it -> it.line() == line.move().line())) {
                    continue;
                }
                if (isOpen && line.bytes() <= left) {
                    kept.add(line);
                    left -= line.bytes();
                } else {
                    skipped.add(new PlanProposal.LeftOut(
                            line.move().table().name(),
                            isOpen
                                    ? PlanProposal.overBudget(line.bytes(), left)
                                    : "it is outside the window "
                                            + policy.window().orElseThrow()));
                }
            }
            List<MovePlan.Move> lines =
                    kept.stream().map(PlanValidator.Checked::move).toList();
            List<String> tables = lines.stream().map(it -> it.table().name()).toList();
            return policy.dryRun() || kept.isEmpty()
                    ? CompletableFuture.completedFuture(new Outcome(Optional.empty(), tables, skipped))
                    : batches.applyChecked(
                                    MovePlan.of(plan.name(), lines),
                                    new PlanValidator(kept, List.of()),
                                    policy.author())
                            .thenApply(batch -> new Outcome(Optional.of(plan.name()), tables, skipped));
        });
    }
}
