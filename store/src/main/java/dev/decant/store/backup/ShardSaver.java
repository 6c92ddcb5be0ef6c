package dev.decant.store.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.ConcurrencyLimiter;
import dev.decant.store.backup.BackupCalls.Save;
import dev.decant.store.backup.BackupCalls.Saved;
import dev.decant.store.format.Lineage;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.ShardState;
import dev.decant.store.port.NodePorts;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.replica.LocalReplica;
import dev.decant.store.replica.ReplicaSnapshot;
import dev.decant.store.transfer.Errands;
import dev.decant.store.transfer.Transfers;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * One {@link BackupCalls#SAVE}. It follows the rule of a carry: if the chain has all that fills have brought the shard, and the log reaches
 * back to the chain's mark, then the chain lacks only the keys that were logged since.
 */
final class ShardSaver {
    private static final WorkPriority PRIORITY = WorkPriority.MOVE;

    /** So many times the keys of a carry's page. A key that is in two pages is saved twice. */
    private static final int PAGES_OF_KEYS = 16;

    /** Before compression. A file is built in the heap, and a restore reads it there. */
    private static final int MOST_FILE_BYTES = 8 << 20;

    private final NodePorts ports;
    private final StoreLimits limits;
    private final LocalReplica run;
    private final Save save;
    private final Shard shard;
    private final long fileBytes;
    private final BooleanSupplier wanted;
    private final List<SavedFile> files = new ArrayList<>();

    ShardSaver(NodePorts ports, StoreLimits limits, LocalReplica run, Save save, BooleanSupplier wanted) {
        this.ports = ports;
        this.limits = limits;
        this.run = run;
        this.save = save;
        this.shard = save.shard();
        this.wanted = wanted;
        this.fileBytes = Math.min(MOST_FILE_BYTES, limits.pieceBytes());
    }

    /** @param room bounds the files that the node has in its memory */
    CompletableFuture<Saved> save(Transfers transfers, ConcurrencyLimiter room) {
        // Before any look at the shard, or it could lack a write that the other two replicas have acknowledged.
        return transfers.coverQuorum(run, shard, PRIORITY, wanted).thenCompose(covered -> {
            Optional<LogVector> since = sinceFor(run.shard(shard), run.vector());
            if (since.filter(it -> it.covers(run.lastLogged(shard))).isPresent()) {
                return completedFuture(new Saved(List.of(), end(), save.since().orElseThrow(), true));
            }
            return room.pass(() -> {
                Errands.requireWanted(wanted);
                return run.snapshot()
                        .thenCompose(snapshot -> Async.call(() -> saveFrom(snapshot))
                                .whenComplete((saved, failure) -> snapshot.close()));
            });
        });
    }

    private Key end() {
        return Key.first(shard.range().to());
    }

    /**
     * Empty if the shard must be saved in full. So it must if it has lost rows that the chain has, with its disks or its retired site: in the
     * merge of the chain's files, those could hide later writes.
     */
    private Optional<LogVector> sinceFor(ShardRecord record, LogVector vector) {
        if (record.state() != ShardState.FILLED) {
            throw new Unavailable("it no longer serves storage " + shard.storage());
        }
        return save.since()
                .filter(had -> had.covers(record.lineage().within(shard.range())))
                .filter(had ->
                        record.mark(vector).covers(save.reach().orElse(had).within(shard.range())))
                .map(had -> had.of(shard.storage(), shard.range()));
    }

    private CompletableFuture<Saved> saveFrom(ReplicaSnapshot snapshot) {
        ShardRecord record = snapshot.shard(shard);
        Lineage mark = record.mark(snapshot.vector()).within(shard.range());
        return sinceFor(record, snapshot.vector())
                .map(since -> keysBeyond(snapshot, since))
                .orElseGet(() -> completedFuture(Optional.empty()))
                .thenCompose(keys -> keys.isPresent()
                        ? saveLogged(snapshot, keys.get())
                                .thenApply(saved -> new Saved(
                                        files, end(), mark.raise(save.since().orElseThrow()), true))
                        : saveOneFile(snapshot).thenApply(cut -> new Saved(files, cut, mark, false)));
    }

    private CompletableFuture<Optional<ReplicaSnapshot.LoggedKeys>> keysBeyond(
            ReplicaSnapshot snapshot, LogVector since) {
        return paced(
                PRIORITY.forBytes(0), () -> snapshot.loggedBeyond(shard, since, PAGES_OF_KEYS * limits.carriedKeys()));
    }

    /** All from one snapshot, as only its whole vector is a mark. */
    private CompletableFuture<Void> saveLogged(ReplicaSnapshot snapshot, ReplicaSnapshot.LoggedKeys first) {
        var page = new Object() {
            Iterator<Key> keys = first.keys().iterator();
            ReplicaSnapshot ahead = snapshot.expecting(shard, first.keys());
            Optional<LogVector> next = first.next();
        };
        return Async.repeatWhile(() -> page.keys.hasNext() || page.next.isPresent(), () -> {
            if (page.keys.hasNext()) {
                Iterator<Key> keys = page.keys;
                ReplicaSnapshot ahead = page.ahead;
                return paced(PRIORITY, () -> fileOf(ahead, keys)).thenCompose(this::put);
            }
            return keysBeyond(snapshot, page.next.orElseThrow()).thenAccept(more -> {
                page.keys = more.orElseThrow().keys().iterator();
                page.ahead = snapshot.expecting(shard, more.orElseThrow().keys());
                page.next = more.orElseThrow().next();
            });
        });
    }

    private Optional<RowFile.Built> fileOf(ReplicaSnapshot snapshot, Iterator<Key> keys) {
        RowFile.Builder file = new RowFile.Builder(ports.buckets().compressor());
        while (keys.hasNext() && file.weight() < fileBytes) {
            snapshot.get(shard, keys.next()).ifPresent(row -> file.add(intact(row)));
        }
        return file.build();
    }

    /** Gives the cut that it has got to. */
    private CompletableFuture<Key> saveOneFile(ReplicaSnapshot snapshot) {
        Key[] cut = {end()};
        return paced(PRIORITY.forBytes(run.lastSizeOf(shard).orElse(Long.MAX_VALUE)), () -> {
                    RowFile.Builder file = new RowFile.Builder(ports.buckets().compressor());
                    snapshot.glance(shard, new KeySpan(save.from(), end()), row -> {
                        if (file.weight() >= fileBytes) {
                            cut[0] = row.key();
                            return false;
                        }
                        file.add(intact(row.row()));
                        return true;
                    });
                    return file.build();
                })
                .thenCompose(this::put)
                .thenApply(put -> cut[0]);
    }

    private Row intact(Row row) {
        if (!row.isIntact()) {
            throw new Unavailable("bad checksum at key \"%s\" of storage %s; put or delete that key to replace it"
                    .formatted(row.key().text(), shard.storage()));
        }
        return row;
    }

    private CompletableFuture<Void> put(Optional<RowFile.Built> built) {
        if (built.isEmpty()) {
            return Async.done();
        }
        SavedFile file = built.get().file();
        return ports.buckets()
                .named(save.bucket())
                .put(save.folder() + file.name(), built.get().bytes())
                .thenRun(() -> files.add(file));
    }

    private <T> CompletableFuture<T> paced(WorkPriority priority, Supplier<T> work) {
        Errands.requireWanted(wanted);
        return ports.workers().paced(priority, work);
    }
}
