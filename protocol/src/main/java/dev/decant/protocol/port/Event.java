package dev.decant.protocol.port;

/** What a {@link dev.decant.protocol.port.EventListener} is told. */
public enum Event {
    ORDERED,
    STEP_REACHED,
    STEP_CONFIRMED,
    HIGHER_ORDER_SEEN,
    ORDER_VOID,
    CHANGE_SURFACED,
    FACTS_SENT_AGAIN,
    FACTS_PRUNED,
    FACT_UNREADABLE,
    LEASE_LAPSED,
    CACHE_FLUSHED,
    LOAD_OVERTAKEN,
    REQUEST_REPEATED,
    READ_REPAIRED,

    HANDSHAKE_DONE,
    HANDSHAKE_OUTWAITED,
    LOG_TRIMMED,
    DEAD_RUN_ERASED,
    PASS_SHARED,
    PASS_RESUMED,
    PASS_DONE,
    PAGE_HALVED,
    BULK_FELL_BACK,
    SWEEP_FOUND_ROWS,
    CHANGES_UNKNOWN,
    SITES_SWEPT_APART,
    KEPT_COPY_EXPIRED,
    CORRUPT_ROW,
    STORAGE_PURGED,
    STRAGGLERS_PURGED,
    TABLE_REPAIRED,
    LOG_GAP_FOUND,
    FULL_REPAIR_DONE,
    SITE_FENCED,
    SITE_STOPPED,
    STEP_FAILED,
    /** A bug: something failed that was not a port. It halts one move or one request, never the process. */
    INVARIANT_BROKEN
}
