package dev.decant.operations.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.support.Async;
import dev.decant.store.port.Bucket;
import dev.decant.store.port.DamagedObject;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Deletes a backup's points that have outlived its {@code keep}, and then the chains that no point needs. It goes by the bucket's own
 * manifests, so a catalog that has lost a point cannot make it delete that point's chains.
 *
 * <p>The order matters. The chains are listed first. If no point is open after that, each of them was made by a point that has ended, whose
 * manifest is therefore listed next. Later points go on only from the heads, which count as needed.
 */
final class BackupPruner {
    private static final int AT_ONCE = 16;

    private final BackupBench bench;
    private final BackupSchedule schedule;
    private final BackupShelf shelf;
    private final long outlivedBefore;
    private final Set<String> neededChains = new HashSet<>();
    private final Set<String> inUse = new HashSet<>();
    private final Set<String> keptIds = new HashSet<>();
    private final Set<TableRef> inLaterPoints = new HashSet<>();
    private final List<BackupShelf.Point> outlived = new ArrayList<>();

    /** Whether a point that stays cannot be read. It may only be hidden for now, so no chain is deleted. */
    private boolean isInDoubt;

    BackupPruner(BackupBench bench, BackupSchedule schedule) {
        this.bench = bench;
        this.schedule = schedule;
        this.shelf = bench.shelf(schedule.bucket());
        this.outlivedBefore = bench.store().micros() - schedule.keep().toMillis() * 1000;
    }

    /** It does nothing while a point is open, or while a cluster on copies of these disks may need the same points. */
    CompletableFuture<Void> prune() {
        return bench.store().ballots().cluster().thenCompose(cluster -> {
            String folder = BackupShelf.chainsOf(schedule.name(), cluster.id());
            return shelf.bucket()
                    .list(folder)
                    .thenCompose(chains -> bench.board()
                            .jobs(bench.ports().metadata()::read)
                            .thenCompose(jobs -> {
                                if (jobs.stream().anyMatch(it -> it.isPointOf(schedule.name()))) {
                                    return Async.done();
                                }
                                jobs.forEach(job -> job.source().ifPresent(it -> inUse.add(it.manifest())));
                                return markHeads()
                                        .thenCompose(marked -> markPoints(cluster.id()))
                                        .thenCompose(marked -> bench.marks()
                                                .requireNoOther(
                                                        shelf.bucket(),
                                                        cluster.id(),
                                                        bench.settings().site()))
                                        .thenCompose(alone -> deletePoints())
                                        .thenCompose(deleted -> Async.forEach(
                                                chains.stream()
                                                        .filter(Bucket.Entry::isFolder)
                                                        .map(it -> folder + it.name())
                                                        .filter(it -> !isInDoubt && !neededChains.contains(it))
                                                        .toList(),
                                                1,
                                                this::deleteChain));
                            }));
        });
    }

    private CompletableFuture<Boolean> isLive(TableRef table) {
        return bench.catalog()
                .load(table.name())
                .thenApply(facts -> table.in(facts).isPresent());
    }

    private CompletableFuture<Void> markHeads() {
        return bench.board()
                .heads(schedule.name())
                .thenCompose(heads -> Async.forEach(
                        heads,
                        AT_ONCE,
                        head -> isLive(head.table().ref()).thenCompose(isLive -> {
                            if (!isLive || !head.table().name().startsWith(schedule.tablePrefix())) {
                                return bench.board().forget(schedule.name(), head);
                            }
                            neededChains.add(head.table().chain());
                            return Async.done();
                        })));
    }

    /** The latest first, and of one point's manifests the one that its outcome names. */
    private CompletableFuture<Void> markPoints(long cluster) {
        return shelf.points(schedule.name())
                .thenCompose(all -> Async.forEach(
                        all.stream()
                                .filter(it -> it.cluster() == cluster)
                                .sorted(Comparator.comparing(BackupShelf.Point::id)
                                        .thenComparingLong(BackupShelf.Point::runMicros)
                                        .reversed())
                                .toList(),
                        1,
                        this::mark));
    }

    private CompletableFuture<Void> mark(BackupShelf.Point point) {
        boolean stays =
                point.endedMicros() >= outlivedBefore || inUse.contains(point.name()) || keptIds.contains(point.id());
        return shelf.read(point.name(), PointManifest.class)
                .thenCompose(manifest -> (stays ? completedFuture(true) : isLatestOfALiveTable(manifest))
                        .thenAccept(isKept -> {
                            manifest.tables().forEach(it -> inLaterPoints.add(it.ref()));
                            if (isKept) {
                                keptIds.add(point.id());
                                manifest.tables().forEach(it -> neededChains.add(it.chain()));
                            } else {
                                outlived.add(point);
                            }
                        }))
                .exceptionallyCompose(failure -> {
                    if (!(Async.cause(failure) instanceof DamagedObject)) {
                        return failedFuture(failure);
                    } else if (stays || keptIds.isEmpty()) {
                        isInDoubt = true;
                        keptIds.add(point.id());
                    } else {
                        outlived.add(point);
                    }
                    return Async.done();
                });
    }

    private CompletableFuture<Boolean> isLatestOfALiveTable(PointManifest manifest) {
        boolean[] isLatest = {false};
        return Async.forEach(
                        manifest.tables().stream()
                                .map(PointManifest.Entry::ref)
                                .filter(it -> !inLaterPoints.contains(it))
                                .toList(),
                        AT_ONCE,
                        table -> isLatest[0] ? Async.done() : isLive(table).thenAccept(isLive -> isLatest[0] |= isLive))
                .thenApply(asked -> isLatest[0]);
    }

    /** The catalog's rows go before the manifests, and those before the chains, so that whatever is still shown can be restored. */
    private CompletableFuture<Void> deletePoints() {
        return bench.board()
                .points(schedule.name())
                .thenCompose(shown -> Async.forEach(
                        shown.stream()
                                .filter(it -> it.hasEnded()
                                        && it.job().bucket().equals(schedule.bucket())
                                        && !keptIds.contains(it.job().id())
                                        && it.endedMicros() < outlivedBefore)
                                .toList(),
                        AT_ONCE,
                        bench.board()::forget))
                .thenCompose(forgotten ->
                        Async.forEach(outlived, AT_ONCE, it -> shelf.bucket().delete(it.name())));
    }

    private CompletableFuture<Void> deleteChain(String chain) {
        return shelf.bucket()
                .list(chain)
                .thenCompose(objects -> Async.forEach(
                        objects.stream().filter(it -> !it.isFolder()).toList(),
                        AT_ONCE,
                        it -> shelf.bucket().delete(chain + it.name())));
    }
}
