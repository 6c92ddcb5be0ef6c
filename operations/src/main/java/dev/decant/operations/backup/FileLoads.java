package dev.decant.operations.backup;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.ConcurrencyLimiter;
import dev.decant.store.backup.BackupCalls;
import dev.decant.store.backup.BackupService;
import dev.decant.store.backup.SavedFile;
import dev.decant.store.format.NodeRef;
import dev.decant.store.port.DamagedObject;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Has this site's nodes read a chain's files, each the next file when it has room. No row passes through the mover. */
final class FileLoads {
    private static final int MOST_AT_ONCE = 1024;

    private final JobRun run;
    private final BackupBench bench;
    private final String bucket;
    private final List<NodeRef> nodes;
    private final Map<String, Integer> busy = new HashMap<>();
    private final Map<String, Long> failedAt = new HashMap<>();
    private final ConcurrencyLimiter room;
    private int turn;

    private FileLoads(JobRun run, String bucket, List<NodeRef> nodes) {
        this.run = run;
        this.bench = run.bench();
        this.bucket = bucket;
        this.nodes = nodes;
        this.room = new ConcurrencyLimiter(this::atOnce);
        this.turn = bench.ports().loop().random().nextInt(nodes.size());
    }

    static CompletableFuture<FileLoads> of(JobRun run, String bucket) {
        BackupBench bench = run.bench();
        return bench.store().nodes().inService(bench.ports().metadata()::read).thenApply(all -> {
            List<NodeRef> here = all.stream()
                    .filter(it -> it.site().equals(bench.settings().site()))
                    .toList();
            if (here.isEmpty()) {
                throw new Unavailable(
                        "a storage node in site " + bench.settings().site());
            }
            return new FileLoads(run, bucket, here);
        });
    }

    int atOnce() {
        return Math.min(MOST_AT_ONCE, BackupService.FILES_AT_ONCE * nodes.size());
    }

    /** Reads every object of the table. Gives their bytes, or fails with a {@link DamagedObject}. */
    CompletableFuture<Long> check(PointManifest.Entry table) {
        return bench.room()
                .withChain(
                        run,
                        bucket,
                        table,
                        manifest -> Async.forEach(
                                        manifest.files(),
                                        atOnce(),
                                        file -> run.persist(() -> load(table, file, List.of(), List.of())))
                                .thenApply(checked -> ChainManifest.Size.NOTHING
                                        .plus(manifest.files())
                                        .bytes()));
    }

    /** One try, which fails with a {@link DamagedObject} before it writes any of the file's rows. */
    CompletableFuture<Void> load(
            PointManifest.Entry table, SavedFile file, List<Storage> targets, List<BackupCalls.Recount> recounts) {
        BackupCalls.LoadFile load = new BackupCalls.LoadFile(
                bench.ports().loop().random().nextLong(),
                bucket,
                table.chain(),
                file,
                targets.stream().map(BackupCalls.Target::of).toList(),
                recounts);
        return room.pass(() -> {
                    NodeRef node = nextNode();
                    busy.merge(node.name(), 1, Integer::sum);
                    return bench.untilAnswered(() -> ask(node, load), run::isWanted)
                            .whenComplete((damage, failure) -> {
                                busy.merge(node.name(), -1, Integer::sum);
                                if (failure != null) {
                                    failedAt.put(
                                            node.name(), bench.ports().loop().nanos());
                                }
                            });
                })
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        Async.cause(failure) instanceof Unavailable cause
                                        && !String.valueOf(cause.getMessage()).contains(file.name())
                                ? new Unavailable(
                                        "the object " + table.chain() + file.name() + " to be loaded: "
                                                + cause.getMessage(),
                                        cause)
                                : failure))
                .thenAccept(damage -> {
                    if (!damage.isEmpty()) {
                        throw new DamagedObject(damage);
                    }
                    run.advanced();
                });
    }

    private NodeRef nextNode() {
        long longAgo = bench.ports().loop().nanos()
                - bench.store().limits().callTimeout().multipliedBy(6).toNanos();
        failedAt.values().removeIf(then -> then - longAgo < 0);
        List<NodeRef> inTurn = new ArrayList<>(nodes);
        Collections.rotate(inTurn, turn++);
        return Collections.min(
                inTurn,
                Comparator.<NodeRef, Long>comparing(it -> failedAt.getOrDefault(it.name(), longAgo) - longAgo)
                        .thenComparing(it -> busy.getOrDefault(it.name(), 0)));
    }

    private CompletableFuture<Optional<String>> ask(NodeRef node, BackupCalls.LoadFile load) {
        return bench.store()
                .quorums()
                .peers()
                .call(node, BackupCalls.LOAD_FILE, load, bench.store().limits().callTimeout())
                .thenApply(it -> it.hasEnded() ? Optional.of(it.damage()) : Optional.empty());
    }
}
