package dev.decant.operations.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.mover.agreement.AgreementBoard;
import dev.decant.protocol.port.Capacity;
import dev.decant.protocol.port.Seating;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.PlacementName;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.store.backup.SavedFile;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Keeps a restore from harming the tables beside it. Its rows are ordinary writes, which would fill a disk up to the last byte that clients
 * may use, and which reach the other sites in the same streams as clients' writes.
 */
final class RestorePace {
    /** Documents seldom compress to less, and the files under way need room too. */
    private static final int BYTES_FOR_A_SAVED_ONE = 8;

    private static final Duration LOOKS_EVERY = Duration.ofSeconds(1);

    private final BackupBench bench;
    private final AgreementBoard agreement;
    private CompletableFuture<Void> look = Async.done();
    private long lookedAt;
    private long nextTurn;
    private boolean hasBacklog;

    RestorePace(BackupBench bench) {
        this.bench = bench;
        this.agreement = new AgreementBoard(bench.ports(), bench.settings(), bench.store());
        this.nextTurn = bench.ports().loop().nanos();
        this.lookedAt = nextTurn - LOOKS_EVERY.toNanos();
    }

    /** Fails while the file should wait. A backlog only slows the restore, since the mover that reported it may have died. */
    CompletableFuture<Void> admit(Storage primary, SavedFile file) {
        long now = bench.ports().loop().nanos();
        if (look.isDone() && now - lookedAt >= LOOKS_EVERY.toNanos()) {
            lookedAt = now;
            look = requireRoom(primary, (long) BYTES_FOR_A_SAVED_ONE * file.bytes())
                    .thenCompose(room -> agreement.hasBacklog())
                    .thenAccept(has -> hasBacklog = has);
        }
        return look.thenRun(this::takeTurn);
    }

    private void takeTurn() {
        long now = bench.ports().loop().nanos();
        if (hasBacklog && now - nextTurn < 0) {
            throw new Unavailable("the other sites to catch up with this one's writes");
        }
        nextTurn = now + bench.settings().limits().lately().multipliedBy(4).toNanos();
    }

    /** By the same reserve as a fill's. */
    private CompletableFuture<Void> requireRoom(Storage primary, long bytes) {
        Set<Long> groups = primary.runs().stream().map(Storage.Run::group).collect(Collectors.toSet());
        Capacity capacity = bench.ports().capacity();
        return capacity.seating(primary.placement())
                .thenCompose(seating -> seating.isMeasured()
                        ? completedFuture(seating.groups().stream()
                                .filter(it -> groups.contains(it.group()))
                                .flatMap(it -> it.hosts().stream())
                                .filter(Seating.Host::hasAnswered)
                                .allMatch(it -> it.takes(bytes)))
                        : capacity.disk(primary.placement()).thenApply(disk -> hasRoom(disk, bytes)))
                .thenAccept(hasRoom -> {
                    if (!hasRoom) {
                        throw new Unavailable(
                                "room on the disks of placement " + PlacementName.shorten(primary.placement()));
                    }
                });
    }

    /** A placement that is in other sites only shows no disk here. */
    private static boolean hasRoom(Capacity.Disk disk, long bytes) {
        long capacity = disk.usedBytes() + disk.freeBytes();
        return capacity == 0 || disk.freeBytes() - bytes * disk.copies() >= Seating.Host.reservedOf(capacity);
    }
}
