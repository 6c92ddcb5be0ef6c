package dev.decant.protocol.row;

/**
 * One copy of one table. Its id is 32 hex digits, and is never used again. A shard is the top bits of a hash.
 *
 * @param placement a {@linkplain PlacementName full name}: the ring and keyspace that hold it, for good
 *     ({@link dev.decant.protocol.Safeguard#STORAGE_NAMES_RING})
 */
public record Storage(String id, String placement, int shards) {
    public Storage {
        if (shards < 1 || Integer.bitCount(shards) != 1) {
            throw new IllegalArgumentException("shards must be a power of two: " + shards);
        }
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
