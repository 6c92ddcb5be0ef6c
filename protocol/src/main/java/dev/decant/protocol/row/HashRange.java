package dev.decant.protocol.row;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** The keys whose hash is at least {@code from} and below {@code to}. */
public record HashRange(long from, long to) {
    public static final HashRange ALL = new HashRange(0, 1L << Key.HASH_BITS);

    public HashRange {
        if (from < 0 || from > to || to > 1L << Key.HASH_BITS) {
            throw new IllegalArgumentException("not a range of hashes: " + from + ".." + to);
        }
    }

    /** One of {@code count} nearly equal ranges that together are {@link #ALL}. */
    public static HashRange slice(int index, int count) {
        long width = ALL.to / count;
        return new HashRange(index * width, index == count - 1 ? ALL.to : (index + 1) * width);
    }

    public HashRange startingAt(long hash) {
        return new HashRange(hash, to);
    }

    public HashRange endingAt(long hash) {
        return new HashRange(from, hash);
    }

    /** The part that lies in the other range too. */
    public HashRange within(HashRange other) {
        long start = Math.max(from, other.from);
        return new HashRange(start, Math.max(start, Math.min(to, other.to)));
    }

    /** The same hashes in as few ranges as can be, in order. */
    public static List<HashRange> union(List<HashRange> ranges) {
        List<HashRange> union = new ArrayList<>();
        for (HashRange range : ranges.stream()
                .sorted(Comparator.comparingLong(HashRange::from))
                .toList()) {
            int last = union.size() - 1;
            if (last >= 0 && range.from <= union.get(last).to) {
                union.set(last, union.get(last).endingAt(Math.max(range.to, union.get(last).to)));
            } else if (!range.isEmpty()) {
                union.add(range);
            }
        }
        return union;
    }

    /** What this range has in common with a {@link #union}, which may be long. */
    public List<HashRange> withinAny(List<HashRange> union) {
        int found = Collections.binarySearch(union, this, Comparator.comparingLong(HashRange::from));
        return union.subList(found >= 0 ? found : Math.max(0, -found - 2), union.size()).stream()
                .takeWhile(it -> it.from < to)
                .map(this::within)
                .filter(it -> !it.isEmpty())
                .toList();
    }

    public boolean contains(long hash) {
        return from <= hash && hash < to;
    }

    public boolean isEmpty() {
        return from == to;
    }

    /** Hashes are uniform, so this is also the share of a table's rows that the range holds. */
    public double fraction() {
        return (double) (to - from) / ALL.to;
    }
}
