package dev.decant.protocol.row;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One copy of one table. Its id is 32 hex digits, and is never used again. A shard is the top bits of a hash.
 *
 * @param placement a {@linkplain PlacementName full name}: the placement and ring that hold it, for good
 *     ({@link dev.decant.protocol.Safeguard#STORAGE_NAMES_RING})
 * @param runs the group of each shard, for good. It is never computed from a list of nodes, since two lists would give
 *     quorums that do not meet. Empty in an order of a release before 0.3.0
 * @param separator empty, or where the {@linkplain Key#of(String, String) hashed part} of each key ends. Rows pass only between
 *     storages that agree on it
 * @param firstHome the home that its table was created with, or empty if that had none. Like the separator, every move passes it on,
 *     so that it outlasts the pruning of the creation
 */
public record Storage(String id, String placement, int shards, List<Run> runs, String separator, String firstHome) {
    public static final int MOST_RUNS = 1024;

    /** The shards from this one up to the next run's first, and the group of replicas that holds them. */
    public record Run(int firstShard, long group) {}

    public Storage(String id, String placement, int shards) {
        this(id, placement, shards, List.of());
    }

    public Storage(String id, String placement, int shards, List<Run> runs) {
        this(id, placement, shards, runs, "", "");
    }

    public Storage {
        if (shards < 1 || Integer.bitCount(shards) != 1) {
            throw new IllegalArgumentException("shards must be a power of two: " + shards);
        }
        for (int i = 0; i < runs.size(); i++) {
            int first = runs.get(i).firstShard;
            if (i >= MOST_RUNS || first >= shards || (i == 0 ? first != 0 : first <= runs.get(i - 1).firstShard)) {
                throw new IllegalArgumentException("not the runs of " + shards + " shards: " + runs);
            }
        }
    }

    /** Deals the shards to as many of the groups as it can. The id chooses the first, so that small tables spread too. */
    public Storage spreadOver(List<Long> groups) {
        int count = Math.min(MOST_RUNS, Math.min(shards, groups.size()));
        List<Run> dealt = IntStream.range(0, count)
                .mapToObj(i ->
                        new Run(i * shards / count, groups.get(Math.floorMod((long) id.hashCode() + i, groups.size()))))
                .toList();
        return withRuns(dealt);
    }

    public Storage withSeparator(String other) {
        return new Storage(id, placement, shards, runs, other, firstHome);
    }

    public Storage withFirstHome(String site) {
        return new Storage(id, placement, shards, runs, separator, site);
    }

    /** With what all storages of one table have in common. */
    public Storage like(Storage other) {
        return withSeparator(other.separator).withFirstHome(other.firstHome);
    }

    public Storage withRuns(List<Run> dealt) {
        return new Storage(id, placement, shards, dealt, separator, firstHome);
    }

    public int shardsInRun(int run) {
        return (run + 1 < runs.size() ? runs.get(run + 1).firstShard : shards) - runs.get(run).firstShard;
    }

    /** The index of the run that holds the hash. */
    public int runOf(long hash) {
        int found = Collections.binarySearch(runs, new Run(shardOf(hash), 0), Comparator.comparingInt(Run::firstShard));
        if (found == -1) {
            throw new IllegalStateException("storage " + this + " names no group");
        }
        return found >= 0 ? found : -found - 2;
    }

    public HashRange rangeOfRun(int run) {
        int end = run + 1 < runs.size() ? runs.get(run + 1).firstShard : shards;
        return rangeOf(runs.get(run).firstShard).endingAt(rangeOf(end - 1).to());
    }

    public int shardOf(long hash) {
        return (int) (hash >>> (Key.HASH_BITS - Integer.numberOfTrailingZeros(shards)));
    }

    public HashRange rangeOf(int shard) {
        return HashRange.slice(shard, shards);
    }

    public boolean hasShape(String otherPlacement, int otherShards) {
        return placement.equals(otherPlacement) && shards == otherShards;
    }

    /** Like {@link #hasShape}, for a placement as an operator gives it. */
    public boolean fits(String givenPlacement, int otherShards) {
        return PlacementName.parse(placement).isCalled(givenPlacement) && shards == otherShards;
    }

    @Override
    public String toString() {
        return placement + "/" + shards + "#" + id.substring(Math.max(0, id.length() - 6));
    }
}
