package dev.decant.store.catalog;

import dev.decant.store.call.NodeCalls;
import dev.decant.store.format.Group;
import java.util.Collection;

/**
 * How many groups a placement should have. A replica changes machines as a whole, from one source to one target. So it must fit into
 * what another disk has left, and be copied in about an hour. But every group costs calls, and splits batches of writes into smaller
 * ones, so a ring that holds little has few. Journal 4280 has the figures.
 */
public final class GroupSizes {
    /** The replicas of a node that holds little. They are enough to spread the ring over twice as many nodes. */
    public static final int FEWEST = 2;

    /** With so many, each replica of a disk that is three quarters full is under a tenth of that disk. */
    private static final int FOR_A_FILLING_DISK = 8;

    /** They share the node's write buffers. */
    private static final int MOST = 32;

    private static final long LARGEST_BYTES = 512L << 30;
    private static final long NEGLIGIBLE_BYTES = 1L << 30;
    private static final double PLANNED_FILL = 0.75;

    /** A smaller ring may be a trial on one machine, whose nodes all report the same large disk. It gets its groups as it fills. */
    static final int LARGE_RING = 12;

    private GroupSizes() {}

    /**
     * @param nodes in the ring's largest site
     * @param diskBytes of a usual node
     * @param heldBytes what the placement takes of such a node
     */
    public static int replicasPerNode(int nodes, long diskBytes, long heldBytes) {
        // Groups are added early, while those that are there are still small, so that few tables have to move.
        boolean isFilling = nodes > Group.FULL_SEATS
                && heldBytes > Math.max(diskBytes / FOR_A_FILLING_DISK, FOR_A_FILLING_DISK * NEGLIGIBLE_BYTES);
        long forTheDisk =
                isFilling || nodes >= LARGE_RING ? (long) Math.ceil(PLANNED_FILL * diskBytes / LARGEST_BYTES) : 0;
        return (int) Math.min(MOST, Math.max(isFilling ? FOR_A_FILLING_DISK : FEWEST, forTheDisk));
    }

    /** Enough to give each node at least so many replicas, and about the same number. */
    public static int groups(int nodes, int replicasPerNode) {
        return replicasPerNode == FEWEST && nodes % Group.FULL_SEATS != 0
                ? nodes
                : (replicasPerNode * nodes + Group.FULL_SEATS - 1) / Group.FULL_SEATS;
    }

    /** The size beyond which a replica on such a disk is hard to rebuild. */
    public static long largestReplica(long diskBytes) {
        return Math.max(NEGLIGIBLE_BYTES, Math.min(LARGEST_BYTES, diskBytes / 10));
    }

    /** The median of the room that the nodes have for replicas, used or free. It is zero if there are no reports. */
    public static long usualDisk(Collection<NodeCalls.Report> reports) {
        return reports.stream()
                .mapToLong(it -> it.usedBytes() + it.freeBytes())
                .sorted()
                .skip(reports.size() / 2)
                .findFirst()
                .orElse(0);
    }
}
