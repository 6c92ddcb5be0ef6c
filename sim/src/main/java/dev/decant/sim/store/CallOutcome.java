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
    /** Succeeds, with the least that it may: a write reaches two of its three replicas. */
    SKIMPED,
    /** Fails, and has no effect. */
    REFUSED,
    /** Takes full effect, but the answer is lost. */
    UNANSWERED,
    /** Fails. A write reaches one replica, when it is made to surface. */
    GHOST,
    /** Fails. Each part of a write lands on any replicas, at any later time, or never. */
    SCATTERED
}
