package dev.decant.operations.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.decant.mover.catalog.CatalogIndexes;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.rounds.SiteCounts;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.store.port.DamagedObject;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Saves every table of a point, and then writes its manifest. A run that takes over finds the tables that were saved unchanged. */
final class PointWriter {
    /** Nodes queue what their budgets do not allow yet, so this only has to keep all of a large site's busy. */
    private static final int TABLES_AT_ONCE = 256;

    /** A node's restart should leave no table out, however often points are due. */
    private static final Duration LEAST_PATIENCE = Duration.ofMinutes(5);

    private final JobRun run;
    private final BackupBench bench;
    private final BackupJob point;
    private final ChainBook chains;
    private final List<ChainHead> saved = new ArrayList<>();
    private final SortedMap<String, String> unsaved = new TreeMap<>();

    PointWriter(JobRun run) {
        this.run = run;
        this.bench = run.bench();
        this.point = run.job();
        this.chains = new ChainBook(bench, point.subject(), point.bucket());
    }

    CompletableFuture<JobOutcome> write() {
        return run.announce()
                .thenCompose(announced -> bench.counts().now())
                .thenCompose(began -> ReadShare.next(bench, point.subject())
                        .thenCompose(share -> saveTables(began.cluster().id(), share)
                                .thenCompose(all -> Async.bestEffort(share.recordEnd(bench, point.subject()))))
                        .thenCompose(all -> run.persist(this::nextSerial))
                        .thenCompose(serial -> finish(began, serial)));
    }

    private CompletableFuture<Void> saveTables(long cluster, ReadShare share) {
        return bench.board()
                .schedule(point.subject())
                .thenCombine(FileLoads.of(run, point.bucket()), (schedule, loads) -> {
                    Duration every = schedule.map(BackupSchedule::every).orElse(Duration.ZERO);
                    return new TableSaver.Common(cluster, chains, loads, share, stuck -> isOverdue(every, stuck));
                })
                .thenCompose(common -> heads().thenCompose(heads -> saveTables(common, heads)));
    }

    /** One table that cannot be read must not cost the others the points that their schedule promises. */
    private boolean isOverdue(Duration every, Duration stuck) {
        return !saved.isEmpty()
                && !every.isZero()
                && stuck.compareTo(LEAST_PATIENCE) > 0
                && bench.store().micros() - point.micros() > every.toMillis() * 1000;
    }

    /** By their tables. A chain that has been given up may be losing its objects. */
    private CompletableFuture<Map<String, ChainHead>> heads() {
        return chains.all(bench.ports().metadata()::read)
                .thenApply(all -> all.stream()
                        .filter(ChainBook.Chain::isGivenUp)
                        .map(ChainBook.Chain::folder)
                        .collect(Collectors.toSet()))
                .thenCombine(
                        bench.board().heads(point.subject()),
                        (givenUp, heads) -> heads.stream()
                                .filter(it -> !givenUp.contains(it.table().chain()))
                                .collect(Collectors.toMap(it -> it.table().name(), it -> it)));
    }

    /** A point that failed without a manifest counts too, as one may have landed all the same. */
    private CompletableFuture<Long> nextSerial() {
        if (!bench.ports().level().hasReached(FormatLevel.V7)) {
            return completedFuture(0L);
        }
        return bench.board().points(point.subject()).thenApply(all -> {
            long last = 0;
            for (JobOutcome earlier : all.stream().filter(JobOutcome::hasEnded).toList()) {
                last = Math.max(
                        last + 1,
                        BackupShelf.Point.named(earlier.manifest())
                                .map(BackupShelf.Point::serial)
                                .orElse(0L));
            }
            return last + 1;
        });
    }

    private CompletableFuture<Void> saveTables(TableSaver.Common common, Map<String, ChainHead> heads) {
        return tables().thenCompose(tables -> Async.forEach(
                tables,
                TABLES_AT_ONCE,
                table -> new TableSaver(run, table, common, Optional.ofNullable(heads.get(table)))
                        .save()
                        .thenAccept(head -> head.ifPresent(saved::add))
                        .exceptionallyCompose(failure -> {
                            if (!run.isWanted() || !(Async.cause(failure) instanceof Unavailable cause)) {
                                return failedFuture(failure);
                            }
                            unsaved.put(table, String.valueOf(cause.getMessage()));
                            return Async.done();
                        })));
    }

    private CompletableFuture<List<String>> tables() {
        List<String> names = new ArrayList<>();
        return MetadataReads.walk(
                        (from, limit) -> bench.ports().metadata().read(CatalogIndexes.DIRECTORY, from, limit),
                        point.tablePrefix(),
                        bench.settings().limits().partitionPageLines(),
                        page -> {
                            List<String> covered = page.stream()
                                    .map(MetadataRow::key)
                                    .filter(it -> it.startsWith(point.tablePrefix()))
                                    .toList();
                            names.addAll(covered);
                            return completedFuture(covered.size() == page.size());
                        })
                .thenApply(walked -> names);
    }

    private CompletableFuture<JobOutcome> finish(SiteCounts.Now began, long serial) {
        String cause = unsaved.isEmpty()
                ? ""
                : "%d of its tables could not be saved, such as %s, which waited for %s"
                        .formatted(unsaved.size(), unsaved.firstKey(), unsaved.get(unsaved.firstKey()));
        long ended = Math.max(point.micros(), bench.store().micros());
        if (saved.isEmpty() && !unsaved.isEmpty()) {
            return completedFuture(JobOutcome.failed(point, cause, ended));
        }
        PointManifest manifest =
                PointManifest.of(began, saved.stream().map(ChainHead::table).toList());
        long bytes = saved.stream()
                .filter(it -> it.point().equals(point.id()))
                .mapToLong(ChainHead::bytes)
                .sum();
        return run.persist(() -> putAndReadBack(manifest, ended, serial))
                .thenApply(written -> new JobOutcome(
                        point,
                        cause.isEmpty() ? JobOutcome.State.DONE : JobOutcome.State.FAILED,
                        cause,
                        ended,
                        written.name(),
                        saved.size(),
                        bytes + written.bytes(),
                        Optional.empty()));
    }

    private CompletableFuture<BackupShelf.Written> putAndReadBack(PointManifest manifest, long ended, long serial) {
        BackupShelf shelf = bench.shelf(point.bucket());
        return shelf.put(point, ended, run.beganMicros(), serial, manifest)
                .thenCompose(written -> shelf.read(written.name(), PointManifest.class)
                        .thenApply(read -> written)
                        .exceptionallyCompose(failure -> failedFuture(
                                Async.cause(failure) instanceof DamagedObject damage
                                        ? new Unavailable(String.valueOf(damage.getMessage()))
                                        : failure)));
    }
}
