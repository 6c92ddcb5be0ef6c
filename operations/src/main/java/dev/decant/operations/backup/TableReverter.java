package dev.decant.operations.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.catalog.TableView;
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
import dev.decant.protocol.support.SharedRounds;
import dev.decant.store.backup.BackupCalls;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Brings a live table back to a point, and leaves alone the keys that its site has changed since the revert was accepted.
 *
 * <p>First the revert's timestamp becomes a fact of the table, and every server of the site takes note. From then on each write leaves a
 * greater one in its row: see {@link TableView#stamped}. Only then is the call answered. Each key that differs is then changed by a round,
 * which looks at the row's timestamps. A plain write would not do, as it would overrule a patch that came between the look and the write.
 */
final class TableReverter {
    private static final int ROUNDS_AT_ONCE = 64;
    private static final int MOST_ROWS_IN_A_PAGE = 500;

    private final JobRun run;
    private final BackupBench bench;
    private final BackupJob job;
    private final BackupSource source;
    private final TableViews views;
    private final Rounds rounds;
    private final Function<String, CompletableFuture<Void>> handshake;
    private List<BackupCalls.Recount> recounts = List.of();
    private int pageRows = MOST_ROWS_IN_A_PAGE;
    private long put;
    private long deleted;
    private long leftAlone;

    /** @param handshake is done when no server of the site goes by facts of the table from before the call */
    TableReverter(JobRun run, Function<String, CompletableFuture<Void>> handshake) {
        this.run = run;
        this.bench = run.bench();
        this.job = run.job();
        this.source = job.source().orElseThrow();
        this.handshake = handshake;
        SharedRounds<String, String, TableFacts> loads = new SharedRounds<>(
                Integer.MAX_VALUE, (table, asked) -> bench.catalog().load(table));
        this.views = TableViews.byReading(
                table -> loads.join(table, table), bench.settings().site());
        this.rounds = new Rounds(
                bench.ports(), bench.settings().limits(), bench.store().ballots(), views);
    }

    CompletableFuture<JobOutcome> revert() {
        BackupShelf shelf = bench.shelf(source.bucket());
        return mark().thenCompose(marked -> run.announce())
                .thenCompose(announced -> run.persist(() -> shelf.read(source.manifest(), PointManifest.class)))
                .thenCompose(point -> {
                    PointManifest.Entry entry = point.table(source.table()).orElseThrow();
                    return FileLoads.of(run, source.bucket())
                            .thenCompose(loads -> loads.check(entry))
                            .thenCompose(checked -> bench.counts().now())
                            .thenAccept(now -> recounts =
                                    point.recounts(now, bench.settings().retiredSites()))
                            .thenCompose(known -> shelf.reading(
                                    entry,
                                    shelf.read(entry)
                                            .thenCompose(chain ->
                                                    revertAll(new ChainReader(shelf, entry.chain(), chain.files())))));
                })
                .thenApply(done -> new JobOutcome(
                        job,
                        JobOutcome.State.DONE,
                        "",
                        bench.store().micros(),
                        source.manifest(),
                        1,
                        0,
                        Optional.of(new JobOutcome.Reverted(put, deleted, leftAlone))));
    }

    private CompletableFuture<Void> mark() {
        return job.isDryRun()
                ? Async.done()
                : views.hold(job.table())
                        .thenCompose(isThere -> bench.record(
                                job.table(),
                                Fact.OfRestore.Phase.REVERTED,
                                HexFormat.of().toHexDigits(job.micros())))
                        .thenCompose(recorded -> handshake.apply(job.subject()));
    }

    private CompletableFuture<Void> revertAll(ChainReader chain) {
        KeySpan[] rest = {KeySpan.ALL};
        NavigableMap<Key, Row> saved = new TreeMap<>();
        Key[] savedUpTo = {KeySpan.ALL.from()};
        return Async.repeatWhile(
                () -> !rest[0].isEmpty(),
                () -> run.persist(() -> scan(rest[0])).thenCompose(live -> {
                    NavigableMap<Key, Row> now = new TreeMap<>();
                    live.rows().forEach(it -> now.put(it.key(), it));
                    // The point may have far more rows than the table has here, so they are taken in bounded steps.
                    return Async.repeatWhile(
                            () -> rest[0].from().compareTo(live.end()) < 0,
                            () -> Async.repeatWhile(
                                            () -> savedUpTo[0].compareTo(live.end()) < 0 && saved.size() < pageRows,
                                            () -> run.persist(chain::next).thenAccept(page -> {
                                                page.rows().forEach(it -> saved.put(it.key(), it));
                                                savedUpTo[0] = page.end();
                                            }))
                                    .thenCompose(read -> {
                                        Key end = Collections.min(List.of(savedUpTo[0], live.end()));
                                        return revertKeys(saved.headMap(end), now.headMap(end))
                                                .thenRun(() -> rest[0] = rest[0].beyond(end));
                                    }));
                }));
    }

    /** A page that is too large for the store fails, so each failure halves the next. */
    private CompletableFuture<KeyPage> scan(KeySpan span) {
        return views.hold(job.table())
                .thenCompose(held -> new LiveSet(bench.ports(), held.view(), new WaitingRows())
                        .scan(span, pageRows)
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

    /** It empties both. */
    private CompletableFuture<Void> revertKeys(SortedMap<Key, Row> saved, SortedMap<Key, Row> live) {
        Set<Key> keys = new TreeSet<>(saved.keySet());
        keys.addAll(live.keySet());
        return Async.forEach(
                        List.copyOf(keys),
                        ROUNDS_AT_ONCE,
                        key -> revertKey(
                                key,
                                Optional.ofNullable(saved.remove(key)).filter(it -> !it.isDeletion()),
                                Optional.ofNullable(live.remove(key))))
                .thenRun(run::advanced);
    }

    private CompletableFuture<Void> revertKey(Key key, Optional<Row> wanted, Optional<Row> row) {
        Optional<Row> document = row.filter(it -> !it.isDeletion());
        Amendments.Deadline deadline = wanted.map(it -> BackupCalls.Recount.apply(recounts, it.deadline()))
                .orElse(Amendments.Deadline.NONE);
        if (wanted.map(Row::document).equals(document.map(Row::document))
                && document.stream().allMatch(it -> it.deadline().equals(deadline))) {
            return Async.done();
        }
        Condition unchanged = Condition.unchangedSince(job.micros());
        if (!unchanged.holdsFor(row)) {
            leftAlone++;
            return Async.done();
        }
        Change change = new Change(
                wanted.isPresent() ? Change.Kind.PUT : Change.Kind.DELETE,
                unchanged,
                wanted.map(Row::text).orElse(new byte[0]),
                deadline);
        return (job.isDryRun() ? completedFuture(true) : run.persist(() -> apply(key, change)))
                .thenAccept(isApplied -> {
                    leftAlone += isApplied ? 0 : 1;
                    put += isApplied && wanted.isPresent() ? 1 : 0;
                    deleted += isApplied && wanted.isEmpty() ? 1 : 0;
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
