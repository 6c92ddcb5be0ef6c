package dev.decant.protocol.row;

import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * For each site, the <em>era</em> of its last round that changed a row. A site begins a new one whenever its ballots may have forgotten
 * something, so a row of a site that has never lost them, or the power of two of them, has none.
 *
 * <p>The first round of an era has read all that the site's earlier rounds are known to have done. If a row of an earlier era shows more of
 * that site, its round had failed, and only the ballots knew of it. That part of the row is void.
 *
 * @param bySite by the sites' permanent numbers. The high bits of an era count the row's eras, so they rise whatever the ballots remember,
 *     also in a row from another cluster. The rest is its {@linkplain #nameOf name}, which decides between two that follow the same one
 */
public record Eras(SortedMap<Integer, Long> bySite) {
    public static final Eras NONE = new Eras(Collections.emptySortedMap());

    private static final int DOUBT_BITS = 28;
    private static final int EPOCH_BITS = 18;
    private static final long NAMES = (1L << (EPOCH_BITS + DOUBT_BITS)) - 1;

    /**
     * It is 0 for ballots that have never been in doubt.
     *
     * @param lostEpoch the last that a loss has closed
     * @param doubted the second in which a replica of the ballots last joined in doubt
     */
    public static long nameOf(long lostEpoch, long doubted) {
        return ((lostEpoch << DOUBT_BITS) | (doubted & ((1L << DOUBT_BITS) - 1))) & NAMES;
    }

    /** After a round of that site, in the era of that name. */
    public Eras after(int site, long name) {
        long era = of(site);
        long next = (era | NAMES) + 1 + name;
        // A count that overflowed would make this very round void.
        if ((era & NAMES) == name || next < era) {
            return this;
        }
        SortedMap<Integer, Long> all = new TreeMap<>(bySite);
        all.put(site, next);
        return new Eras(all);
    }

    /** After a round that has seen all that counts of that retired site. */
    public Eras afterEndOf(int site) {
        return after(site, NAMES);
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
