package dev.decant.store.replica;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.Unavailable.Reason;
import dev.decant.store.format.Group;
import dev.decant.store.port.Disks;
import java.util.function.BooleanSupplier;

/**
 * Refuses a replica's rows before its disk is quite full, since a write that fails closes it, for reads too. The catalog's go on for
 * longer: without leases nothing is read, and without facts no table is deleted.
 */
final class DiskReserve {
    /** Of what the node holds, which leaves 3% of a disk of its own. Of the whole disk, other programs' files could forbid all writes. */
    private static final int KEPT_SHARE = 32;

    /** A compaction of large rows may write so much after it has been told to stop. A node that holds little keeps a quarter of what it holds. */
    private static final long LEAST_KEPT_BYTES = 64 << 20;

    private final ReplicaContext context;
    private final ReplicaState state;
    private BooleanSupplier isVoting = () -> true;

    DiskReserve(ReplicaContext context, ReplicaState state) {
        this.context = context;
        this.state = state;
    }

    void votesWhile(BooleanSupplier isVoting) {
        this.isVoting = isVoting;
    }

    void requireRoom() {
        // A full node that has rebooted serves no read until it has the few rows that it lacks.
        if (!hasRoom(isVoting.getAsBoolean())) {
            throw new Unavailable(Reason.FULL, "its disk is full", null);
        }
    }

    boolean hasRoom() {
        return hasRoom(true);
    }

    /** @param keepsAll otherwise it keeps only half of its reserve, and nothing for a compaction that is slow to stop */
    private boolean hasRoom(boolean keepsAll) {
        Disks.Space space = context.ports().disks().space();
        long least = context.limits().leastFreeBytes();
        long forCompaction = Math.max(
                keepsAll ? Math.min(LEAST_KEPT_BYTES, space.usedBytes() / 4) : 0, space.usedBytes() / KEPT_SHARE);
        return space.freeBytes()
                >= (Group.hasLines(state.group()) ? least / 8 : least + forCompaction) / (keepsAll ? 1 : 2);
    }
}
