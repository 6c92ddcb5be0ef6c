package dev.decant.store.replica;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Answer;
import dev.decant.store.call.Call;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.ReplicaId;
import dev.decant.store.replica.PeerCalls.Batch;
import dev.decant.store.replica.PeerCalls.Changes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Applies batches of other replicas' logs. It keeps one invariant, from which replication, repair and catching up all follow:
 * <em>for every entry that a replica's vector covers, its own log has or had an entry of that key that is no older</em>, and the
 * replica has that row, or else the shard's seal. So whoever has read one replica's logs to their end may adopt that replica's whole vector.
 */
final class Follower {
    record Applying(CompletableFuture<Void> stored, CompletableFuture<Void> adopted) {}

    /** A vector that one run of a sender had when its logs ended there. */
    private record Goal(long run, LogVector ends, LogVector vector) {}

    private final Core core;
    private final Links links;
    private final Coverage coverage;
    private final Comparisons comparisons;
    private final RecentEchoes echoed = new RecentEchoes();
    private final Map<ReplicaId, Goal> goals = new TreeMap<>();

    Follower(Core core, Links links, Coverage coverage) {
        this.core = core;
        this.links = links;
        this.coverage = coverage;
        this.comparisons = new Comparisons(core, links);
    }

    /** Covers the vector that the other has when it first answers, all from one run. Gives that answer. */
    CompletableFuture<Answer<Batch>> catchUp(Holder other) {
        return links.call(other, PeerCalls.CATCH_UP, position())
                .thenCompose(first -> applyNow(first, first.body())
                        .thenCompose(applied -> Async.repeatWhile(
                                () -> !core.state().vector().covers(first.body().vector()),
                                () -> links.callAgain(first, PeerCalls.CATCH_UP, position())
                                        .thenCompose(it -> applyNow(first, it))))
                        .thenApply(covered -> first));
    }

    private PeerCalls.Position position() {
        return new PeerCalls.Position(core.state().vector());
    }

    private CompletableFuture<Void> applyNow(Answer<?> sender, Batch batch) {
        return apply(sender, batch, Async.done(), Duration.ZERO, () -> true).adopted;
    }

    /**
     * Stores a batch's rows at once, and adopts its vector after the batch before it.
     *
     * @param grace how long a row that is lacking may take to come by another way, before it is fetched
     * @param isWanted whether its stream still lasts
     */
    Applying apply(
            Answer<?> answer, Batch batch, CompletableFuture<Void> previous, Duration grace, BooleanSupplier isWanted) {
        if (core.state().vector().covers(batch.reaches())) {
            return new Applying(Async.done(), previous);
        }
        // Many batches may wait behind a comparison, so what waits keeps no rows.
        Answer<?> sender = new Answer<>(answer.from(), answer.voice(), Call.NOTHING);
        Batch rest = batch.withoutChanges();
        CompletableFuture<Void> turn = CompletableFuture.allOf(previous, comparisons.run(sender, rest, isWanted));
        Intake intake = new Intake(core, links, sender);
        List<Intake.Entry> bare = new ArrayList<>();
        batch.changes().forEach(some -> bare.addAll(Intake.entries(some.shard(), some.origin(), some.heads())));
        Echoes echoes = new Echoes(rest, echoed);
        List<Changes> changes = batch.changes();
        boolean[] isAdopted = {false};
        // Every step of a move waits for the catalog's rows, and a backlog for each of its pages.
        boolean mayWait = !isHurried(grace)
                && batch.cutAt().isEmpty()
                && !Group.isCatalog(core.state().group());
        Supplier<CompletableFuture<Void>> store = () -> intake.sift(bare).thenCompose(sifted -> {
            List<Changes> rows = new ArrayList<>(sifted.unlogged());
            batch.changes().stream().filter(it -> !it.rows().isEmpty()).forEach(rows::add);
            isAdopted[0] = sifted.lacking().isEmpty() && turn.isDone();
            if (isAdopted[0]) {
                return turn.thenCompose(done -> adopt(sender, rest, rows, grace, commit -> {
                    echoes.addSealedAmong(changes, commit::isSealed);
                    echoes.log(commit);
                }));
            }
            CompletableFuture<Void> waited =
                    sifted.lacking().isEmpty() || isHurried(grace) ? Async.done() : Async.sleep(core.loop(), grace);
            return intake.store(rows, List.of())
                    .thenCompose(done -> waited)
                    .thenCompose(done -> intake.obtain(sifted.lacking()))
                    .thenRun(() -> echoes.addSealedAmong(
                            changes, shard -> core.state().shard(shard).state().isSealed()));
        });
        CompletableFuture<Void> stored = intake.foretell(changes, batch.vector(), mayWait, store);
        return new Applying(
                stored,
                stored.thenCompose(done -> turn)
                        .thenCompose(done -> isAdopted[0]
                                ? Async.done()
                                : adopt(sender, rest, List.of(), Duration.ZERO, echoes::log))
                        .thenRun(echoes::remember));
    }

    /** Whether a barrier or a move waits for what the streams bring. */
    boolean isAwaited() {
        return coverage.isAwaited();
    }

    private boolean isHurried(Duration grace) {
        return grace.isZero() || isAwaited();
    }

    private CompletableFuture<Void> adopt(
            Answer<?> sender, Batch batch, List<Changes> rows, Duration grace, Consumer<Commit> echo) {
        boolean mayWait =
                rows.isEmpty() && batch.seals().isEmpty() && batch.cutAt().isEmpty() && !isHurried(grace);
        return new Intake(core, links, sender)
                .store(mayWait ? WriteQueue.Kind.PASSENGER : WriteQueue.Kind.STREAM, rows, batch.seals(), commit -> {
                    if (!commit.covers(batch.since())) {
                        throw new Unavailable("a batch of a stream is missing");
                    }
                    if (!batch.trimmed().isEmpty() && !Safeguard.COMPARISON_ADOPTS.holds()) {
                        throw new Unavailable("a log does not reach back far enough");
                    }
                    echo.accept(commit);
                    commit.adopt(batch.reaches());
                    adoptGoal(commit, sender, batch);
                });
    }

    /** A follower that stays behind never reads the logs to their end, but does get to where they once ended. */
    private void adoptGoal(Commit commit, Answer<?> sender, Batch batch) {
        long run = sender.voice().run();
        Goal goal = goals.remove(sender.from().id());
        boolean isReached = goal != null && commit.covers(goal.ends);
        if (goal != null && isReached) {
            commit.adopt(goal.vector);
        }
        if (batch.cutAt().isPresent()) {
            goals.put(
                    sender.from().id(),
                    goal == null || isReached || goal.run != run ? new Goal(run, batch.ends(), batch.vector()) : goal);
        }
    }
}
