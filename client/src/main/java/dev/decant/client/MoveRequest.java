package dev.decant.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Where a table should go. A null leaves the placement or shard count as it is, and takes the default otherwise.
 *
 * @param retain how long the old copy is kept for a rollback
 * @param hold whether to stop at {@code consistent} until promoted by hand
 * @param collect the age beyond which deletion markers are dropped. With it, the table may keep its shape
 * @param priority from -9 to 9. A higher one goes first. One above 0 also takes the table from a batch that is not mirroring it yet
 */
public record MoveRequest(
        @Nullable String placement,
        @Nullable Integer shards,
        @Nullable Duration retain,
        boolean hold,
        @Nullable Duration collect,
        int priority) {
    public MoveRequest(
            @Nullable String placement,
            @Nullable Integer shards,
            @Nullable Duration retain,
            boolean hold,
            @Nullable Duration collect) {
        this(placement, shards, retain, hold, collect, 0);
    }

    public MoveRequest(@Nullable String placement, @Nullable Integer shards, @Nullable Duration retain, boolean hold) {
        this(placement, shards, retain, hold, null);
    }

    public static MoveRequest to(String placement, @Nullable Integer shards) {
        return new MoveRequest(placement, shards, null, false);
    }

    /** For a move that only {@linkplain #collecting collects}. */
    public static MoveRequest inPlace() {
        return new MoveRequest(null, null, null, false);
    }

    public MoveRequest retaining(Duration retain) {
        return new MoveRequest(placement, shards, retain, hold, collect, priority);
    }

    public MoveRequest held() {
        return new MoveRequest(placement, shards, retain, true, collect, priority);
    }

    public MoveRequest collecting(Duration age) {
        return new MoveRequest(placement, shards, retain, hold, age, priority);
    }

    public MoveRequest withPriority(int priority) {
        return new MoveRequest(placement, shards, retain, hold, collect, priority);
    }
}
