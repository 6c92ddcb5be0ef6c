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
import java.util.function.Supplier;

/**
 * Finds the point that an operator means. The bucket alone is enough for that, but a point that the catalog shows is never passed over.
 *
 * @param isShared whether the bucket has the marks of another cluster with this one's id
 */
record PointFinder(
        BackupBoard board,
        BackupShelf shelf,
        PointChoice choice,
        long cluster,
        Supplier<CompletableFuture<Boolean>> isShared) {
    /** How far back it looks for a table that the latest points lack. That is six weeks of hourly ones. */
    private static final int MOST_POINTS = 1000;

    record Found(BackupSource source, Optional<PointManifest.Entry> table) {}

    CompletableFuture<Found> find() {
        return choose().thenCompose(found ->
                (choice.point().isPresent() ? Async.done() : requireNoClones(pointOf(found))).thenApply(sure -> found));
    }

    /**
     * A cluster on copies of these disks goes on with the backup under the same id, and a time must not mean one of its points. Yet a point
     * that the catalog lacks may also be this cluster's last before it was restored from old disks, so it is not just passed over. Without
     * a sign of either, the point's record is still on its way from another site.
     */
    private CompletableFuture<Void> requireNoClones(BackupShelf.Point point) {
        if (point.cluster() != cluster) {
            return Async.done();
        }
        return board.points(choice.backup(), point.id(), 1)
                .thenCompose(from -> from.isEmpty()
                        ? isShared.get()
                        : completedFuture(!from.get(0).job().id().equals(point.id())))
                .thenAccept(isInDoubt -> {
                    if (isInDoubt) {
                        throw new RequestRefused(
                                RequestRefused.Kind.NOT_FOUND,
                                "point-not-found",
                                ("this cluster has no record of point %s, which a cluster on copies of its disks may have written:"
                                                + " name the point that you mean by its id")
                                        .formatted(point.id()));
                    }
                });
    }

    private CompletableFuture<Found> choose() {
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
                    return firstFitting(candidates).thenCompose(latest -> {
                        Found found = latest.orElseThrow(() -> new RequestRefused(
                                RequestRefused.Kind.NOT_FOUND,
                                "point-not-found",
                                "no such point of backup %s has the table %s"
                                        .formatted(choice.backup(), choice.table())));
                        return requireNoneOfItsOwn(pointOf(found), candidates).thenApply(sure -> found);
                    });
                });
    }

    /** Another cluster with a backup of the same name may be for staging. It may also have stood in for this one, and have later writes. */
    private CompletableFuture<Void> requireNoneOfItsOwn(BackupShelf.Point latest, List<BackupShelf.Point> candidates) {
        if (latest.cluster() == cluster) {
            return Async.done();
        }
        return firstFitting(candidates.stream()
                        .filter(it -> it.cluster() == cluster)
                        .toList())
                .thenAccept(own -> own.ifPresent(it -> {
                    throw new RequestRefused(
                            RequestRefused.Kind.NOT_FOUND,
                            "point-not-found",
                            ("this cluster's last point by then is %s, but another cluster has written the later %s:"
                                            + " name the point that you mean by its id")
                                    .formatted(pointOf(it).id(), latest.id()));
                }));
    }

    private static BackupShelf.Point pointOf(Found found) {
        return BackupShelf.Point.named(found.source().manifest()).orElseThrow();
    }

    private CompletableFuture<Optional<Found>> firstFitting(List<BackupShelf.Point> candidates) {
        return choice.table().isEmpty()
                ? completedFuture(candidates.stream().findFirst().map(it -> new Found(sourceIn(it), Optional.empty())))
                : firstWithTable(candidates.iterator());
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

    private CompletableFuture<Optional<Found>> firstWithTable(Iterator<BackupShelf.Point> candidates) {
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
                .thenApply(looked -> found.stream().findFirst());
    }
}
