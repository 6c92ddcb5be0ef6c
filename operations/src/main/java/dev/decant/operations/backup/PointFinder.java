package dev.decant.operations.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.decant.operations.backup.BackupShelf.Point;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.store.port.DamagedObject;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the point that an operator means. An id is enough for any point in the bucket, and a time means one of the catalog's.
 *
 * <p>Other clusters, copies of this one and its retired sites may write points under the same name. A later one of those is neither taken
 * nor passed over, as it may as well be from a cluster that stood in for this one, or this one's own from before its disks were set back.
 * A cluster that does not know the backup goes by the bucket, if that has a single history.
 */
record PointFinder(MetadataStore catalog, BackupBoard board, BackupShelf shelf, PointChoice choice) {
    private static final int MOST_MANIFESTS_AT_ONCE = 32;
    private static final int MOST_TABLES_AT_ONCE = 50_000;
    private static final String BY_ID = ": name the point that you mean by its id";

    record Found(BackupSource source, Optional<PointManifest.Entry> table) {
        private Point point() {
            return Point.named(source.manifest()).orElseThrow();
        }
    }

    /**
     * What the catalog has of the backup's points in this bucket.
     *
     * @param ids also of those without a manifest
     */
    private record Known(List<Point> points, Set<String> ids) {
        List<Point> strangersAmong(List<Point> listed) {
            return listed.stream().filter(it -> !ids.contains(it.id())).toList();
        }
    }

    CompletableFuture<Found> find() {
        return board.points(choice.backup()).thenApply(it -> known(it, false)).thenCompose(known -> {
            // A check harms nothing, and is of use only for the cluster's own points.
            boolean needsNoListing = !candidates(known.points).isEmpty()
                    && (choice.point().isPresent() || choice.table().isEmpty());
            return needsNoListing
                    ? latestOf(known.points)
                    : shelf.points(choice.backup())
                            .thenCompose(
                                    listed -> choice.point().isPresent() ? latestOf(listed) : byTime(known, listed));
        });
    }

    /** @param isOfAllSites else a point that is shown as running may have ended in its own site */
    private Known known(List<JobOutcome> shown, boolean isOfAllSites) {
        List<JobOutcome> here = shown.stream()
                .filter(it -> it.job().bucket().equals(choice.bucket()) && (isOfAllSites || it.hasEnded()))
                .toList();
        return new Known(
                here.stream().flatMap(it -> Point.named(it.manifest()).stream()).toList(),
                here.stream().map(it -> it.job().id()).collect(Collectors.toSet()));
    }

    private CompletableFuture<Found> byTime(Known here, List<Point> listed) {
        return (candidates(here.strangersAmong(listed)).isEmpty() ? completedFuture(here) : inReach(here))
                .thenCompose(known -> board.schedule(choice.backup()).thenCompose(schedule -> {
                    boolean isOwn = !known.ids.isEmpty()
                            || schedule.filter(it -> it.bucket().equals(choice.bucket()))
                                    .isPresent();
                    return isOwn ? ofTheCatalog(known, listed) : ofTheBucket(listed);
                }));
    }

    /** The record of a point may still be on its way from another site. */
    private CompletableFuture<Known> inReach(Known here) {
        return board.points(catalog::settle, choice.backup())
                .thenApply(it -> known(it, true))
                .exceptionallyCompose(failure ->
                        Async.cause(failure) instanceof Unavailable ? completedFuture(here) : failedFuture(failure));
    }

    private CompletableFuture<Found> ofTheCatalog(Known known, List<Point> listed) {
        return latestOf(Stream.concat(known.points.stream(), known.strangersAmong(listed).stream())
                        .toList())
                .thenCompose(latest -> known.ids.contains(latest.point().id())
                        ? completedFuture(latest)
                        : firstFitting(candidates(known.points)).thenApply(own -> {
                            throw notFound(
                                    "%s, but the bucket has the later point %s, which it has no record of. Another cluster, a copy of"
                                                    .formatted(
                                                            own.map(it -> "this cluster's last point by then is "
                                                                            + it.point()
                                                                                    .id())
                                                                    .orElse("this cluster has no such point"),
                                                            latest.point().id())
                                            + " this one or a retired site may have written that" + BY_ID);
                        }));
    }

    private CompletableFuture<Found> ofTheBucket(List<Point> listed) {
        return latestOf(listed).thenCompose(found -> {
            Point latest = found.point();
            requireNoFork(latest, listed);
            return firstFitting(candidates(listed.stream()
                            .filter(it -> it.cluster() != latest.cluster())
                            .toList()))
                    .thenApply(other -> {
                        if (other.isPresent()) {
                            throw notFound("several clusters have a backup %s, with the points %s and %s"
                                            .formatted(
                                                    choice.backup(),
                                                    latest.id(),
                                                    other.get().point().id())
                                    + BY_ID);
                        }
                        return found;
                    });
        });
    }

    /** A cluster and its copy, or its retired site, each count on from the last point that both had. */
    private void requireNoFork(Point latest, List<Point> listed) {
        Map<Long, String> ids = new HashMap<>();
        for (Point point : listed) {
            if (point.cluster() == latest.cluster() && point.serial() != 0 && point.serial() <= latest.serial()) {
                String twin = ids.putIfAbsent(point.serial(), point.id());
                if (twin != null && !twin.equals(point.id())) {
                    throw notFound(
                            "the backup %s has two histories from its points %s and %s on, as a copy of its cluster or a retired site"
                                            .formatted(choice.backup(), twin, point.id())
                                    + " went on with it. The last point of either by then is " + latest.id() + BY_ID);
                }
            }
        }
    }

    private CompletableFuture<Found> latestOf(List<Point> points) {
        List<Point> candidates = candidates(points);
        if (candidates.isEmpty()) {
            throw notFound("bucket %s has no point of backup %s %s"
                    .formatted(
                            choice.bucket(),
                            choice.backup(),
                            choice.point()
                                    .map(id -> "with the id " + id + " that has ended")
                                    .orElse("that ended before then")));
        }
        return firstFitting(candidates)
                .thenApply(found -> found.orElseThrow(() -> notFound(
                        "no such point of backup %s has the table %s".formatted(choice.backup(), choice.table()))));
    }

    /** The latest first, and of one point's manifests only the last. */
    private List<Point> candidates(List<Point> points) {
        Map<String, Point> byId = new TreeMap<>();
        points.forEach(
                it -> byId.merge(it.id(), it, (one, other) -> one.runMicros() >= other.runMicros() ? one : other));
        return byId.values().stream()
                .filter(it -> choice.point().stream().allMatch(it.id()::equals))
                // By the milliseconds that operators are shown, so that a point's own end finds it.
                .filter(it -> choice.at().stream().noneMatch(Instant.ofEpochMilli(it.endedMicros() / 1000)::isAfter))
                .sorted(Comparator.comparingLong(Point::endedMicros).reversed())
                .toList();
    }

    private BackupSource sourceIn(Point point) {
        return new BackupSource(choice.bucket(), point.name(), choice.table());
    }

    private CompletableFuture<Optional<Found>> firstFitting(List<Point> candidates) {
        if (choice.table().isEmpty()) {
            return completedFuture(
                    candidates.stream().findFirst().map(it -> new Found(sourceIn(it), Optional.empty())));
        }
        return firstWithTable(candidates)
                .exceptionallyCompose(failure -> failedFuture(
                        Async.cause(failure) instanceof DamagedObject damage
                                ? new RequestRefused(
                                        RequestRefused.Kind.CONFLICT,
                                        "backup-damaged",
                                        String.valueOf(damage.getMessage()))
                                : failure));
    }

    /** A deleted table's last point may lie thousands back, so small manifests are read ahead. A failure beyond that point is none. */
    private CompletableFuture<Optional<Found>> firstWithTable(List<Point> candidates) {
        List<CompletableFuture<Optional<Found>>> reads = new ArrayList<>();
        var search = new Object() {
            int next;
            int atOnce = 1;
            Optional<Found> found = Optional.empty();
        };
        return Async.repeatWhile(() -> search.found.isEmpty() && search.next < candidates.size(), () -> {
                    while (reads.size() < Math.min(candidates.size(), search.next + search.atOnce)) {
                        Point point = candidates.get(reads.size());
                        reads.add(shelf.read(point.name(), PointManifest.class).thenApply(manifest -> {
                            int fitting =
                                    MOST_TABLES_AT_ONCE / (manifest.tables().size() + 1);
                            search.atOnce =
                                    Math.max(1, Math.min(fitting, Math.min(MOST_MANIFESTS_AT_ONCE, search.next)));
                            return manifest.table(choice.table())
                                    .map(it -> new Found(sourceIn(point), Optional.of(it)));
                        }));
                    }
                    return reads.get(search.next++).thenAccept(it -> search.found = it);
                })
                .thenApply(ended -> search.found);
    }

    private static RequestRefused notFound(String why) {
        return new RequestRefused(RequestRefused.Kind.NOT_FOUND, "point-not-found", why);
    }
}
