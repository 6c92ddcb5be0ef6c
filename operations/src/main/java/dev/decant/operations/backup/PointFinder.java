package dev.decant.operations.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.support.Async;
import dev.decant.store.port.DamagedObject;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Finds the point that an operator means. The bucket alone is enough for that, but a point that the catalog shows is never passed over. */
record PointFinder(BackupBoard board, BackupShelf shelf, PointChoice choice) {
    /** How far back it looks for a table that the latest points lack. That is six weeks of hourly ones. */
    private static final int MOST_POINTS = 1000;

    record Found(BackupSource source, Optional<PointManifest.Entry> table) {}

    CompletableFuture<Found> find() {
        return board.points(choice.backup())
                .thenCombine(shelf.points(choice.backup()), this::candidates)
                .thenCompose(candidates -> {
                    if (candidates.isEmpty()) {
                        throw new RequestRefused(
                                RequestRefused.Kind.NOT_FOUND,
                                "point-not-found",
                                "bucket %s has no point of backup %s %s"
                                        .formatted(
                                                choice.bucket(),
                                                choice.backup(),
                                                choice.point()
                                                        .map(id -> "with the id " + id + " that has ended")
                                                        .orElse("that ended before then")));
                    }
                    return choice.table().isEmpty()
                            ? completedFuture(new Found(sourceIn(candidates.get(0)), Optional.empty()))
                            : firstWithTable(candidates.iterator());
                });
    }

    /** The latest first. */
    private List<BackupShelf.Point> candidates(List<JobOutcome> shown, List<BackupShelf.Point> listed) {
        Map<String, BackupShelf.Point> byId = new TreeMap<>();
        listed.forEach(
                it -> byId.merge(it.id(), it, (one, other) -> one.runMicros() >= other.runMicros() ? one : other));
        shown.stream()
                .filter(it -> it.job().bucket().equals(choice.bucket()))
                .flatMap(it -> BackupShelf.Point.named(it.manifest()).stream())
                .forEach(it -> byId.put(it.id(), it));
        return byId.values().stream()
                .filter(it -> choice.point().stream().allMatch(it.id()::equals))
                // By the milliseconds that operators are shown, so that a point's own end finds it.
                .filter(it -> choice.at().stream().noneMatch(Instant.ofEpochMilli(it.endedMicros() / 1000)::isAfter))
                .sorted(Comparator.comparingLong(BackupShelf.Point::endedMicros).reversed())
                .limit(MOST_POINTS)
                .toList();
    }

    private BackupSource sourceIn(BackupShelf.Point point) {
        return new BackupSource(choice.bucket(), point.name(), choice.table());
    }

    private CompletableFuture<Found> firstWithTable(Iterator<BackupShelf.Point> candidates) {
        List<Found> found = new ArrayList<>();
        return Async.repeatWhile(() -> found.isEmpty() && candidates.hasNext(), () -> {
                    BackupShelf.Point point = candidates.next();
                    return shelf.read(point.name(), PointManifest.class)
                            .thenAccept(manifest -> manifest.table(choice.table())
                                    .ifPresent(it -> found.add(new Found(sourceIn(point), Optional.of(it)))));
                })
                .exceptionallyCompose(failure -> failedFuture(
                        Async.cause(failure) instanceof DamagedObject damage
                                ? new RequestRefused(
                                        RequestRefused.Kind.CONFLICT,
                                        "backup-damaged",
                                        String.valueOf(damage.getMessage()))
                                : failure))
                .thenApply(looked -> found.stream()
                        .findFirst()
                        .orElseThrow(() -> new RequestRefused(
                                RequestRefused.Kind.NOT_FOUND,
                                "point-not-found",
                                "no such point of backup %s has the table %s"
                                        .formatted(choice.backup(), choice.table()))));
    }
}
