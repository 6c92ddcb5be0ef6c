package dev.decant.operations.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.support.Async;
import dev.decant.store.backup.SavedFile;
import dev.decant.store.port.DamagedObject;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Decides whether a point may go on with a table's chain, by reading its manifest and the point's {@link ReadShare} of its files. */
final class ChainReview {
    private static final int FILES_AT_ONCE = 8;
    private static final int LEAST_STRIKES = 8;
    private static final Duration LEAST_FAILING = Duration.ofMinutes(1);
    static final ChainManifest PROBE =
            new ChainManifest(List.of(), ChainManifest.Size.NOTHING, ChainManifest.Size.NOTHING);

    private final JobRun run;
    private final BackupShelf shelf;
    private final FileLoads loads;
    private final ReadShare share;
    private final Set<String> intact = new HashSet<>();

    /** The tries in a row in which an object has failed though a new one could be read. */
    private int strikes;

    private long firstStrikeAt;

    ChainReview(JobRun run, FileLoads loads, ReadShare share) {
        this.run = run;
        this.shelf = run.bench().shelf(run.job().bucket());
        this.loads = loads;
        this.share = share;
    }

    /** One try. Empty if the table needs a new chain. */
    CompletableFuture<Optional<ChainManifest>> review(PointManifest.Entry last) {
        return shelf.reading(last, shelf.read(last).thenCompose(manifest -> read(last, manifest)))
                .exceptionallyCompose(failure -> {
                    Throwable cause = Async.cause(failure);
                    if (cause instanceof DamagedObject) {
                        return completedFuture(abandon(last, cause));
                    }
                    return cause instanceof Unavailable && run.isWanted()
                            ? keepsFailingAlone(last)
                                    .thenCompose(isSo ->
                                            isSo ? completedFuture(abandon(last, cause)) : failedFuture(failure))
                            : failedFuture(failure);
                });
    }

    private CompletableFuture<Optional<ChainManifest>> read(PointManifest.Entry last, ChainManifest manifest) {
        if (manifest.isOutgrown()) {
            return completedFuture(Optional.empty());
        }
        return Async.forEach(
                        manifest.files().stream()
                                .filter(it -> share.includes(it) && !intact.contains(it.name()))
                                .toList(),
                        FILES_AT_ONCE,
                        file -> read(last, file).thenRun(() -> {
                            intact.add(file.name());
                            strikes = 0;
                        }))
                .thenApply(read -> Optional.of(manifest));
    }

    private CompletableFuture<Void> read(PointManifest.Entry table, SavedFile file) {
        return loads.load(table, file, List.of(), List.of());
    }

    /** Some stores answer alike for an outage and for an object whose bytes they have lost. In an outage a new object fails too. */
    private CompletableFuture<Boolean> keepsFailingAlone(PointManifest.Entry last) {
        return shelf.put(last.chain(), PROBE)
                .thenCompose(put -> read(
                        last, new SavedFile(put.name().substring(last.chain().length()), put.bytes(), Key.first(0), 0)))
                .handle((read, failure) -> {
                    long now = run.bench().ports().loop().nanos();
                    firstStrikeAt = strikes == 0 ? now : firstStrikeAt;
                    strikes = failure == null ? strikes + 1 : 0;
                    return strikes >= LEAST_STRIKES && now - firstStrikeAt >= LEAST_FAILING.toNanos();
                });
    }

    private Optional<ChainManifest> abandon(PointManifest.Entry last, Throwable cause) {
        report(last, String.valueOf(cause.getMessage()));
        return Optional.empty();
    }

    /** Earlier points may need the object, so an operator must hear of it. */
    void report(PointManifest.Entry table, String what) {
        run.bench()
                .ports()
                .events()
                .record(
                        Event.BACKUP_DAMAGED,
                        run.job().subject(),
                        "table %s is saved anew, and its points in %s may not restore: %s"
                                .formatted(table.name(), table.chain(), what));
    }
}
