package dev.decant.protocol;

/**
 * The rules that the promises rest on, by their names in docs/design.md. Search for one to find where it is kept.
 *
 * <p>There is no way to turn one off. To show that each is needed, the simulator loads a copy of this package in which
 * it has rewritten {@link #holds}.
 */
public enum Safeguard {
    VERSION_READ,
    KEEP_SUPERSEDED_LIVE,
    WRITE_BOTH,
    READ_BOTH,
    READ_REPAIR,
    SWEEP_EVERY_SITE,
    EVERY_SITE_CONFIRMS,
    HANDSHAKE,
    LOOK_AGAIN,
    VOID_CHECK,
    REPLACEMENT_RANK,
    CHECK_LEASE_AFTER,
    CHECK_VIEW_AFTER,
    CHECK_AFTER_VERSION_READ,
    STALE_LOAD,
    FLUSH_AFTER_LAPSE,
    FLUSH_AT_GAP,
    ERASE_AT_LAST_COUNTER,
    WALL_CLOCK_LEASE,
    INDEX_BEFORE_ORDER,
    CATALOG_SCAN,
    ANNOUNCE_ANY_CHANGE,
    CREATION_CONFIRMS_MIRRORING,
    DELETION_OUTRANKS,
    SETTLE_BEFORE_CURSOR,
    EVERY_LOG,
    REPAIR_GAPS,
    REPAIR_RETAINED,
    HALVE_PAGES,
    KEEP_DELETION_MARKERS,
    SWEEP_DOUBTS,
    SWEEP_FILES,
    SWEEP_BOTH_WAYS,
    EVERY_REPLICAS_LOG,
    SETTLE_BEFORE_MIRRORING,
    COMPARE_SITES,
    SETTLE_BEFORE_PURGE,
    PURGE_AGAIN,
    STORAGE_NAMES_RING;

    public boolean holds() {
        return true;
    }
}
