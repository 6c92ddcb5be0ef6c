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
    VIEWS_LOADED,
    REQUEST_REPEATED,
    READ_REPAIRED,

    REPLICA_JOINED,
    /** A successor has joined by way of its predecessor, as a neighbour was slow or silent. */
    SEAT_TAKEN_OVER,
    TERM_RAISED,
    STREAM_BEGUN_ANEW,
    SHARD_COMPARED,
    RECORDS_RECALLED,
    FILL_COPIED,
    FILE_BUILT_AGAIN,
    PIECES_VERIFIED_BY_LOG,
    /** Pieces of a fill that could have been verified by the log are verified by full digests instead. */
    PIECES_DOUBTED,
    REPLICA_CLONED,
    /** The backstop has found rows that no log or fill had brought. */
    REPLICAS_DIFFERED,
    DISK_FAILED,
    REPLICA_SET_ASIDE,
    REMAINS_CARRIED,
    REMAINS_KEPT,
    /** A folder from before a collection has documents that the table lacks, and stays in {@code aside/}. */
    OLD_FOLDER_KEPT,
    /** A replica cannot read its bucket, or an object there is missing or damaged. */
    ARCHIVE_UNREADABLE,
    /** A replica has written the rows of such an object anew, from another copy. */
    OBJECT_MENDED,
    /** Those of an archive's purged shard. */
    OBJECTS_DELETED,
    /** No process knows the claim of the bucket that is the subject, so nothing is deleted there. */
    BUCKET_UNCLAIMED,
    /** The backup that is the subject keeps something in its bucket that is due to go. */
    PRUNING_FAILED,
    /** A point has found an earlier object of its backup missing or unreadable, and saves that table anew. */
    BACKUP_DAMAGED,
    SUCCESSOR_NAMED,
    /** An operator's word admits it before it has joined. The subject is its replica. */
    SUCCESSOR_VOUCHED_FOR,
    REPLACED_FOLDER_DELETED,
    NODE_STANDING_CHANGED,

    HANDSHAKE_DONE,
    HANDSHAKE_OUTWAITED,
    LOG_TRIMMED,
    DEAD_RUN_ERASED,
    PASS_SHARED,
    PASS_RESUMED,
    PASS_DONE,
    PAGE_HALVED,
    SWEEP_FOUND_ROWS,
    COMPARED_IN_FULL,
    FILL_REPEATED,
    LATE_ROWS_CARRIED,
    SHARD_RESTORED,
    SHARD_LOST,
    KEPT_COPY_EXPIRED,
    CORRUPT_ROW,
    STORAGE_PURGED,
    STRAGGLERS_PURGED,
    /** A collecting move is erased. The detail is the id of its target. */
    MARKERS_ERASED,
    /** It never will be, as it has had to keep old markers. */
    MARKERS_KEPT,
    TABLE_REPAIRED,
    /** The detail is the site that now decides the table's conditions. */
    HOME_OPENED,
    /** This site takes patches of the table again, though its host is retired. */
    GUEST_CAUGHT_UP,
    /** After a retirement, the table's conditions or a guest's patches wait. The detail says for which node. */
    LAST_WRITES_AWAITED,
    SITE_FENCED,
    SITE_STOPPED,
    LEVEL_RAISED,
    STEP_FAILED,
    /** A bug: something failed that was not a port. It halts one move or one request, never the process. */
    INVARIANT_BROKEN
}
