package dev.decant.store.format;

/**
 * One folder of one replica.
 *
 * @param seat which of its site's replicas it is, from 0
 * @param rank 0 for the group's first holders. The fact that names a successor gives it a higher one
 */
public record ReplicaId(
        @Tag(1) long group,
        @Tag(2) String site,
        @Tag(3) int seat,
        @Tag(4) long rank) implements Comparable<ReplicaId> {
    @Override
    public int compareTo(ReplicaId other) {
        // Every call finds its replica by this, and a chain of comparators took 2% of a node's loop.
        if (group != other.group) {
            return Long.compare(group, other.group);
        }
        if (!site.equals(other.site)) {
            return site.compareTo(other.site);
        }
        return seat != other.seat ? Integer.compare(seat, other.seat) : Long.compare(rank, other.rank);
    }

    /** Also the name of its folder, and of its fact. */
    @Override
    public String toString() {
        return Group.nameOf(group) + "-" + site + "-" + seat + "-" + Long.toHexString(rank);
    }
}
