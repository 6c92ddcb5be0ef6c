package dev.decant.operations.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.decant.mover.catalog.CatalogIndexes;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.rounds.SiteCounts;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.store.port.DamagedObject;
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

    private final JobRun run;
    private final BackupBench bench;
    private final BackupJob point;
    private final List<ChainHead> saved = new ArrayList<>();
    private final SortedMap<String, String> unsaved = new TreeMap<>();

    PointWriter(JobRun run) {
        this.run = run;
        this.bench = run.bench();
        this.point = run.job();
    }

    CompletableFuture<JobOutcome> write() {
        return run.announce()
                .thenCompose(announced -> bench.counts().now())
                .thenCompose(began -> bench.board()
                        .heads(point.subject())
                        .thenCompose(heads -> saveTables(began.cluster().id(), heads))
                        .thenCompose(all -> finish(began)));
    }

    private CompletableFuture<Void> saveTables(long cluster, List<ChainHead> heads) {
        Map<String, ChainHead> byTable =
                heads.stream().collect(Collectors.toMap(it -> it.table().name(), it -> it));
        return tables().thenCompose(tables -> Async.forEach(
                tables,
                TABLES_AT_ONCE,
                table -> new TableSaver(run, table, cluster, Optional.ofNullable(byTable.get(table)))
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

    private CompletableFuture<JobOutcome> finish(SiteCounts.Now began) {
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
        return run.persist(() -> putAndReadBack(manifest, ended))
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

    private CompletableFuture<BackupShelf.Written> putAndReadBack(PointManifest manifest, long ended) {
        BackupShelf shelf = bench.shelf(point.bucket());
        return shelf.put(point, ended, run.beganMicros(), manifest)
                .thenCompose(written -> shelf.read(written.name(), PointManifest.class)
                        .thenApply(read -> written)
                        .exceptionallyCompose(failure -> failedFuture(
                                Async.cause(failure) instanceof DamagedObject damage
                                        ? new Unavailable(String.valueOf(damage.getMessage()))
                                        : failure)));
    }
}
