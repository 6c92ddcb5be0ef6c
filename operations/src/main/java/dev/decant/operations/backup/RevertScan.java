package dev.decant.operations.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.documents.LiveSet;
import dev.decant.protocol.documents.TableViews;
import dev.decant.protocol.documents.WaitingRows;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.rounds.Change;
import dev.decant.protocol.rounds.Condition;
import dev.decant.protocol.rounds.Rounds;
import dev.decant.protocol.rounds.Ruling;
import dev.decant.protocol.row.Amendments;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeyPage;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.support.Async;
import dev.decant.store.backup.BackupCalls;
import dev.decant.store.transfer.Errands;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * A revert's pass over its table and its point. Each key that differs is changed by a round, which looks at the row's timestamps. A plain
 * write would not do, as it would overrule a patch that came between the look and the write.
 *
 * <p>A page's keys are counted, and the counts stored, before they are changed. A run that takes over could not tell them from keys that
 * never differed.
 */
final class RevertScan {
    private static final int ROUNDS_AT_ONCE = 64;
    private static final int MOST_ROWS_IN_A_PAGE = 500;
    private static final int TRIES_IN_A_TURN = 3;
    private static final Duration TURN = Duration.ofSeconds(5);

    /** @param isCountedHere whether this try has counted it, and so knows that no earlier one has changed it */
    private record Difference(Key key, Change change, boolean isCountedHere) {}

    private final JobRun run;
    private final BackupBench bench;
    private final BackupJob job;
    private final TableViews views;
    private final Rounds rounds;
    private final ChainReader chain;
    private final List<BackupCalls.Recount> recounts;
    private final int retirements;
    private Optional<KeyPage> live = Optional.empty();
    private int pageRows = MOST_ROWS_IN_A_PAGE;
    private Key from;
    private Key countedUpTo;
    private JobOutcome.Reverted keys;

    RevertScan(
            JobRun run,
            TableViews views,
            ChainReader chain,
            List<BackupCalls.Recount> recounts,
            JobOutcome.Progress start) {
        this.run = run;
        this.bench = run.bench();
        this.job = run.job();
        this.views = views;
        this.rounds = new Rounds(
                bench.ports(), bench.settings().limits(), bench.store().ballots(), views);
        this.chain = chain;
        this.recounts = recounts;
        this.retirements = start.retirements();
        this.from = start.from();
        this.countedUpTo = start.countedUpTo();
        this.keys = start.keys();
    }

    CompletableFuture<JobOutcome.Reverted> run() {
        return Async.repeatWhile(
                        this::hasMore, () -> run.persist(() -> bench.room().inTurn(this::takeTurn)))
                .thenApply(scanned -> keys);
    }

    private boolean hasMore() {
        return from.compareTo(KeySpan.ALL.to()) < 0;
    }

    private CompletableFuture<Void> takeTurn() {
        long began = bench.ports().loop().nanos();
        return Async.repeatWhile(
                        () -> hasMore() && bench.ports().loop().nanos() - began < TURN.toNanos(), this::revertPage)
                .whenComplete((ended, failure) -> {
                    live = Optional.empty();
                    chain.release();
                })
                .thenCompose(ended -> saveProgress());
    }

    private CompletableFuture<Void> saveProgress() {
        return run.save(new JobOutcome.Progress(from, countedUpTo, keys, retirements));
    }

    private CompletableFuture<Void> revertPage() {
        Errands.requireWanted(run::isWanted);
        return chain.from(from)
                .thenCompose(saved -> livePage().thenCompose(now -> {
                    KeySpan span = new KeySpan(from, Collections.min(List.of(saved.end(), now.end())));
                    List<Difference> differences = compare(within(span, saved), within(span, now));
                    countedUpTo = Collections.max(List.of(countedUpTo, span.to()));
                    return (differences.isEmpty() || job.isDryRun()
                                    ? Async.done()
                                    : saveProgress()
                                            .thenCompose(
                                                    noted -> Async.forEach(differences, ROUNDS_AT_ONCE, this::revert)))
                            .thenRun(() -> {
                                from = span.to();
                                run.advanced();
                            });
                }));
    }

    private static Map<Key, Row> within(KeySpan span, KeyPage page) {
        Map<Key, Row> rows = new TreeMap<>();
        page.rows().stream().filter(it -> span.contains(it.key())).forEach(it -> rows.put(it.key(), it));
        return rows;
    }

    private CompletableFuture<KeyPage> livePage() {
        return live.filter(it -> it.end().compareTo(from) > 0)
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> run.persist(this::scan, TRIES_IN_A_TURN).thenApply(page -> {
                    live = Optional.of(page);
                    return page;
                }));
    }

    /** A page that is too large for the store fails, so each failure halves the next. */
    private CompletableFuture<KeyPage> scan() {
        return views.hold(job.table())
                .thenCompose(held -> new LiveSet(bench.ports(), held.view(), new WaitingRows())
                        .scan(KeySpan.ALL.beyond(from), pageRows)
                        .thenCompose(page -> held.stands().get().thenApply(stands -> {
                            if (!stands) {
                                throw new Unavailable(
                                        "the storages of table " + job.subject() + " to stay as they are");
                            }
                            return page;
                        })))
                .whenComplete((page, failure) -> pageRows =
                        failure != null ? Math.max(1, pageRows / 2) : Math.min(MOST_ROWS_IN_A_PAGE, pageRows * 2));
    }

    private List<Difference> compare(Map<Key, Row> saved, Map<Key, Row> now) {
        Set<Key> all = new TreeSet<>(saved.keySet());
        all.addAll(now.keySet());
        List<Difference> differences = new ArrayList<>();
        JobOutcome.Reverted counted = keys;
        for (Key key : all) {
            Optional<Row> row = Optional.ofNullable(now.get(key));
            Optional<Change> change = changeOf(Optional.ofNullable(saved.get(key)), row);
            if (change.isPresent()) {
                boolean isNew = key.compareTo(countedUpTo) >= 0;
                boolean applies = change.get().condition().holdsFor(row);
                if (applies) {
                    differences.add(new Difference(key, change.get(), isNew));
                }
                if (isNew) {
                    counted = applies ? counted.plus(change.get().kind(), 1) : counted.leavingOne();
                }
            }
        }
        keys = counted;
        return differences;
    }

    private Optional<Change> changeOf(Optional<Row> saved, Optional<Row> row) {
        Optional<Row> wanted = saved.filter(it -> !it.isDeletion());
        Optional<Row> document = row.filter(it -> !it.isDeletion());
        Amendments.Deadline deadline = wanted.map(it -> BackupCalls.Recount.apply(recounts, it.deadline()))
                .orElse(Amendments.Deadline.NONE);
        if (wanted.map(Row::document).equals(document.map(Row::document))
                && document.stream().allMatch(it -> it.deadline().equals(deadline))) {
            return Optional.empty();
        }
        return Optional.of(new Change(
                wanted.isPresent() ? Change.Kind.PUT : Change.Kind.DELETE,
                Condition.unchangedSince(job.micros()),
                wanted.map(Row::text).orElse(new byte[0]),
                deadline));
    }

    private CompletableFuture<Void> revert(Difference it) {
        int[] tries = {0};
        return run.persist(
                        () -> {
                            tries[0]++;
                            return apply(it.key, it.change);
                        },
                        TRIES_IN_A_TURN)
                .thenAccept(isApplied -> {
                    // A later try may have met the write of an earlier one.
                    if (!isApplied && it.isCountedHere && tries[0] == 1) {
                        keys = keys.plus(it.change.kind(), -1).leavingOne();
                    }
                });
    }

    private CompletableFuture<Boolean> apply(Key key, Change change) {
        return rounds.rule(job.table(), key, change, Optional.empty(), run::isWanted)
                .thenCompose(ruling -> {
                    if (ruling.kind() != Ruling.Kind.CONDITION_FAILED) {
                        // Any other refusal is thrown.
                        return completedFuture(!ruling.answer().isEmpty());
                    }
                    return (ruling.version().isEmpty() ? requireNoCollection() : Async.done()).thenApply(none -> false);
                });
    }

    /** The key has no row. It may have been deleted since the revert began, if such markers have been collected, or long before. */
    private CompletableFuture<Void> requireNoCollection() {
        return views.hold(job.table()).thenAccept(held -> {
            if (held.view().markers().collected() > job.micros()) {
                throw new RequestRefused(
                        RequestRefused.Kind.CONFLICT,
                        "version-collected",
                        "a move has collected deletions that were made since the revert began, so it cannot tell which keys to leave alone: revert again");
            }
        });
    }
}
