package dev.decant.store.format;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongBinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A position in each of a group's logs. A replica's own says up to where it has everything. Positions count from 1, and a
 * log that is not named is at 0. Instances never change.
 */
public final class LogVector {
    public static final LogVector EMPTY = new LogVector(new long[0], new long[0]);

    private final long[] logs;
    private final long[] positions;

    private LogVector(long[] logs, long[] positions) {
        this.logs = logs;
        this.positions = positions;
    }

    public static LogVector of(long log, long position) {
        return position == 0 ? EMPTY : new LogVector(new long[] {log}, new long[] {position});
    }

    /** @param positions by their logs. None may be 0 */
    public static LogVector of(Map<Long, Long> positions) {
        Map<Long, Long> sorted = new TreeMap<>(positions);
        return new LogVector(
                sorted.keySet().stream().mapToLong(it -> it).toArray(),
                sorted.values().stream().mapToLong(it -> it).toArray());
    }

    public long at(long log) {
        int index = Arrays.binarySearch(logs, log);
        return index < 0 ? 0 : positions[index];
    }

    /** Those whose position is not 0, in ascending order. */
    public List<Long> logs() {
        List<Long> all = new ArrayList<>(logs.length);
        for (long log : logs) {
            all.add(log);
        }
        return Collections.unmodifiableList(all);
    }

    public int size() {
        return logs.length;
    }

    public boolean isEmpty() {
        return logs.length == 0;
    }

    public boolean covers(LogVector other) {
        for (int i = 0; i < other.logs.length; i++) {
            if (at(other.logs[i]) < other.positions[i]) {
                return false;
            }
        }
        return true;
    }

    /** The least vector that covers both. */
    public LogVector raise(LogVector other) {
        return covers(other) ? this : combine(other, Math::max);
    }

    /** Only the logs in which it is further than the other. */
    public LogVector beyond(LogVector other) {
        return combine(other, (own, theirs) -> own > theirs ? own : 0);
    }

    /** The greatest vector that both cover. */
    public LogVector lower(LogVector other) {
        return other.covers(this) ? this : combine(other, Math::min);
    }

    private LogVector combine(LogVector other, LongBinaryOperator choose) {
        long[] allLogs = new long[logs.length + other.logs.length];
        long[] chosen = new long[allLogs.length];
        int size = 0;
        int i = 0;
        int j = 0;
        while (i < logs.length || j < other.logs.length) {
            int order = i == logs.length ? 1 : j == other.logs.length ? -1 : Long.compare(logs[i], other.logs[j]);
            allLogs[size] = order <= 0 ? logs[i] : other.logs[j];
            chosen[size] = choose.applyAsLong(order <= 0 ? positions[i++] : 0, order >= 0 ? other.positions[j++] : 0);
            size += chosen[size] == 0 ? 0 : 1;
        }
        return new LogVector(Arrays.copyOf(allLogs, size), Arrays.copyOf(chosen, size));
    }

    void write(ByteSink out) {
        out.varint(logs.length);
        for (int i = 0; i < logs.length; i++) {
            out.fixed(logs[i]);
            out.varint(positions[i]);
        }
    }

    static LogVector read(ByteBuffer in) {
        long size = ValueCodec.varint(in);
        if (size < 0 || size > in.remaining() / Long.BYTES) {
            throw new IllegalArgumentException("a vector of " + size + " logs");
        }
        long[] logs = new long[(int) size];
        long[] positions = new long[logs.length];
        for (int i = 0; i < logs.length; i++) {
            logs[i] = in.getLong();
            positions[i] = ValueCodec.varint(in);
            if (positions[i] <= 0 || (i > 0 && logs[i] <= logs[i - 1])) {
                throw new IllegalArgumentException("a vector that is out of order");
            }
        }
        return new LogVector(logs, positions);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof LogVector vector
                && Arrays.equals(logs, vector.logs)
                && Arrays.equals(positions, vector.positions);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(logs) * 31 + Arrays.hashCode(positions);
    }

    @Override
    public String toString() {
        return IntStream.range(0, logs.length)
                .mapToObj(i -> HexFormat.of().toHexDigits(logs[i], 4) + ":" + positions[i])
                .collect(Collectors.joining(" ", "[", "]"));
    }
}
