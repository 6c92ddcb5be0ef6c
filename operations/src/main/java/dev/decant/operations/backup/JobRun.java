package dev.decant.operations.backup;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.decant.mover.agreement.RepairRequests;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.Bugs;
import dev.decant.store.transfer.Errands;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** One mover's run of one job. It repeats the steps that fail, and tells operators what it waits for. */
final class JobRun {
    private static final Duration FIRST_REST = Duration.ofMillis(100);
    private static final Duration TELLS_EVERY = Duration.ofSeconds(5);
    private static final Duration LOOKS_EVERY = Duration.ofSeconds(2);
    private static final int MOST_DOUBLINGS = 8;

    private final BackupBench bench;
    private final BackupJob job;
    private final BooleanSupplier wanted;
    private final long beganMicros;
    private long advancedAt;
    private long toldAt;
    private boolean isTelling;
    private boolean isShownWaiting;
    private boolean isCalledOff;
    private long lastStamp;
    private Optional<JobOutcome.Progress> progress = Optional.empty();

    JobRun(BackupBench bench, BackupJob job, BooleanSupplier wanted) {
        this.bench = bench;
        this.job = job;
        this.wanted = wanted;
        this.beganMicros = bench.store().micros();
        this.advancedAt = bench.ports().loop().nanos();
        this.toldAt = advancedAt - TELLS_EVERY.toNanos();
    }

    BackupBench bench() {
        return bench;
    }

    BackupJob job() {
        return job;
    }

    long beganMicros() {
        return beganMicros;
    }

    boolean isWanted() {
        return !isCalledOff && wanted.getAsBoolean();
    }

    /** From now on its outcome says what it waits for. A revert's first outcome lets a server answer, so it must not come early. */
    CompletableFuture<Void> announce() {
        return tell("").thenRun(() -> isTelling = true);
    }

    private CompletableFuture<Void> tell(String waitingFor) {
        isShownWaiting = !waitingFor.isEmpty();
        lastStamp = Math.max(lastStamp + 1, bench.store().micros());
        return bench.board().record(JobOutcome.running(job, waitingFor, progress), lastStamp);
    }

    /** What an earlier run has said. */
    void goOnFrom(JobOutcome earlier) {
        progress = earlier.progress();
    }

    Optional<JobOutcome.Progress> progress() {
        return progress;
    }

    CompletableFuture<Void> save(JobOutcome.Progress reached) {
        progress = Optional.of(reached);
        return tell("");
    }

    /**
     * Fails as soon as the job turns out to be over, whatever the work waits for. The work then ends by itself, as it is no longer wanted.
     * A refusal of the question, as for a deleted table, counts as yes.
     */
    <T> CompletableFuture<T> unless(Supplier<CompletableFuture<Boolean>> isOver, Supplier<CompletableFuture<T>> work) {
        CompletableFuture<T> result = new CompletableFuture<>();
        Async.whenEnded(Async.call(work), (value, failure) -> {
            if (failure == null) {
                result.complete(value);
            } else if (!result.completeExceptionally(failure)) {
                Bugs.reportIfBug(failure);
            }
        });
        whileUnderWay(
                result,
                () -> Async.bestEffort(Async.call(isOver)
                        .exceptionallyCompose(failure -> Async.cause(failure) instanceof RequestRefused
                                ? CompletableFuture.completedFuture(true)
                                : failedFuture(failure))
                        .thenAccept(over -> {
                            if (over && !result.isDone()) {
                                isCalledOff = true;
                                result.completeExceptionally(new Unavailable("the job has been ended"));
                            }
                        })));
        return result;
    }

    private void whileUnderWay(CompletableFuture<?> work, Supplier<CompletableFuture<Void>> look) {
        Async.detach(Async.repeatWhile(
                () -> !work.isDone(),
                () -> Async.sleep(bench.ports().loop(), LOOKS_EVERY)
                        .thenCompose(rested -> work.isDone() ? Async.done() : look.get())));
    }

    /** Like {@link #persist}, for a step that may hang instead of failing. If it takes long, operators are told what it is. */
    <T> CompletableFuture<T> awaiting(String what, Supplier<CompletableFuture<T>> step) {
        CompletableFuture<T> work = persist(() -> Async.call(step)
                .exceptionallyCompose(failure -> failedFuture(
                        Async.cause(failure) instanceof Unavailable cause && !what.equals(cause.getMessage())
                                ? new Unavailable(what + ": " + cause.getMessage(), cause)
                                : failure)));
        whileUnderWay(work, () -> Async.done().thenRun(() -> tellSometimes(what)));
        return work.whenComplete((done, failure) -> advanced());
    }

    /** Afterwards every site has all that any had of the job's table before. */
    CompletableFuture<Void> passBarrier(String what) {
        return awaiting(
                what,
                () -> bench.repairs()
                        .get()
                        .run(
                                job.kind().name().toLowerCase(Locale.ROOT),
                                Optional.of(List.of(job.subject())),
                                this::isWanted)
                        .thenAccept(state -> {
                            if (state != RepairRequests.State.DONE) {
                                throw new Unavailable(what);
                            }
                        }));
    }

    /** For a step that has moved rows or objects. */
    void advanced() {
        advancedAt = bench.ports().loop().nanos();
        if (isShownWaiting) {
            tellSometimes("");
        }
    }

    private void tellSometimes(String waitingFor) {
        long now = bench.ports().loop().nanos();
        if (isTelling && !isCalledOff && now - toldAt >= TELLS_EVERY.toNanos()) {
            toldAt = now;
            Async.detach(tell(waitingFor));
        }
    }

    /** Only a point gives up, so that one table cannot keep all the others from ever being restorable. */
    boolean hasGivenUp() {
        return job.kind() == BackupJob.Kind.POINT
                && bench.ports().loop().nanos() - advancedAt
                        > bench.settings().limits().repairPatience().toNanos();
    }

    /** Repeats the step for as long as it is {@link Unavailable}. */
    <T> CompletableFuture<T> persist(Supplier<CompletableFuture<T>> step) {
        return persist(step, Integer.MAX_VALUE);
    }

    /** The same, up to so many tries. */
    <T> CompletableFuture<T> persist(Supplier<CompletableFuture<T>> step, int tries) {
        List<T> result = new ArrayList<>();
        int[] failures = {0};
        return Async.repeatWhile(result::isEmpty, () -> {
                    Errands.requireWanted(this::isWanted);
                    return Async.call(step).thenAccept(result::add).exceptionallyCompose(failure -> {
                        if (!(Async.cause(failure) instanceof Unavailable cause)
                                || ++failures[0] >= tries
                                || hasGivenUp()) {
                            return failedFuture(failure);
                        }
                        tellSometimes(String.valueOf(cause.getMessage()));
                        Duration rest = FIRST_REST.multipliedBy(1L << Math.min(failures[0] - 1, MOST_DOUBLINGS));
                        return Async.sleep(
                                bench.ports().loop(),
                                Collections.min(
                                        List.of(rest, bench.settings().limits().lately())));
                    });
                })
                .thenApply(done -> result.get(0));
    }
}
