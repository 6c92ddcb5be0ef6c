package dev.decant.operations.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.mover.agreement.AgreementBoard;
import dev.decant.protocol.port.Seating;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.store.backup.SavedFile;
import dev.decant.store.call.Call;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.catalog.StoreClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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

    /** By the same reserve as a fill's. A machine that does not answer holds nothing up. */
    private CompletableFuture<Void> requireRoom(Storage primary, long bytes) {
        Set<Long> groups = primary.runs().stream().map(Storage.Run::group).collect(Collectors.toSet());
        return bench.ports()
                .capacity()
                .seating(primary.placement())
                .thenCompose(seating -> seating.isMeasured()
                        ? completedFuture(seating.groups().stream()
                                .filter(it -> groups.contains(it.group()))
                                .flatMap(it -> it.hosts().stream())
                                .toList())
                        : askEachHostOf(primary.runs().get(0).group()))
                .thenAccept(hosts -> hosts.stream()
                        .filter(it -> it.hasAnswered() && !it.takes((double) bytes))
                        .findFirst()
                        .ifPresent(full -> {
                            throw new Unavailable("room on the disk of node " + full.name());
                        }));
    }

    /** For a ring so small that each group is on all of its machines. */
    private CompletableFuture<List<Seating.Host>> askEachHostOf(long group) {
        StoreClient store = bench.store();
        List<Seating.Host> hosts = new ArrayList<>();
        return store.directory()
                .usedBy(group, bench.settings().site())
                .thenCompose(holders -> Async.map(
                        holders,
                        holder -> Async.bestEffort(store.quorums()
                                .peers()
                                .call(holder.node(), NodeCalls.REPORT, Call.NOTHING, LOOKS_EVERY)
                                .thenAccept(report -> hosts.add(new Seating.Host(
                                        holder.node().name(),
                                        holder.site(),
                                        report.usedBytes(),
                                        report.freeBytes(),
                                        0,
                                        true))))))
                .thenApply(asked -> hosts);
    }
}
