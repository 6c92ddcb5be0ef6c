package dev.decant.store.replica;

import dev.decant.protocol.port.Unavailable;
import dev.decant.store.format.Group;
import dev.decant.store.format.Lineage;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.ShardState;
import dev.decant.store.format.Tagged;
import dev.decant.store.port.Disk;
import dev.decant.store.port.DiskFailure;
import dev.decant.store.port.DiskSnapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** What the disk's STATE column says, in memory. Only a {@link Commit} changes what it says, and only once that is synced. */
final class ReplicaState {
    private final long group;
    private final Set<Shard> withChangedDeadlines = new LinkedHashSet<>();
    private final Map<Shard, LogVector> lastLogged = new HashMap<>();
    private final Map<Long, Long> logBytes = new TreeMap<>();
    private final FillDigest fills = new FillDigest();
    private ShardRecords records = ShardRecords.NONE;
    private Layout.Terms terms = Layout.Terms.NONE;
    private LogVector vector = LogVector.EMPTY;
    private LogEras eras = LogEras.NONE;
    private LogVector trimmed = LogVector.EMPTY;

    private Optional<Layout.BackstopCursor> backstop = Optional.empty();
    private boolean isHalfCloned;
    private Optional<Clone.Progress> cloned = Optional.empty();

    private ReplicaState(long group) {
        this.group = group;
    }

    /** It blocks. */
    static ReplicaState read(long group, DiskSnapshot disk) {
        ReplicaState state = new ReplicaState(group);
        if (Group.hasLines(group)) {
            state.put(new ShardRecord(Shard.ofCatalog(group), ShardState.FILLED, "", Lineage.NONE, LogVector.EMPTY));
        }
        if (Group.isOfBallots(group)) {
            state.put(new ShardRecord(Shard.ofBallots(group), ShardState.FILLED, "", Lineage.NONE, LogVector.EMPTY));
        }
        List<Disk.Entry> entries = new ArrayList<>();
        disk.scan(Disk.Column.STATE, Layout.FIRST, Layout.END, (key, value) -> entries.add(new Disk.Entry(key, value)));
        try {
            entries.forEach(it -> state.take(it.key(), it.value()));
        } catch (Unavailable e) {
            throw new DiskFailure(DiskFailure.Kind.FOREIGN, String.valueOf(e.getMessage()), e);
        }
        return state;
    }

    private void take(byte[] key, byte[] value) {
        switch (key[0]) {
            case Layout.TERMS -> put(Tagged.decode(Layout.Terms.class, value));
            case Layout.LOG_STATE -> put(Layout.lastNumber(key), Tagged.decode(Layout.LogState.class, value));
            case Layout.SHARD_RECORD -> put(Tagged.decode(ShardRecord.class, value));
            case Layout.LAST_LOGGED ->
                putLastLogged(Layout.shardOf(group, key), Layout.lastNumber(key), Layout.lastNumber(value));
            case Layout.HALF_CLONED -> {
                isHalfCloned = true;
                cloned = Arrays.equals(value, Layout.FIRST)
                        ? Optional.empty()
                        : Optional.of(Tagged.decode(Clone.Progress.class, value));
            }
            case Layout.BACKSTOP -> put(Tagged.decode(Layout.BackstopCursor.class, value));
            default -> throw new Unavailable("a later release of Decant has written to it");
        }
    }

    long group() {
        return group;
    }

    /** A term is the first thing that a replica writes, and a clone brings the terms of its source. */
    boolean isEmpty() {
        return terms.equals(Layout.Terms.NONE);
    }

    boolean isHalfCloned() {
        return isHalfCloned;
    }

    /** How far half a clone has come, if it has noted that. */
    Optional<Clone.Progress> cloned() {
        return cloned;
    }

    Optional<Layout.BackstopCursor> backstop() {
        return backstop;
    }

    int shardCount() {
        return records.size();
    }

    Layout.Terms terms() {
        return terms;
    }

    LogVector vector() {
        return vector;
    }

    LogEras eras() {
        return eras;
    }

    /** The last positions that the logs on this disk have dropped. */
    LogVector trimmed() {
        return trimmed;
    }

    /** The logs of which this disk has entries: those of its earlier terms, and last the one that still grows. */
    List<Long> heldLogs() {
        List<Long> logs = new ArrayList<>(logBytes.keySet());
        logs.sort(Comparator.comparing(log -> log == terms.log()));
        return logs;
    }

    long logBytes(long log) {
        return logBytes.getOrDefault(log, 0L);
    }

    long logBytes() {
        long sum = 0;
        for (long bytes : logBytes.values()) {
            sum += bytes;
        }
        return sum;
    }

    FillDigest fills() {
        return fills;
    }

    boolean knows(Shard shard) {
        return records.knows(shard);
    }

    ShardRecord shard(Shard shard) {
        return records.of(shard);
    }

    List<ShardRecord> shards(Predicate<ShardRecord> wanted) {
        return records.all()
                .filter(wanted)
                .sorted(Comparator.comparing(ShardRecord::shard))
                .toList();
    }

    ShardRecords records() {
        return records;
    }

    LogVector lastLogged(Shard shard) {
        return lastLogged.getOrDefault(shard, LogVector.EMPTY);
    }

    void put(Layout.BackstopCursor changed) {
        backstop = Optional.of(changed);
    }

    void put(Layout.Terms changed) {
        terms = changed;
    }

    void put(long log, Layout.LogState changed) {
        vector = vector.raise(LogVector.of(log, changed.position()));
        eras = eras.with(log, changed.era());
        if (changed.bytes() == 0) {
            logBytes.remove(log);
        } else {
            logBytes.put(log, changed.bytes());
        }
    }

    void put(ShardRecord changed) {

        fills.replace(records.inMemory(changed.shard()), changed);
        records = records.with(changed);
        trimmed = trimmed.raise(changed.trimmed());
        if (changed.state() == ShardState.PURGED) {
            lastLogged.remove(changed.shard());
        }
    }

    /** See {@link OldRecords}. */
    void hide(List<ShardRecord> purged, Runnable recall) {
        records = purged.isEmpty() ? records : records.hiding(purged, recall);
    }

    void recall(List<ShardRecord> purged) {
        records = records.recalling(purged);
    }

    void putLastLogged(Shard shard, long log, long position) {
        lastLogged.merge(shard, LogVector.of(log, position), LogVector::raise);
    }

    /** Whatever may have changed a shard's index of deadlines adds it, once the disk shows that. {@link DeadlineIndex} takes it out. */
    Set<Shard> withChangedDeadlines() {
        return withChangedDeadlines;
    }
}
