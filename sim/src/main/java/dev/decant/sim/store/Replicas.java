package dev.decant.sim.store;

/** A set of a ring's replicas is the bits of an int, three for each site. */
public final class Replicas {
    public static final int PER_SITE = 3;
    static final int MOST_SITES = 4;
    static final int MOST = PER_SITE * MOST_SITES;

    private Replicas() {}

    static int one(int site, int index) {
        return 1 << (site * PER_SITE + index);
    }

    static int ofSite(int site) {
        return 0b111 << (site * PER_SITE);
    }

    static int allBut(int site, int index) {
        return ofSite(site) & ~one(site, index);
    }

    static int ofSites(int count) {
        return (1 << (count * PER_SITE)) - 1;
    }
}
