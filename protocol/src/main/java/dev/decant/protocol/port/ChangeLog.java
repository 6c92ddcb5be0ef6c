package dev.decant.protocol.port;

import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.RowPage;
import dev.decant.protocol.row.ShardId;
import dev.decant.protocol.row.Storage;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * What has reached each storage node of this site since a mark. It involves no clock, and may always answer "unknown".
 *
 * <p>Safety rests on this: if a node shows a row to a read, or acknowledges it, and did not yet show it when a mark was
 * returned, then reading its log from that mark, afterwards and to its end, gives a change that covers the row, or
 * "unknown". And once a read of the log has given a change, the node shows that row or a later version.
 *
 * <p>So a row that is on a quorum now, and was not when marks were taken, is in the log of <em>some</em> replica. It may
 * be in only one. Whoever needs all such rows must read the logs of <em>all</em> replicas.
 *
 * <p>Safety rests on this too: a node that knows a mark has lost no row that it had at any time since. One that must catch
 * up knows no earlier mark.
 */
public interface ChangeLog {

    /** A place in one node's log. A node that cannot vouch for its log starts another, with a new id. */
    record Mark(long log, long position) {
        /** Before the node held any row. Known only to a node whose first log is still whole. */
        public static final Mark BEGINNING = new Mark(0, 0);
    }

    /** How rows reached a node. */
    enum Source {
        /** A write, unless it is known to have been coordinated in another site. It is logged even if it is a repeat. */
        LOCAL_WRITE,
        REMOTE_WRITE,
        /** A bulk load, or a catch-up. */
        FILE
    }

    /** @param range one hash for a write. For a file it is wider, and may reach beyond the shard */
    record Change(ShardId shard, HashRange range, Source source) {}

    /** @param atEnd whether this reaches to where the log ended when it was asked for. If not, {@code next} has advanced */
    record Excerpt(List<Change> changes, Mark next, boolean atEnd) {}

    /** Whether the placement's nodes keep logs. If not, nothing else may be asked about it. */
    boolean covers(String placement);

    /** This site's nodes of the placement's ring, up or down, in order. A node keeps its name when it is replaced. */
    CompletableFuture<List<String>> nodes(String placement);

    /** This site's nodes that are replicas of the storage, up or down, each with the shards that it holds. */
    CompletableFuture<Map<String, List<Integer>>> replicas(Storage storage);

    /** Where the node's log ends now: every row that the node showed or acknowledged before the call lies before it. */
    CompletableFuture<Mark> mark(String placement, String node);

    /**
     * The node's changes from a mark on: at most about {@code limit}, and perhaps none although there are more.
     *
     * @param storage the id of the only storage that is wanted, or empty for all of the placement
     * @return empty for "unknown": the log is another one, or no longer reaches back so far
     */
    CompletableFuture<Optional<Excerpt>> read(
            String placement, String node, Optional<String> storage, Mark from, int limit);

    /**
     * A number that no other node has, and that stays the same only while the node has all that it acknowledged. It changes whenever the node must
     * catch up. Unlike a mark, it outlasts a log that overflows.
     */
    CompletableFuture<Long> diskId(String placement, String node);

    /** Whether the node by itself shows any row of the storage, in the shards that it holds now. */
    CompletableFuture<Boolean> hasRows(String node, Storage storage);

    /** Like {@link RowStore#scan}, but of what the node shows by itself. It must hold every shard of the range. */
    CompletableFuture<RowPage> rowsOn(String node, Storage storage, HashRange range, int limit);

    /**
     * Gives every other site's quorum the rows with these hashes that this site's quorum had at the call, unless it has
     * them or later versions. No row crosses to a site that has that version, and nothing comes back. The nodes do it within
     * their budgets for background work, so it may take long.
     *
     * @return the reason for each shard for which that may not have happened. The future itself never fails
     */
    default CompletableFuture<Map<ShardId, String>> push(
            String placement, Map<ShardId, List<Long>> hashes, WorkPriority priority) {
        return push(placement, Optional.empty(), hashes, priority);
    }

    /** The same, but if a site is named then only to that one, whatever has become of the others. */
    CompletableFuture<Map<ShardId, String>> push(
            String placement, Optional<String> onlySite, Map<ShardId, List<Long>> hashes, WorkPriority priority);
}
