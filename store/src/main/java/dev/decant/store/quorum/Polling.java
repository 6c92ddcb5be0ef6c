package dev.decant.store.quorum;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.store.port.StoreLimits;

/**
 * What all the polls of one process share.
 *
 * @param troubled watches the polls in which a holder has failed, or whose hedge was put off
 */
record Polling(
        ProtocolLoop loop,
        GroupViews groups,
        StoreLimits limits,
        ReplicaChoice choice,
        SilentNodes silent,
        Watches troubled,
        MissedTime time) {

    Polling(ProtocolLoop loop, GroupViews groups, StoreLimits limits) {
        this(
                loop,
                groups,
                limits,
                new ReplicaChoice(loop::nanos),
                new SilentNodes(loop::nanos, limits.retryAfter()),
                new Watches(loop, limits.retryAfter()),
                new MissedTime(loop::nanos));
    }

    /** The same, but that it judges the nodes' paces by itself. */
    Polling apart() {
        return new Polling(loop, groups, limits, new ReplicaChoice(loop::nanos), silent, troubled, time);
    }
}
