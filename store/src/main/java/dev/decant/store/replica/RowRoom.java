package dev.decant.store.replica;

import dev.decant.protocol.port.WorkPriority;
import dev.decant.store.port.StoreLimits;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A node's memory for the rows that its replicas load. What a call brings says nothing of that: a deletion of 70 bytes may meet a row
 * of megabytes. Whoever waits for room holds none of it, so no two wait for each other.
 */
public final class RowRoom {
    enum Purpose {
        /** Values, until they have been looked at. */
        READ,
        /** The old rows of a change, until it is synced. */
        MERGE,
        /** A stream's rows, until they are synced. They come as answers, which no connection refuses. */
        WAIT,
        /** A fill's rows, until they are stored. Their calls have long been answered with a ticket. */
        LOAD,
        /** The same, while they are made into an object. */
        ARCHIVE,
        /** A clone's rows, until their file is stored. */
        CLONE,
        /** A carry's page of keys and its page of rows, until the keeper has them. */
        CARRY,
        /** The same, if a lag between sites may hold them up. */
        CARRY_FAR
    }

    /** Each has room of its own, so that no client waits behind a stream, no read for a sync, no lease for a table, and nothing urgent for a hold. */
    private record Use(WriteQueue.Kind kind, Purpose purpose, boolean isOfCatalog, Optional<WorkPriority> pace) {}

    private final StoreLimits limits;
    private final Map<Use, Line> lines = new HashMap<>();

    public RowRoom(StoreLimits limits) {
        this.limits = limits;
    }

    /** What one run of a replica has of the room. */
    final class Tenant {
        private final boolean isOfCatalog;
        private final Set<Share> shares = new LinkedHashSet<>();

        Tenant(boolean isOfCatalog) {
            this.isOfCatalog = isOfCatalog;
        }

        /** It is empty at first, and must be closed. */
        Share share(WriteQueue.Kind kind, Purpose purpose) {
            long capacity = purpose == Purpose.WAIT ? limits.waitingStreamBytes() : limits.loadedRowBytes();
            return share(new Use(kind, purpose, isOfCatalog, Optional.empty()), capacity);
        }

        /** The same, for the rows of fills at that pace. */
        Share shareForLoads(Optional<WorkPriority> pace) {
            return share(new Use(WriteQueue.Kind.FILL, Purpose.LOAD, isOfCatalog, pace), limits.waitingPieceBytes());
        }

        /** For the pieces that go to an archive's bucket. */
        Share shareForArchiving(Optional<WorkPriority> pace) {
            return share(new Use(WriteQueue.Kind.FILL, Purpose.ARCHIVE, false, pace), limits.waitingPieceBytes());
        }

        Share shareForClone() {
            return share(
                    new Use(WriteQueue.Kind.FILL, Purpose.CLONE, false, Optional.empty()), limits.waitingPieceBytes());
        }

        Share shareForCarry(WorkPriority pace, boolean isFar) {
            Purpose purpose = isFar ? Purpose.CARRY_FAR : Purpose.CARRY;
            return share(
                    new Use(WriteQueue.Kind.FILL, purpose, isOfCatalog, Optional.of(pace)),
                    2 * limits.loadedRowBytes());
        }

        private Share share(Use use, long capacity) {
            Share share = new Share(this, lines.computeIfAbsent(use, it -> new Line(capacity)));
            shares.add(share);
            return share;
        }

        /** A disk that hangs may never answer, and must not keep the room from the node's other replicas. */
        void leave() {
            List<Share> all = List.copyOf(shares);
            all.forEach(it -> it.line.waiting.remove(it));
            all.forEach(Share::close);
        }
    }

    public static final class Share {
        private final Tenant tenant;
        private final Line line;
        private CompletableFuture<Void> granted = CompletableFuture.completedFuture(null);
        private long held;
        private long wanted;

        private Share(Tenant tenant, Line line) {
            this.tenant = tenant;
            this.line = line;
        }

        /** Says whether it now has at least so many bytes. It goes before nobody who waits. */
        boolean growTo(long bytes) {
            if (bytes > held && line.waiting.isEmpty() && line.fits(this, bytes) && tenant.shares.contains(this)) {
                hold(bytes);
            }
            return bytes <= held;
        }

        public void shrinkTo(long bytes) {
            hold(Math.min(held, bytes));
            line.admit();
        }

        /** Gives back all that it has, and waits for its turn. */
        public CompletableFuture<Void> await(long bytes) {
            if (!tenant.shares.contains(this)) {
                return CompletableFuture.failedFuture(GuardedDisk.closed());
            }
            CompletableFuture<Void> turn = new CompletableFuture<>();
            granted = turn;
            wanted = bytes;
            line.waiting.add(this);
            shrinkTo(0);
            return turn;
        }

        public void close() {
            tenant.shares.remove(this);
            line.waiting.remove(this);
            shrinkTo(0);
            if (!granted.isDone()) {
                granted.completeExceptionally(GuardedDisk.closed());
            }
        }

        private void hold(long bytes) {
            line.held += bytes - held;
            held = bytes;
        }
    }

    private static final class Line {
        final long capacity;
        final Set<Share> waiting = new LinkedHashSet<>();
        long held;
        boolean isAdmitting;

        Line(long capacity) {
            this.capacity = capacity;
        }

        /** What is larger than all the room has it alone. */
        boolean fits(Share share, long bytes) {
            long ofOthers = held - share.held;
            return ofOthers == 0 || ofOthers + bytes <= capacity;
        }

        void admit() {
            if (isAdmitting) {
                return;
            }
            isAdmitting = true;
            while (!waiting.isEmpty()) {
                Share next = waiting.iterator().next();
                if (!fits(next, next.wanted)) {
                    break;
                }
                waiting.remove(next);
                next.hold(next.wanted);
                next.granted.complete(null);
            }
            isAdmitting = false;
        }
    }
}
