package dev.decant.store.call;

import java.time.Duration;

/**
 * A process's own lease, and those of the catalog's nodes that have answered it. It holds a lease for the shortest, and outwaits
 * another's for the longest. Both have heard a quorum, and so some node in common, whatever their configurations say.
 */
public final class LeaseLengths {
    private Duration shortest;
    private Duration longest;

    public LeaseLengths(Duration own) {
        this.shortest = own;
        this.longest = own;
    }

    public Duration toHold() {
        return shortest;
    }

    /** With a margin for clocks that drift. */
    public Duration toOutwait() {
        return longest.plus(longest.dividedBy(5));
    }

    public void hear(Duration other) {
        shortest = other.compareTo(shortest) < 0 ? other : shortest;
        longest = other.compareTo(longest) > 0 ? other : longest;
    }
}
