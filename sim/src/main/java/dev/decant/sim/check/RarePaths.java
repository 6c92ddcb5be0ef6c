package dev.decant.sim.check;

import dev.decant.protocol.port.Event;
import dev.decant.sim.Deployment;
import dev.decant.sim.campaign.StoreKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** What a long campaign must reach at least once: every event that is not left out here. */
public final class RarePaths {
    /** Bugs, and what is left to stories: damage stops a move until an operator acts, and few runs race a file with a write. */
    private static final Set<Event> NOT_DRAWN = Set.of(
            Event.INVARIANT_BROKEN,
            Event.FACT_UNREADABLE,
            Event.CORRUPT_ROW,
            Event.REPLICAS_DIFFERED,
            Event.FILE_BUILT_AGAIN);

    private static final Set<Event> ONLY_ON_CASSANDRA = Set.of(
            Event.BULK_FELL_BACK,
            Event.CHANGES_UNKNOWN,
            Event.SITES_SWEPT_APART,
            Event.TABLE_REPAIRED,
            Event.LOG_GAP_FOUND,
            Event.FULL_REPAIR_DONE);

    private static final Set<Event> ONLY_ON_OWN = Set.of(
            Event.REPLICA_JOINED,
            Event.TERM_RAISED,
            Event.STREAM_BEGUN_ANEW,
            Event.SHARD_COMPARED,
            Event.FILL_COPIED,
            Event.REPLICA_CLONED,
            Event.DISK_FAILED,
            Event.REPLICA_SET_ASIDE,
            Event.COMPARED_IN_FULL,
            Event.FILL_REPEATED,
            Event.LATE_ROWS_CARRIED,
            Event.SHARD_RESTORED,
            Event.SHARD_LOST);

    private RarePaths() {}

    public static List<String> of(StoreKind store) {
        List<String> paths =
                new ArrayList<>(List.of(InvariantChecker.GHOST_PROMOTION, InvariantChecker.DELETED_TABLE_EXPORTED));
        if (store == StoreKind.OWN) {
            paths.add(InvariantChecker.AGREEMENT_CHECKED);
        }
        Set<Event> ofTheOther = store == StoreKind.OWN ? ONLY_ON_CASSANDRA : ONLY_ON_OWN;
        Stream.of(Event.values())
                .filter(event -> !NOT_DRAWN.contains(event) && !ofTheOther.contains(event))
                .forEach(event -> paths.add(Deployment.nameOf(event)));
        return paths;
    }
}
