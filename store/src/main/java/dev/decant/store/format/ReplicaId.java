package dev.decant.store.format;

import java.util.Comparator;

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
    private static final Comparator<ReplicaId> ORDER = Comparator.comparingLong(ReplicaId::group)
            .thenComparing(ReplicaId::site)
            .thenComparingInt(ReplicaId::seat)
            .thenComparingLong(ReplicaId::rank);

    @Override
    public int compareTo(ReplicaId other) {
        return ORDER.compare(this, other);
    }

    /** Also the name of its folder, and of its fact. */
    @Override
    public String toString() {
        return Group.nameOf(group) + "-" + site + "-" + seat + "-" + Long.toHexString(rank);
    }
}
