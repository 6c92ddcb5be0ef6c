package dev.decant.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Where a table should go. A null leaves the placement or shard count as it is, and takes the default otherwise.
 *
 * @param retain how long the old copy is kept for a rollback
 * @param hold whether to stop at {@code consistent} until promoted by hand
 */
public record MoveRequest(
        String placement,
        @Nullable Integer shards,
        @Nullable Duration retain,
        boolean hold) {
    public static MoveRequest to(String placement, @Nullable Integer shards) {
        return new MoveRequest(placement, shards, null, false);
    }

    public MoveRequest retaining(Duration retain) {
        return new MoveRequest(placement, shards, retain, hold);
    }

    public MoveRequest held() {
        return new MoveRequest(placement, shards, retain, true);
    }
}
