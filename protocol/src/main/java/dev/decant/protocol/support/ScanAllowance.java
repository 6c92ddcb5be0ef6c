package dev.decant.protocol.support;

import dev.decant.protocol.port.WorkPriority;
import java.util.Optional;

/**
 * How many bytes a scan may read at the pace of background work. Each step of a long scan reads a new snapshot, so it also meets
 * what clients have written ahead of it, and would never end if they wrote faster than its pace. Once it has read twice what there
 * was when it began, it is <em>overdue</em>, and neither a rate nor a budget holds it back. Journal 4140.
 */
public final class ScanAllowance {
    private static final int TIMES_THE_SIZE = 2;

    private long left;

    /** @param size of what there is to scan, when the scan begins */
    public ScanAllowance(long size) {
        left = TIMES_THE_SIZE * size;
    }

    public void spend(long bytes) {
        left -= bytes;
    }

    public boolean isSpent() {
        return left < 0;
    }

    /** The pace of the next step. */
    public Optional<WorkPriority> pace(Optional<WorkPriority> usual) {
        return isSpent() ? usual.flatMap(WorkPriority::onceOverdue) : usual;
    }
}
