package dev.decant.store.replica;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Answer;
import dev.decant.store.call.Call;
import dev.decant.store.call.Peers;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.Tagged;
import dev.decant.store.format.Term;
import dev.decant.store.port.Disk;
import dev.decant.store.port.DiskBatch;
import dev.decant.store.port.Workers;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Makes an empty disk a copy of a neighbour's at one moment. That is as good as an old disk of its own, so it then joins as
 * any other. It could also join empty, but would then log every row anew, and all its followers would hear of each.
 *
 * <p>The replica answers no call meanwhile. A neighbour that has to join needs its answer, so the clone gives way to that.
 */
final class Clone {
    /** In the order of copying. A column's place here is its number in calls. */
    static final List<Disk.Column> COLUMNS = List.of(Disk.Column.ROWS, Disk.Column.LOG, Disk.Column.STATE);

    private static final int FILES_AT_ONCE = 2;

    /** What the heap takes for an entry, beside its bytes. */
    private static final int ENTRY_BYTES = 72;

    /** So many timeouts last about as long as the source keeps its snapshot. */
    private static final int TRIES_AT_A_PAGE = 10;

    private final ReplicaContext context;
    private final GuardedDisk disk;
    private final Queue<CompletableFuture<Void>> storing = new ArrayDeque<>();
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

    /** If it fails, or the process dies, the disk says that it is half a clone, and must be emptied again. */
    CompletableFuture<Void> copy(Holder source) {
        Duration timeout = context.limits().callTimeout();
        disk.vouch(Vote.NOT_VOTING);
        watchNeighbours();
        return disk.write(new DiskBatch().put(Disk.Column.STATE, Layout.halfClonedKey(), Layout.FIRST))
                .thenCompose(marked -> peers().call(source, PeerCalls.BEGIN_CLONE, Call.NOTHING, timeout))
                .thenAccept(begun -> next = Optional.of(begun.body()))
                .thenCompose(begun -> Async.repeatWhile(
                        () -> next.isPresent(),
                        () -> nextPage(source, TRIES_AT_A_PAGE).thenCompose(it -> take(it.body()))))
                .thenCompose(read -> Futures.all(storing))
                .thenCompose(stored -> disk.write(new DiskBatch().delete(Disk.Column.STATE, Layout.halfClonedKey())))
                .whenComplete((done, failure) -> {
                    hasEnded = true;
                    room.leave();
                });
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
    private CompletableFuture<Void> take(PeerCalls.ClonePage page) {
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
        boolean hasRoom = true;
        if (COLUMNS.get(column) != Disk.Column.ROWS) {
            DiskBatch batch = new DiskBatch();
            page.pairs().forEach(it -> batch.put(COLUMNS.get(column), it.key(), asOwn(COLUMNS.get(column), it)));
            storing.add(page.pairs().isEmpty() ? Async.done() : disk.write(batch));
        } else {
            page.pairs().forEach(it -> rows.add(new Disk.Entry(it.key(), it.value())));
            gatheredBytes += bytes;
            // It never waits for another clone's room, as its source would give up the snapshot.
            hasRoom = ofRows.growTo(gatheredBytes + (long) ENTRY_BYTES * rows.size());
            if (!rows.isEmpty()
                    && (isLast || !hasRoom || gatheredBytes >= context.limits().gatheredBytes())) {
                storeRows(hasRoom || gatheredBytes >= context.limits().gatheredBytes() / 4);
            }
        }
        int mostUnderWay = isLast || !hasRoom ? 0 : FILES_AT_ONCE;
        return Async.repeatWhile(() -> storing.size() > mostUnderWay, storing::remove);
    }

    /** @param asFile or else through the write buffer, so that a lack of room does not make a file of each page */
    private void storeRows(boolean asFile) {
        RowRoom.Share share = ofRows;
        storing.add((asFile ? ingest(rows) : write(rows)).whenComplete((stored, failure) -> share.close()));
        ofRows = room.shareForClone();
        rows = new ArrayList<>();
        gatheredBytes = 0;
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
