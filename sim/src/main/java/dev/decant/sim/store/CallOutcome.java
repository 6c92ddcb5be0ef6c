package dev.decant.sim.store;

/** What becomes of one call. */
public enum CallOutcome {
    SMOOTH,
    /** Succeeds, in steps that are spread out in time. */
    RAGGED,
    /** The caller paused just before the call left, and it leaves when the caller wakes. */
    HELD,
    /** Stuck on its way in until it is released, while its caller runs on. */
    PARKED,
    /** Takes effect, and its answer is stuck until it is released. */
    ANSWER_PARKED,
    /** Succeeds, with the least that it may: a write reaches one quorum of one site, and a bulk load copies nothing. */
    SKIMPED,
    /** Fails, and has no effect. */
    REFUSED,
    /** Takes full effect, but the answer is lost. */
    UNANSWERED,
    /** Fails. A write lands on one replica, the one that reads avoid, and nothing sends it on. */
    GHOST,
    /** Fails. Each part of a write lands on any replicas, at any later time, or never. */
    SCATTERED,
    /** Only in stories. A load uses just the replica that reads avoid, of both storages. A measure is the median of those that are not silent. */
    LOPSIDED
}
