package dev.decant.store.replica;

import dev.decant.store.format.LogVector;
import dev.decant.store.format.ShardRecord;
import java.util.HashMap;
import java.util.Map;

/**
 * When each log of a replica's vector last grew. Every join adds a log for good, and without this each shard's lineage would name all
 * that its source's group has ever had. An <em>era</em> is the number of logs in the vector, so it only rises, and needs no clock.
 *
 * @param byLog has eras in the place of positions
 */
record LogEras(LogVector byLog) {
    static final LogEras NONE = new LogEras(LogVector.EMPTY);

    long of(long log) {
        return byLog.at(log);
    }

    LogEras with(long log, long era) {
        return era > of(log) ? new LogEras(byLog.raise(LogVector.of(log, era))) : this;
    }

    /**
     * Leaves out the logs that have not grown since before the replica first heard of the shard. It had all of their entries by then, so
     * none is of that shard. The logs that grew last always stay, as a lineage names no storage with an empty vector.
     */
    LogVector concerning(ShardRecord shard, LogVector vector) {
        long latest = vector.logs().stream().mapToLong(this::of).max().orElse(0);
        long first = Math.min(shard.firstEra(), latest);
        Map<Long, Long> positions = new HashMap<>();
        vector.logs().stream().filter(log -> of(log) >= first).forEach(log -> positions.put(log, vector.at(log)));
        return LogVector.of(positions);
    }
}
