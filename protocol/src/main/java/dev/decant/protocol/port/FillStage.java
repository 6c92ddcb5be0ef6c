package dev.decant.protocol.port;

/** Where a piece of a fill may be. Metrics count the pieces in each stage, and the time that they spend there. */
public enum FillStage {
    /** At a mover, a chunk waits for one of its lanes, a hold or an operator's rate. */
    AWAITING_LANE,
    /** At a mover, from then until the nodes have loaded the chunk. It includes the stages up to {@link #MERGING}. */
    LOADING,
    /** At a mover, the same until they have verified it. */
    VERIFYING,

    /** The builder or the verifier makes sure that it has all that its quorum has. */
    COVERING_QUORUM,
    /** The builder has too many other pieces on their way. */
    AWAITING_ROOM,
    /** The builder asks which keys the receivers have, and waits for its budget and a thread. */
    AWAITING_BUILD,
    BUILDING,
    /** The builder waits for the receivers, which are in the stages up to {@link #MERGING}. */
    DELIVERING,

    /** A receiver notes the shard, and looks whether the file's span is vacant. */
    PREPARING,
    AWAITING_FETCH,
    /** It includes the next three. */
    STAGING,
    FETCHING,
    WRITING,
    CHECKING,
    AWAITING_INGEST,
    INGESTING,
    READING_BACK,
    /** Rows that came in no file. */
    MERGING,

    AWAITING_COMPARISON,
    COMPARING,
    /** A receiver reads its rows against digests. */
    DIGESTING,
    MENDING
}
