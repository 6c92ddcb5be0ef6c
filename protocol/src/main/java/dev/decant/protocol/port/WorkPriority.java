package dev.decant.protocol.port;

import dev.decant.protocol.row.Coded;
import java.util.Optional;

/** The kinds of background work, in the order in which a storage node admits them. No promise rests on it. */
public enum WorkPriority implements Coded {
    /** Behind an operator's least rate, or far behind the writes. It waits only for a hold, and the others pay for it. */
    OVERDUE(1),
    /** For a table that clients write to two storages. It alone goes on during a hold. */
    HANDOVER(2),
    /** Carrying rows that have reached an old copy late. */
    REPAIR(4),
    /** Compacting, and giving back the space of purged storages. */
    COMPACTION(3),
    /**
     * A small piece of either of the next two. A small table has many in a row, and each would else wait for large ones. Also
     * any piece of an urgent move that has met lower ones.
     */
    SMALL(8),
    /** Comparing a target that is full. The longer that waits, the more of clients' writes must be carried one by one. */
    VERIFY(7),
    /** Filling a move's target. */
    MOVE(5),
    /** The same, while a move of a higher priority is copying in the site. Sent only from format level 5. */
    OUTRANKED(9),
    /** Each replica's slow check of all its rows. */
    ROUTINE(6);

    public static final long SMALL_BYTES = 1 << 20;

    private final int code;

    WorkPriority(int code) {
        this.code = code;
    }

    @Override
    public int code() {
        return code;
    }

    /** For the later stages of a fill, which new fills must not hold up. */
    public WorkPriority onceBegun() {
        return this == MOVE || this == OUTRANKED ? VERIFY : this;
    }

    /** For a piece of about this size. Each node decides that for itself. */
    public WorkPriority forBytes(long bytes) {
        return isOfMove() && this != OUTRANKED && bytes <= SMALL_BYTES ? SMALL : this;
    }

    /** For work that clients' writes are outrunning. A handover then has no pace at all, since overdue work would wait for a hold. */
    public Optional<WorkPriority> onceOverdue() {
        return this == HANDOVER ? Optional.empty() : Optional.of(OVERDUE);
    }

    /** Whether it gives way to clients. */
    public boolean canWait() {
        return this != OVERDUE && this != HANDOVER;
    }

    public boolean isOfMove() {
        return this == SMALL || this == VERIFY || this == MOVE || this == OUTRANKED;
    }
}
