package dev.decant.store.replica;

import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.protocol.support.Async;
import dev.decant.store.archive.Block;
import dev.decant.store.archive.ObjectBuilder;
import dev.decant.store.format.Shard;
import dev.decant.store.port.Disk;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives an archive's replica the rows of a bad object anew. They go into a new object, whose blocks end where the old ones did: if no row
 * has changed, that is the very same object, and the neighbours have it back too. The disk's own rows stay as they are.
 */
public final class ObjectRewriter {
    /**
     * What another copy has of some keys, up to the cut {@code end}. It covers all that the replica's blocks had of them.
     *
     * @param filled rows for which the shard's lineage accounts
     * @param others rows that a write must bring, as some site may lack them
     */
    public record Donation(List<Row> filled, List<Row> others, Key end) {}

    /**
     * Of collections, or 0.
     *
     * @param ofShard it was filled without the deletion markers up to this, and must not get their keys back
     * @param ofTable the donor may lack those up to this
     */
    public record Floors(long ofShard, long ofTable) {}

    private final Core core;
    private final Archive archive;
    private final ObjectAudit audit;

    ObjectRewriter(Core core, Archive archive, ObjectAudit audit) {
        this.core = core;
        this.archive = archive;
        this.audit = audit;
    }

    /**
     * Done once the shard has no bad object. It mends all that it can before it fails.
     *
     * @param donor gives the start of a span
     * @param write logs rows
     */
    public CompletableFuture<Void> mend(
            Shard shard,
            List<String> suspects,
            Floors floors,
            Function<KeySpan, CompletableFuture<Donation>> donor,
            Function<List<Row>, CompletableFuture<Void>> write,
            BooleanSupplier wanted) {
        List<Throwable> failures = new ArrayList<>();
        return audit.recheck(shard, suspects, wanted)
                .thenCompose(bad -> Async.forEach(
                        List.copyOf(bad.entrySet()),
                        1,
                        it -> !wanted.getAsBoolean()
                                ? CompletableFuture.failedFuture(new Unavailable("the work is no longer wanted"))
                                : audit.blocksOf(it.getKey(), it.getValue())
                                        .thenCompose(blocks -> blocks.isEmpty()
                                                ? Async.done()
                                                : new Rewrite(shard, blocks, floors).run(donor, write))
                                        .thenRun(() -> {
                                            audit.hasMended(it.getKey());
                                            core.record(Event.OBJECT_MENDED, it.getKey());
                                        })
                                        // The donor may have lost just that part too.
                                        .exceptionallyCompose(failure ->
                                                Unavailable.Reason.of(failure) == Unavailable.Reason.BAD_OBJECT
                                                                && failures.add(failure)
                                                        ? Async.done()
                                                        : CompletableFuture.failedFuture(failure))))
                .thenCompose(
                        tried -> failures.isEmpty() ? Async.done() : CompletableFuture.failedFuture(failures.get(0)));
    }

    private final class Rewrite {
        final Shard shard;
        final List<Block> old;
        final Floors floors;
        final ObjectBuilder object;
        KeySpan rest;

        /** The old block that the next row may lie in. */
        int at;

        Rewrite(Shard shard, List<Block> old, Floors floors) {
            this.shard = shard;
            this.old = old;
            this.floors = floors;
            this.object = new ObjectBuilder(
                    core.context().ports().buckets().compressor(), core.limits().archiveBlockBytes());
            this.rest = new KeySpan(
                    Layout.keyOf(old.get(0).first()),
                    KeySpan.ALL.cutAfter(Layout.keyOf(old.get(old.size() - 1).last())));
        }

        CompletableFuture<Void> run(
                Function<KeySpan, CompletableFuture<Donation>> donor,
                Function<List<Row>, CompletableFuture<Void>> write) {
            RowRoom.Share room = core.room().shareForArchiving(Optional.empty());
            return room.await(Archive.HEAP_FOR_A_BYTE
                            * old.stream().mapToLong(Block::plainBytes).sum())
                    .thenCompose(granted -> Async.repeatWhile(
                            () -> !rest.isEmpty(),
                            () -> donor.apply(rest)
                                    .thenCompose(page -> {
                                        KeySpan span = rest.before(page.end());
                                        rest = rest.beyond(page.end());
                                        return core.read(snapshot -> {
                                            requireNoRevival(span, page, snapshot.local());
                                            return take(page, snapshot.local());
                                        });
                                    })
                                    .thenCompose(rows -> rows.isEmpty() ? Async.done() : write.apply(rows))))
                    .thenCompose(written -> core.workers()
                            .now(() -> object.build(archive.names().folderOf(shard))))
                    // Only now do the disk and the new object together have all that the old blocks had.
                    .thenCompose(built -> archive.replace(shard, old, built))
                    .whenComplete((done, failure) -> room.close());
        }

        /**
         * An old document of the disk that the donor knows nothing of may have been hidden by a marker in the bad object. Its reason lets the
         * other objects be mended. It blocks.
         */
        void requireNoRevival(KeySpan span, Donation page, Snapshot disk) {
            if (floors.ofTable == 0) {
                return;
            }
            Set<Key> known = Stream.concat(page.filled().stream(), page.others().stream())
                    .map(Row::key)
                    .collect(Collectors.toSet());
            disk.glance(shard, span, row -> {
                Row own = row.row();
                if (!known.contains(own.key())
                        && own.isWritten()
                        && !own.isDeletion()
                        && own.isRootedUpTo(floors.ofTable)) {
                    throw new Unavailable(
                            Unavailable.Reason.BAD_OBJECT,
                            "a copy that has the deletion markers of "
                                    + old.get(0).object(),
                            null);
                }
                return true;
            });
        }

        /** Gives the rows that are for the disk. It blocks. */
        List<Row> take(Donation page, Snapshot disk) {
            Set<Key> filled = page.filled().stream().map(Row::key).collect(Collectors.toSet());
            List<Row> rows = new ArrayList<>(page.filled());
            rows.addAll(page.others());
            rows.sort(Comparator.comparing(Row::key));
            List<Row> forDisk = new ArrayList<>();
            for (Row row : rows) {
                byte[] key = Layout.rowKey(shard, row.key());
                while (old.get(at).endsBefore(key)) {
                    object.endBlock();
                    at++;
                }
                Optional<RowHead> own = disk.raw().get(Disk.Column.ROWS, key).map(it -> Layout.head(row.key(), it));
                boolean isCollected = floors.ofShard != 0 && new Glance.Whole(row).isMarkerUpTo(floors.ofShard);
                if (old.get(at).beginsAfter(key)
                        || own.map(it -> it.covers(row.head())).orElse(isCollected)) {
                    continue;
                }
                if (filled.contains(row.key())
                        && !isCollected
                        && Layout.deadlineKey(shard, row).isEmpty()) {
                    object.add(new Disk.Entry(key, Layout.value(new StoredRow(row, StoredRow.Logged.NEVER, false))));
                } else {
                    forDisk.add(row);
                }
            }
            return forDisk;
        }
    }
}
