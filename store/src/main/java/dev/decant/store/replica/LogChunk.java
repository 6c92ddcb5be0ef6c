package dev.decant.store.replica;

import dev.decant.protocol.row.RowHead;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.Tag;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Entries at consecutive positions of one log, which one sync made for one shard. They share a record on the disk.
 *
 * @param micros the replica's wall clock at that time
 * @param heads empty if the chunk's one entry is the shard's seal. Seals travel in the log, so whoever covers it has them
 * @param echo present if these entries came from another log after their shard was sealed, so that no row was stored for them
 * @param milestone now and then, the replica's vector before these entries. It lets a feed with a backlog change replicas
 */
record LogChunk(
        @Tag(1) Shard shard,
        @Tag(2) Origin origin,
        @Tag(3) long micros,
        @Tag(4) List<RowHead> heads,
        @Tag(5) Optional<Echo> echo,
        @Tag(64) Optional<LogVector> milestone) {
    static final int MOST_ENTRIES = 64;

    /** For each log that a milestone names, so that they add about a hundredth to a log however long vectors grow. */
    private static final int ENTRIES_BETWEEN_MILESTONES = 32;

    /**
     * A feed may read any replica, also one that was away for a whole move. So a sealed shard's entries still go from log to log.
     * Without rows, only a vector can tell who has them already.
     *
     * @param of whoever covers it has these entries in its own log
     * @param lost the positions up to which the other log had dropped this shard's entries
     * @param path where the logs that they have come through have them. To reach any one of these is as good as to cover {@code of}
     */
    record Echo(
            @Tag(1) LogVector of,
            @Tag(2) LogVector lost,
            @Tag(64) Optional<LogVector> path) {
        /** Whether a replica has these entries, by a test of what it covers. */
        boolean isKnownTo(Predicate<LogVector> covers) {
            LogVector way = path.orElse(LogVector.EMPTY);
            return covers.test(of) || way.logs().stream().anyMatch(log -> covers.test(LogVector.of(log, way.at(log))));
        }
    }

    LogChunk(Shard shard, Origin origin, long micros, List<RowHead> heads) {
        this(shard, origin, micros, heads, Optional.empty());
    }

    private LogChunk(Shard shard, Origin origin, long micros, List<RowHead> heads, Optional<Echo> echo) {
        this(shard, origin, micros, heads, echo, Optional.empty());
    }

    /** As a replica with that vector stores it after that position. */
    LogChunk loggedAfter(long position, LogVector vector) {
        long stride = (long) ENTRIES_BETWEEN_MILESTONES * Math.max(1, vector.size());
        return position / stride == (position + size()) / stride
                ? this
                : new LogChunk(shard, origin, micros, heads, echo, Optional.of(vector));
    }

    static LogChunk echoing(Shard shard, List<RowHead> heads, LogVector of, LogVector lost) {
        return new LogChunk(shard, Origin.REPEATED, 0, heads, Optional.of(new Echo(of, lost, Optional.empty())));
    }

    boolean isEchoWithin(LogVector vector) {
        return echo.isPresent() && echo.get().isKnownTo(vector::covers);
    }

    /** An echo, as it leaves a log that has it there. */
    LogChunk through(LogVector position) {
        Echo old = echo.orElseThrow();
        Optional<LogVector> path = Optional.of(old.path.orElse(LogVector.EMPTY).raise(position));
        return new LogChunk(shard, origin, micros, heads, Optional.of(new Echo(old.of, old.lost, path)));
    }

    LogChunk withHeads(List<RowHead> fewer) {
        return new LogChunk(shard, origin, micros, fewer, echo);
    }

    /** The same entries, logged at that time, in chunks of the size that a log has. */
    List<LogChunk> cutUp(long loggedAt) {
        List<LogChunk> parts = new ArrayList<>();
        for (int from = 0; from < size(); from += MOST_ENTRIES) {
            parts.add(new LogChunk(
                    shard, origin, loggedAt, heads.subList(from, Math.min(heads.size(), from + MOST_ENTRIES)), echo));
        }
        return parts;
    }

    /** Without the entries whose roots are at most the floor, unless that is 0. The others move towards its end, so no reader passes one over. */
    LogChunk above(long floor) {
        return floor == 0
                ? this
                : withHeads(heads.stream()
                        .filter(it -> it.version().micros() > floor)
                        .toList());
    }

    int size() {
        return Math.max(1, heads.size());
    }

    /** The heads beyond a position, if the chunk ends at {@code last}. */
    List<RowHead> beyond(long position, long last) {
        return heads.subList((int) Math.max(0, heads.size() - (last - position)), heads.size());
    }
}
