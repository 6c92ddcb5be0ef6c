package dev.decant.protocol.row;

import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * For each site, the <em>era</em> of its last round that changed a row. A site begins a new one whenever it has lost its ballots, so a row
 * of a site that never has lost them has none.
 *
 * <p>The first round of an era has read all that the site's earlier rounds are known to have done. If a row of an earlier era shows more of
 * that site, its round had failed, and only the lost ballots knew of it. That part of the row is void.
 *
 * @param bySite by the sites' permanent numbers. The low half of an era is the epoch that the loss has closed, and the high half counts the
 *     row's eras, so that they also rise in a row that was restored from another cluster
 */
public record Eras(SortedMap<Integer, Long> bySite) {
    public static final Eras NONE = new Eras(Collections.emptySortedMap());

    private static final long EPOCH_BITS = 0xFFFF_FFFFL;

    /** After a round of that site, whose ballots were last lost up to that epoch, or never if it is 0. */
    public Eras after(int site, long lostEpoch) {
        long era = of(site);
        if ((era & EPOCH_BITS) == lostEpoch) {
            return this;
        }
        SortedMap<Integer, Long> next = new TreeMap<>(bySite);
        next.put(site, (era | EPOCH_BITS) + 1 + lostEpoch);
        return new Eras(next);
    }

    /** After a round that has seen all that counts of that retired site. */
    public Eras afterEndOf(int site) {
        return after(site, EPOCH_BITS);
    }

    boolean isBehind(Eras other, int site) {
        return of(site) < other.of(site);
    }

    Eras merge(Eras other) {
        if (other.bySite.isEmpty()) {
            return this;
        }
        SortedMap<Integer, Long> both = new TreeMap<>(bySite);
        other.bySite.forEach((site, era) -> both.merge(site, era, Math::max));
        return new Eras(both);
    }

    private long of(int site) {
        return bySite.getOrDefault(site, 0L);
    }
}
