package dev.decant.store.replica;

import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Answer;
import dev.decant.store.call.Call;
import dev.decant.store.call.Peers;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.Tag;
import dev.decant.store.format.Tagged;
import dev.decant.store.format.Term;
import dev.decant.store.port.Disk;
import dev.decant.store.port.DiskBatch;
import dev.decant.store.port.Workers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Makes an empty disk a copy of a neighbour's at one moment. That is as good as an old disk of its own, so it then joins as
 * any other. It could also join empty, but would then log every row anew, and all its followers would hear of each.
 *
 * <p>The replica answers no call meanwhile. A neighbour that has to join needs its answer, so the clone gives way to that.
 *
 * <p>The disk notes how far it has come, so a node that restarts goes on from there. It does so only in the same snapshot: rows of two
 * moments would not be any disk's, and might lack a shard that the copied records call filled.
 */
final class Clone {
    /** In the order of copying. A column's place here is its number in calls. */
    static final List<Disk.Column> COLUMNS = List.of(Disk.Column.ROWS, Disk.Column.LOG, Disk.Column.STATE);

    private static final int FILES_AT_ONCE = 2;

    /** What the heap takes for an entry, beside its bytes. */
    private static final int ENTRY_BYTES = 72;

    /** So many timeouts last about as long as the source keeps its snapshot. */
    private static final int TRIES_AT_A_PAGE = 10;

    /** A source that has lost the snapshot refuses at once, and the replica should soon begin again. */
    private static final int TRIES_AFTER_A_RESTART = 3;

    /**
     * The value of the mark of a half clone. It is empty at first.
     *
     * @param next all that comes before this is on the disk
     */
    record Progress(
            @Tag(1) Holder source,
            @Tag(2) PeerCalls.CloneCursor next,
            @Tag(3) long bytes) {}

    private final ReplicaContext context;
    private final GuardedDisk disk;
    private final Queue<CompletableFuture<Optional<Progress>>> storing = new ArrayDeque<>();
    private final RowRoom.Tenant room;
    private RowRoom.Share ofRows;
    private List<Disk.Entry> rows = new ArrayList<>();
    private Optional<PeerCalls.CloneCursor> next = Optional.empty();
    private long gatheredBytes;
    private long copiedBytes;
    private boolean isInTheWay;
    private boolean isPaced;
    private boolean hasEnded;

    Clone(ReplicaContext context, GuardedDisk disk) {
        this.context = context;
        this.disk = disk;
        this.room = context.room().new Tenant(false);
        this.ofRows = room.shareForClone();
    }

    long copiedBytes() {
        return copiedBytes;
    }

    /** A neighbour that votes, unless another is waiting for this replica. */
    CompletableFuture<Optional<Holder>> findSource() {
        return context.askNeighbours()
                .thenApply(this::choosePace)
                .thenApply(heard -> isAwaited(heard)
                        ? Optional.empty()
                        : heard.stream()
                                .filter(it -> it.voice().voting())
                                .findFirst()
                                .map(Answer::from));
    }

    /** While every seat votes, the replica only changes machines, and that can wait for the budget. */
    private List<Answer<?>> choosePace(List<Answer<?>> heard) {
        isPaced = ReplicaContext.votingSeats(heard) == Group.FULL_SEATS;
        return heard;
    }

    private boolean isAwaited(List<Answer<?>> heard) {
        return context.isAdmitted(context.roster().group())
                && heard.stream()
                        .anyMatch(it -> it.from().admitted() && !it.voice().voting());
    }

    private void watchNeighbours() {
        context.ports().loop().after(context.limits().probeEvery(), () -> {
            if (!hasEnded) {
                Async.detach(context.askNeighbours().thenAccept(heard -> {
                    isInTheWay = isAwaited(choosePace(heard));
                    watchNeighbours();
                }));
            }
        });
    }

    /** If it fails, the disk says that it is half a clone, and must be emptied again. */
    CompletableFuture<Void> copy(Holder source) {
        return copyFrom(
                source,
                TRIES_AT_A_PAGE,
                () -> mark(Layout.FIRST)
                        .thenCompose(marked -> peers().call(
                                        source,
                                        PeerCalls.BEGIN_CLONE,
                                        Call.NOTHING,
                                        context.limits().callTimeout()))
                        .thenApply(Answer::body));
    }

    /** The same, for a disk that is half a clone. It fails if the source no longer has that snapshot. */
    CompletableFuture<Void> resume(Progress from) {
        copiedBytes = from.bytes;
        return copyFrom(
                from.source,
                TRIES_AFTER_A_RESTART,
                () -> context.askNeighbours().thenApply(heard -> {
                    isInTheWay = isAwaited(choosePace(heard));
                    return from.next;
                }));
    }

    private CompletableFuture<Void> copyFrom(
            Holder source, int firstTries, Supplier<CompletableFuture<PeerCalls.CloneCursor>> begin) {
        disk.vouch(Vote.NOT_VOTING);
        watchNeighbours();
        return begin.get()
                .thenAccept(first -> next = Optional.of(first))
                .thenCompose(begun -> takeNext(source, firstTries))
                .thenCompose(
                        taken -> Async.repeatWhile(() -> next.isPresent(), () -> takeNext(source, TRIES_AT_A_PAGE)))
                .thenCompose(stored -> disk.write(new DiskBatch().delete(Disk.Column.STATE, Layout.halfClonedKey())))
                .whenComplete((done, failure) -> {
                    hasEnded = true;
                    room.leave();
                });
    }

    private CompletableFuture<Void> takeNext(Holder source, int tries) {
        return nextPage(source, tries).thenCompose(it -> take(source, it.body()));
    }

    private CompletableFuture<Void> mark(byte[] progress) {
        return disk.write(new DiskBatch().put(Disk.Column.STATE, Layout.halfClonedKey(), progress));
    }

    /**
     * Writes take effect in their order, so the mark is never ahead of the rows, and never outlasts its deletion. A source of an earlier
     * level would answer an old cursor with its last page.
     */
    private void keep(Progress progress) {
        if (context.quorums().level().hasReached(FormatLevel.V5)) {
            Async.detach(Async.bestEffort(mark(Tagged.encode(progress))));
        }
    }

    private CompletableFuture<Answer<PeerCalls.ClonePage>> nextPage(Holder source, int tries) {
        return peers().call(
                        source,
                        PeerCalls.CLONE,
                        next.orElseThrow().paced(isPaced),
                        context.limits().callTimeout())
                .exceptionallyCompose(failure -> tries == 1 || isInTheWay || !disk.isOpen()
                        ? CompletableFuture.failedFuture(failure)
                        : Async.sleep(context.ports().loop(), context.limits().retryAfter())
                                .thenCompose(rested -> nextPage(source, tries - 1)));
    }

    /** Done once there is room for the next page, which is read while this one is stored. */
    private CompletableFuture<Void> take(Holder source, PeerCalls.ClonePage page) {
        disk.requireOpen();
        if (isInTheWay) {
            throw new Unavailable("a neighbour needs this replica for its own join");
        }
        int column = next.orElseThrow().column();
        next = page.next();
        boolean isLast = next.filter(it -> it.column() == column).isEmpty();
        long bytes = page.pairs().stream()
                .mapToLong(it -> (long) it.key().length + it.value().length)
                .sum();
        copiedBytes += bytes;
        Optional<Progress> reached = next.map(it -> new Progress(source, it, copiedBytes));
        boolean hasRoom = true;
        if (COLUMNS.get(column) != Disk.Column.ROWS) {
            DiskBatch batch = new DiskBatch();
            page.pairs().forEach(it -> batch.put(COLUMNS.get(column), it.key(), asOwn(COLUMNS.get(column), it)));
            if (!page.pairs().isEmpty()) {
                storing.add(disk.write(batch).thenApply(stored -> reached));
            }
        } else {
            page.pairs().forEach(it -> rows.add(new Disk.Entry(it.key(), it.value())));
            gatheredBytes += bytes;
            // It never waits for another clone's room, as its source would give up the snapshot.
            hasRoom = ofRows.growTo(gatheredBytes + (long) ENTRY_BYTES * rows.size());
            if (!rows.isEmpty()
                    && (isLast || !hasRoom || gatheredBytes >= context.limits().gatheredBytes())) {
                storing.add(
                        storeRows(hasRoom || gatheredBytes >= context.limits().gatheredBytes() / 4)
                                .thenApply(stored -> reached));
            }
        }
        int mostUnderWay = isLast || !hasRoom ? 0 : FILES_AT_ONCE;
        // Files may be stored out of turn, but are awaited in turn, so all before this one are stored too.
        return Async.repeatWhile(
                () -> storing.size() > mostUnderWay,
                () -> storing.remove().thenAccept(stored -> stored.ifPresent(this::keep)));
    }

    /** @param asFile or else through the write buffer, so that a lack of room does not make a file of each page */
    private CompletableFuture<Void> storeRows(boolean asFile) {
        RowRoom.Share share = ofRows;
        CompletableFuture<Void> stored =
                (asFile ? ingest(rows) : write(rows)).whenComplete((done, failure) -> share.close());
        ofRows = room.shareForClone();
        rows = new ArrayList<>();
        gatheredBytes = 0;
        return stored;
    }

    private CompletableFuture<Void> write(List<Disk.Entry> entries) {
        DiskBatch batch = new DiskBatch();
        entries.forEach(it -> batch.put(Disk.Column.ROWS, it.key(), it.value()));
        return disk.write(batch);
    }

    private CompletableFuture<Void> ingest(List<Disk.Entry> entries) {
        Workers workers = context.ports().workers();
        // Only the source waits for a hold to end, as it gives its snapshot up unless it is asked.
        return (isPaced
                        ? workers.paced(WorkPriority.HANDOVER, () -> disk.stage(entries))
                        : workers.now(() -> disk.stage(entries)))
                .thenCompose(file -> disk.ingest(List.of(file)));
    }

    /** It knows the terms that the neighbour knew, but has neither that one's own term nor its log. */
    private static byte[] asOwn(Disk.Column column, PeerCalls.Pair pair) {
        if (column != Disk.Column.STATE || !Arrays.equals(pair.key(), Layout.termsKey())) {
            return pair.value();
        }
        return Tagged.encode(new Layout.Terms(
                Term.NONE, Tagged.decode(Layout.Terms.class, pair.value()).known(), 0));
    }

    private Peers peers() {
        return context.quorums().peers();
    }
}
