package dev.decant.operations.feeds;

import dev.decant.store.format.Group;
import dev.decant.store.format.LogVector;

/** What a feed's creation notes among its positions, in that of the catalog's group, whose log no feed reads. */
final class FeedMarks {
    /** Movers have recorded departures for all of its life. Those of 0.3.0 did not. */
    private static final long KNOWS_DEPARTURES = 0;

    private static final long CREATED_AT = 1;

    private FeedMarks() {}

    static FeedPosition ofNewFeed(long wallMicros) {
        return new FeedPosition(
                Group.CATALOG,
                LogVector.of(KNOWS_DEPARTURES, 1).raise(LogVector.of(CREATED_AT, Math.max(0, wallMicros))),
                0);
    }

    static boolean knowsDepartures(FeedPosition marks) {
        return marks.vector().at(KNOWS_DEPARTURES) > 0;
    }

    /** Zero for a feed that an earlier release has made. */
    static long createdMicros(FeedPosition marks) {
        return marks.vector().at(CREATED_AT);
    }
}
