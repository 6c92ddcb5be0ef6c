package dev.decant.store.replica;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.ConcurrencyLimiter;
import dev.decant.store.archive.ArchiveNames;
import dev.decant.store.archive.Block;
import dev.decant.store.archive.BlockReader;
import dev.decant.store.archive.ObjectBuilder;
import dev.decant.store.call.Call;
import dev.decant.store.call.Handlers;
import dev.decant.store.format.Shard;
import dev.decant.store.format.Tag;
import dev.decant.store.format.Tagged;
import dev.decant.store.port.Bucket;
import dev.decant.store.port.DamagedObject;
import dev.decant.store.port.Disk;
import dev.decant.store.port.Network;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * What a replica of an archive does with its bucket. A fill's rows go there, and the disk keeps only the {@link Block}s that say where.
 * Every other row is stored on the disk, and reads merge the two.
 *
 * <p>So the disk by itself is like that of a replica which has yet to get the fill. Writes, streams, joins and clones work on such a
 * disk, and never read the bucket: an outage or a lost object stops no replication. No rule of quorums, logs or rollback changes.
 */
public final class Archive {
    /** A piece takes the heap as rows, as blocks, and as the object that is read back. */
    static final int HEAP_FOR_A_BYTE = 3;

    private static final int LEAST_BLOCKS_IN_A_FILE = 8;

    record AskBlocks(
            @Tag(1) Shard shard, @Tag(2) Key first, @Tag(3) Key last) {
        boolean surrounds(Key key) {
            return first.compareTo(key) <= 0 && key.compareTo(last) <= 0;
        }

        Layout.Span span() {
            return new Layout.Span(Layout.rowKey(shard, first), Layout.after(Layout.rowKey(shard, last)));
        }
    }

    record Blocks(@Tag(1) List<Block> blocks) {}

    /** Those of a replica that overlap the rows of one piece. */
    static final Call<AskBlocks, Blocks> BLOCKS =
            new Call<>(220, "blocks", Call.Callee.REPLICA, Network.Lane.BULK, AskBlocks.class, Blocks.class);

    private final Core core;
    private final Loader loader;
    private final BlockReader reader;
    private final ArchiveNames names;
    private final ObjectAudit audit;

    /** No two blocks may overlap, so the look for them and their writing go one piece at a time. */
    private final ConcurrencyLimiter referring = new ConcurrencyLimiter(() -> 1);

    private final List<Shard> uploading = new ArrayList<>();
    private final Set<Shard> givingUp = new HashSet<>();

    Archive(Core core, ArchiveDisk disk, Loader loader, Handlers handlers) {
        this.core = core;
        this.loader = loader;
        this.reader = disk.reader();
        this.names = new ArchiveNames(
                core.roster().cluster(), core.self().site(), core.state().group());
        this.audit = new ObjectAudit(core, this, disk);
        disk.whenFoundDeleted(object -> names.shardOf(object).ifPresent(this::giveUp));
        handlers.on(BLOCKS, (site, ask) -> ownBlocks(ask).thenApply(Blocks::new));
    }

    public ArchiveNames names() {
        return names;
    }

    public ObjectAudit audit() {
        return audit;
    }

    public ObjectRewriter rewriter() {
        return new ObjectRewriter(core, this, audit);
    }

    public Bucket bucket() {
        return core.context().ports().buckets().named(core.roster().group().bucket());
    }

    /** Whether this run may yet put an object of the shard. None begins once the shard is sealed. */
    public boolean isUploading(Shard shard) {
        return uploading.contains(shard);
    }

    /**
     * Stores one piece of a fill, and gives all of its rows in the order of their keys to the check.
     *
     * @param isCopy whether it comes from another replica of this shard, and so will be verified by digests
     */
    public CompletableFuture<Void> load(
            Shard shard,
            List<Parcel> parcels,
            List<Row> loose,
            boolean isCopy,
            Optional<WorkPriority> pace,
            Function<List<Row>, CompletableFuture<Void>> check) {
        core.reserve().requireRoom();
        loader.fills().hasLoaded(shard);
        Optional<WorkPriority> begun = pace.map(WorkPriority::onceBegun);
        RowRoom.Share room = core.room().shareForArchiving(pace);
        // Files do not tell how large their rows are.
        long bytes = parcels.isEmpty() ? Rows.weight(loose) : core.limits().fetchedPieceBytes();
        return room.await(HEAP_FOR_A_BYTE * bytes)
                // A shard must have its record before it has an object, or nobody would ever delete that.
                .thenCompose(granted -> core.queue().submit(commit -> commit.know(shard)))
                .thenCompose(known -> loader.at(begun, () -> rowsOf(shard, parcels, loose)))
                .thenApply(rows -> {
                    room.shrinkTo(HEAP_FOR_A_BYTE * Rows.weight(rows));
                    return rows;
                })
                .thenCompose(rows -> rows.isEmpty() || isSealed(shard)
                        ? Async.done()
                        : store(shard, rows, isCopy, begun)
                                .thenCompose(stored -> isSealed(shard) ? Async.done() : check.apply(rows)))
                .whenComplete((done, failure) -> room.close());
    }

    /** It blocks. */
    private List<Row> rowsOf(Shard shard, List<Parcel> parcels, List<Row> loose) {
        List<Row> rows = new ArrayList<>(loose);
        for (Parcel parcel : parcels) {
            RowSum.Counter unpacked = new RowSum.Counter();
            for (Row row : parcel.unpack(core.disk().images())) {
                if (row.isIntact()) {
                    unpacked.add(new Glance.Whole(row));
                }
                rows.add(row);
            }
            if (!unpacked.sum().equals(parcel.sum())) {
                throw new Unavailable("a file of a copy does not have the rows that its builder has read");
            }
        }
        rows.sort(Comparator.comparing(Row::key));
        Rows.requireWithin(shard, rows);
        return rows;
    }

    private CompletableFuture<Void> store(Shard shard, List<Row> rows, boolean isCopy, Optional<WorkPriority> pace) {
        AskBlocks ask = new AskBlocks(
                shard, rows.get(0).key(), rows.get(rows.size() - 1).key());
        return neighboursBlocks(ask)
                .thenCompose(offered -> ownBlocks(ask)
                        .thenCompose(own -> loader.at(pace, () -> {
                            ArchivePlan.Maker plan = new ArchivePlan.Maker(shard, rows, reader);
                            plan.passOver(own);
                            offered.forEach(blocks -> plan.borrowFrom(blocks, key -> isCopy && ask.surrounds(key)));
                            return plan.finish(
                                    core.context().ports().buckets().compressor(),
                                    core.limits().archiveBlockBytes(),
                                    names.folderOf(shard));
                        })))
                .thenCompose(plan -> plan.object()
                        .map(it -> upload(shard, it))
                        .orElseGet(Async::done)
                        .thenCompose(uploaded -> referring.pass(() -> refer(ask, plan.blocks())))
                        .thenCompose(isReferred -> {
                            if (!isReferred) {
                                // Another load of these keys has got in between, and the next plan will know of it.
                                return isSealed(shard) ? Async.done() : store(shard, rows, isCopy, pace);
                            }
                            return plan.left().isEmpty()
                                    ? Async.done()
                                    : loader.load(List.of(new LocalReplica.Piece(shard, plan.left())), pace);
                        }));
    }

    private CompletableFuture<List<Block>> ownBlocks(AskBlocks ask) {
        return core.read(snapshot -> BlockIndex.of(snapshot.raw()).within(ask.span()));
    }

    /** Of those that answer soon. */
    private CompletableFuture<List<List<Block>>> neighboursBlocks(AskBlocks ask) {
        String folder = names.folderOf(ask.shard);
        return Async.map(
                core.context().neighbours(),
                it -> core.peers()
                        .call(it, BLOCKS, ask, core.limits().probeEvery())
                        .handle((answer, silent) -> silent != null
                                ? List.of()
                                : answer.body().blocks.stream()
                                        .filter(block -> block.object().startsWith(folder))
                                        .toList()));
    }

    /**
     * A disk refers only to an object that its replica has read back whole. The first look also fails soon while the bucket is down,
     * where a put would keep the piece's sender waiting.
     */
    private CompletableFuture<Void> upload(Shard shard, ObjectBuilder.Built object) {
        Bucket bucket = bucket();
        Supplier<CompletableFuture<Boolean>> isThere = () -> core.workers().now(() -> isWhole(bucket, object));
        return (audit.keepsFailing(object.name()) ? CompletableFuture.completedFuture(false) : isThere.get())
                .thenCompose(wasThere -> {
                    if (wasThere || isSealed(shard) || !core.isOpen()) {
                        return Async.done();
                    }
                    uploading.add(shard);
                    return bucket.put(object.name(), object.bytes())
                            .whenComplete((put, failure) -> uploading.remove(shard))
                            .thenCompose(put -> isThere.get())
                            .thenAccept(isWhole -> {
                                if (!isWhole) {
                                    throw new Unavailable("the bucket does not give back the object " + object.name()
                                            + " as it was put");
                                }
                            });
                });
    }

    /** In parts, as a fetch has only a client's patience. It blocks. */
    private boolean isWhole(Bucket bucket, ObjectBuilder.Built object) {
        byte[] bytes = object.bytes();
        int part = core.limits().pageBytes();
        core.workers().hold(Math.min(part, bytes.length));
        try {
            return IntStream.iterate(0, from -> from < bytes.length, from -> from + part)
                    .allMatch(from -> {
                        int to = Math.min(bytes.length, from + part);
                        return bucket.fetch(object.name(), from, to - from)
                                .get()
                                .filter(it -> Arrays.equals(it, 0, it.length, bytes, from, to))
                                .isPresent();
                    });
        } catch (DamagedObject frozen) {
            return false;
        }
    }

    /** In one write, so that no moment shows a key without its row. The object's blocks lie within the old ones. */
    CompletableFuture<Void> replace(Shard shard, List<Block> old, Optional<ObjectBuilder.Built> object) {
        List<Disk.Entry> entries =
                entriesOf(object.map(ObjectBuilder.Built::blocks).orElse(List.of()));
        return object.map(it -> upload(shard, it))
                .orElseGet(Async::done)
                .thenCompose(uploaded -> referring.pass(() -> core.read(snapshot -> {
                            BlockIndex index = BlockIndex.of(snapshot.raw());
                            return old.stream()
                                    .allMatch(it -> index.around(it.last())
                                            .filter(it::isSameAs)
                                            .isPresent());
                        })
                        .thenCompose(areUnchanged -> {
                            if (!areUnchanged) {
                                throw new Unavailable(
                                        "another mending of " + old.get(0).object() + " has come between");
                            }
                            return core.queue().submit(WriteQueue.Kind.FILL, List.of(), 0, commit -> {
                                commit.requireUnsealed(shard);
                                commit.dropBlocks(old);
                                commit.refer(shard, entries);
                            });
                        })));
    }

    private static List<Disk.Entry> entriesOf(List<Block> blocks) {
        return blocks.stream()
                .map(it -> new Disk.Entry(Layout.blockKey(it.last()), Tagged.encode(it)))
                .sorted(Comparator.comparing(Disk.Entry::key, Arrays::compareUnsigned))
                .toList();
    }

    /** Says whether it has. */
    private CompletableFuture<Boolean> refer(AskBlocks ask, List<Block> blocks) {
        return core.read(snapshot -> {
                    BlockIndex index = BlockIndex.of(snapshot.raw());
                    return blocks.stream()
                            .noneMatch(it -> index.within(it.first(), Layout.after(it.last()), false)
                                    .hasNext());
                })
                .thenCompose(isVacant -> !isVacant
                        ? CompletableFuture.completedFuture(false)
                        : write(ask.shard, blocks).thenApply(synced -> true));
    }

    /** Many go in a file, where their object's name takes no room. The write-ahead log would keep them at five times the size. */
    private CompletableFuture<Void> write(Shard shard, List<Block> blocks) {
        List<Disk.Entry> entries = entriesOf(blocks);
        if (entries.size() < LEAST_BLOCKS_IN_A_FILE) {
            return core.queue().submit(WriteQueue.Kind.FILL, List.of(), 0, commit -> commit.refer(shard, entries));
        }
        return core.workers()
                .now(() -> core.disk().stage(entries))
                .thenCompose(file -> core.queue().betweenSyncs(() -> {
                    if (!isSealed(shard)) {
                        return core.disk().ingest(List.of(file));
                    }
                    file.discard();
                    return Async.done();
                }));
    }

    private boolean isSealed(Shard shard) {
        return core.state().shard(shard).state().isSealed();
    }

    /**
     * This disk seems to be an old one, as the bucket says that its site has purged the shard. But a seal travels to all sites, and a
     * cluster made from copies of these disks writes the same tombstones. So only a mover seals it, and reads are refused until then.
     */
    private void giveUp(Shard shard) {
        if (core.isOpen() && givingUp.add(shard)) {
            Async.whenEnded(
                    Async.call(() ->
                            isSealed(shard) ? core.queue().submit(commit -> commit.dropBlocks(shard)) : Async.done()),
                    (done, failure) -> givingUp.remove(shard));
        }
    }
}
