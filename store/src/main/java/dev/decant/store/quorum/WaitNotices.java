package dev.decant.store.quorum;

import dev.decant.protocol.support.Async;
import dev.decant.store.call.LogCalls;
import dev.decant.store.format.LogVector;
import dev.decant.store.port.Network.Lane;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/** Tells a group's replicas that a client waits for another site's write, as a feed's calls do. Their streams then bring it sooner. */
final class WaitNotices {
    /** Well within the time for which a replica remembers a notice. */
    private static final Duration EVERY = Duration.ofSeconds(4);

    private final Quorums quorums;
    private final Set<Long> told = new HashSet<>();

    WaitNotices(Quorums quorums) {
        this.quorums = quorums;
    }

    void give(long group) {
        if (told.add(group)) {
            quorums.loop().after(EVERY, () -> told.remove(group));
            Async.detach(Async.bestEffort(quorums.askAll(
                    group,
                    quorums.peers().site(),
                    LogCalls.AWAIT_ENTRIES.in(Lane.CLIENT),
                    new LogCalls.AwaitEntries(LogVector.EMPTY, Duration.ZERO))));
        }
    }
}
