package dev.decant.operations.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.Fact.OfRestore.Phase;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.catalog.TableRestore;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.store.backup.SavedFile;
import dev.decant.store.port.DamagedObject;
import java.time.Duration;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Fills a restored table by ordinary writes in one site. The other sites follow its logs, and serve the table once a barrier has shown that
 * they have all. {@link TableRestore} says who may serve it when.
 */
final class TableRestorer {
    private static final Duration LANDS_WITHIN = Duration.ofDays(7);

    /** What is left to do after a run. */
    enum Rest {
        NOTHING,
        SPREADING,
        ALL
    }

    private final JobRun run;
    private final BackupBench bench;
    private final TableRef table;
    private final RestorePace pace;

    TableRestorer(JobRun run) {
        this.run = run;
        this.bench = run.bench();
        this.table = run.job().table();
        this.pace = new RestorePace(bench);
    }

    /**
     * A job is written before its creation, which may land late or never.
     *
     * @param spreads whether this run is to wait for the other sites, if this one has all rows
     */
    CompletableFuture<Rest> restore(boolean spreads) {
        return bench.catalog().load(table.name()).thenCompose(facts -> {
            Optional<TableIncarnation> created =
                    table.in(facts).filter(it -> it.primary().isPresent());
            if (created.isEmpty()) {
                boolean neverLanded = table.in(facts).isEmpty()
                        && bench.store().micros() - run.job().micros() > LANDS_WITHIN.toMillis() * 1000;
                return completedFuture(
                        neverLanded || facts.hasEnded(run.job().incarnation()) ? Rest.NOTHING : Rest.ALL);
            }
            TableRestore restore = facts.restoreOf(created.get());
            if (!restore.isOpen()
                    || restore.awaitsClient()
                    || restore.failureIn(bench.settings().site()).isPresent()) {
                return completedFuture(Rest.NOTHING);
            }
            String source = restore.source().orElseThrow();
            return (restore.hasBegun() ? Async.done() : bench.record(table, Phase.BEGUN, source))
                    .thenCompose(begun -> run.unless(
                            () -> bench.catalog()
                                    .load(table.name())
                                    .thenApply(now -> now.hasEnded(run.job().incarnation())),
                            () -> fillAndSpread(restore, BackupSource.parse(source), spreads)))
                    .exceptionallyCompose(failure -> {
                        if (Async.cause(failure) instanceof DamagedObject damage) {
                            return bench.record(table, Phase.FAILED, String.valueOf(damage.getMessage()))
                                    .thenApply(recorded -> Rest.NOTHING);
                        }
                        // A refusal means that the table has been deleted, as the next run will see.
                        return Async.cause(failure) instanceof RequestRefused
                                ? completedFuture(Rest.ALL)
                                : failedFuture(failure);
                    });
        });
    }

    /** A guest's rows lie in its host, and would be lost with that. So it too serves the table only once every site has them. */
    private CompletableFuture<Rest> fillAndSpread(TableRestore restore, BackupSource source, boolean spreads) {
        String site = bench.settings().site();
        if (restore.isWholeIn(site)) {
            return spreads ? spread().thenCompose(passed -> recordWhole()) : completedFuture(Rest.SPREADING);
        }
        if (bench.settings()
                .placements()
                .isIn(restore.table().primary().orElseThrow().placement(), site)) {
            return run.announce()
                    .thenCompose(announced -> fill(source, 0))
                    .thenCompose(filled -> bench.record(table, Phase.WHOLE_IN, site))
                    .thenApply(recorded -> Rest.SPREADING);
        }
        return run.announce()
                .thenCompose(announced -> run.persist(bench::retirements))
                .thenCompose(retirements -> fill(source, retirements)
                        .thenCompose(filled -> spread())
                        .thenCompose(passed -> bench.requireRetirements(retirements)))
                .thenCompose(sure -> recordWhole());
    }

    private CompletableFuture<Rest> recordWhole() {
        return bench.record(table, Phase.WHOLE, "").thenApply(recorded -> Rest.NOTHING);
    }

    private CompletableFuture<Void> fill(BackupSource source, int retirements) {
        return run.persist(() -> bench.room().read(source)).thenCompose(point -> {
            PointManifest.Entry entry = point.table(source.table()).orElseThrow();
            return noteMarkers(entry)
                    .thenCompose(noted -> FileLoads.of(run, source.bucket()))
                    .thenCompose(loads -> bench.room()
                            .withChain(
                                    run,
                                    source.bucket(),
                                    entry,
                                    chain -> loadAll(
                                            source,
                                            retirements,
                                            chain.files(),
                                            loads.atOnce(),
                                            file -> load(loads, point, entry, file))));
        });
    }

    /** Servers of the release before could not read the fact. */
    private CompletableFuture<Void> noteMarkers(PointManifest.Entry entry) {
        return entry.hasAllMarkers()
                ? Async.done()
                : bench.ports()
                        .level()
                        .check(FormatLevel.V7)
                        .thenCompose(may -> may ? bench.record(table, Phase.LACKS_MARKERS, "") : Async.done());
    }

    /** The files are taken in an order that spreads them over the shards, and that is the same in every run. */
    private CompletableFuture<Void> loadAll(
            BackupSource source,
            int retirements,
            List<SavedFile> all,
            int atOnce,
            Function<SavedFile, CompletableFuture<Void>> load) {
        List<SavedFile> files =
                all.stream().sorted(Comparator.comparing(SavedFile::name)).toList();
        BitSet loaded = new BitSet();
        return bench.board().restoredFiles(table, source, retirements).thenCompose(count -> {
            loaded.set(0, count.intValue());
            return Async.forEach(
                    IntStream.range(count.intValue(), files.size()).boxed().toList(),
                    atOnce,
                    index -> run.persist(() -> load.apply(files.get(index))).thenCompose(done -> {
                        int before = loaded.nextClearBit(0);
                        loaded.set(index);
                        return before == index
                                ? Async.bestEffort(bench.board()
                                        .noteRestoredFiles(table, source, retirements, loaded.nextClearBit(0)))
                                : Async.done();
                    }));
        });
    }

    /** Like any write, it counts only if the live storages are the same afterwards. Only a racing creation can change them. */
    private CompletableFuture<Void> load(
            FileLoads loads, PointManifest point, PointManifest.Entry entry, SavedFile file) {
        return live().thenCompose(live -> pace.admit(live.get(0), file)
                .thenCompose(admitted -> bench.counts().now())
                .thenCompose(now -> loads.load(
                        entry, file, live, point.recounts(now, bench.settings().retiredSites())))
                .thenCompose(loaded -> live())
                .thenAccept(after -> {
                    if (!after.equals(live)) {
                        throw new Unavailable("the storages of table " + table + " to stay as they are");
                    }
                }));
    }

    private CompletableFuture<List<Storage>> live() {
        return bench.catalog().load(table.name()).thenApply(facts -> {
            List<Storage> live = table.in(facts)
                    .orElseThrow(table::notFound)
                    .viewIn(bench.settings().site())
                    .live();
            if (live.isEmpty()) {
                throw table.notReady();
            }
            return live;
        });
    }

    private CompletableFuture<Void> spread() {
        return run.passBarrier("its rows to reach every site");
    }
}
