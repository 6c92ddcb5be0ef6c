package dev.decant.storage.disk;

/** What the node's budget for background work leaves to compaction. Any thread may ask. */
public interface CompactionBudget {
    boolean isHeld();

    /** Whether moves are using the budget. */
    default boolean isFilling() {
        return false;
    }

    /** May be infinite. */
    double cores();

    /** Has other background work wait for what compaction has used. */
    void charge(long cpuNanos);
}
