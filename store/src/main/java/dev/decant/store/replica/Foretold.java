package dev.decant.store.replica;

import dev.decant.store.format.LogVector;
import dev.decant.store.format.Tag;
import java.util.ArrayList;
import java.util.List;

/**
 * A replica's notice to a neighbour, that it is about to store rows from another site. See {@link Foretelling}.
 *
 * @param site where the rows come from
 * @param seat of the replica that stores them
 * @param vector how far the sender's logs had come when it read them
 */
record Foretold(
        @Tag(1) String site, @Tag(2) int seat, @Tag(3) LogVector vector) {
    /** One notice for each site and seat. What the keeper's own vector covers is left out, as that vector tells of it. */
    static List<Foretold> merge(List<Foretold> notices, LogVector own) {
        List<Foretold> merged = new ArrayList<>();
        for (Foretold notice : notices) {
            LogVector all = notice.among(notices).beyond(own);
            if (!all.isEmpty() && notice.among(merged).isEmpty()) {
                merged.add(new Foretold(notice.site, notice.seat, all));
            }
        }
        return List.copyOf(merged);
    }

    /** All that those notices say of this one's site and seat. */
    LogVector among(List<Foretold> notices) {
        LogVector all = LogVector.EMPTY;
        for (Foretold other : notices) {
            all = other.seat == seat && other.site.equals(site) ? all.raise(other.vector) : all;
        }
        return all;
    }
}
