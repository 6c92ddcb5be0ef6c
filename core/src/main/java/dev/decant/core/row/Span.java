package dev.decant.core.row;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The keys whose hash is at least {@code from} and below {@code to}. */
public record Span(long from, long to) {
    public static final Span ALL = new Span(0, 1L << Key.HASH_BITS);

    public Span {
        if (from < 0 || from > to || to > 1L << Key.HASH_BITS) {
            throw new IllegalArgumentException("not a span of hashes: " + from + ".." + to);
        }
    }

    /** One of {@code count} nearly equal spans that together are {@link #ALL}. */
    public static Span slice(int index, int count) {
        long width = ALL.to / count;
        return new Span(index * width, index == count - 1 ? ALL.to : (index + 1) * width);
    }

    public Span startingAt(long hash) {
        return new Span(hash, to);
    }

    public Span endingAt(long hash) {
        return new Span(from, hash);
    }

    /** The part that lies in the other span too. */
    public Span within(Span other) {
        long start = Math.max(from, other.from);
        return new Span(start, Math.max(start, Math.min(to, other.to)));
    }

    /** The same hashes in as few spans as can be, in order. */
    public static List<Span> union(List<Span> spans) {
        List<Span> union = new ArrayList<>();
        for (Span span :
                spans.stream().sorted(Comparator.comparingLong(Span::from)).toList()) {
            int last = union.size() - 1;
            if (last >= 0 && span.from <= union.get(last).to) {
                union.set(last, union.get(last).endingAt(Math.max(span.to, union.get(last).to)));
            } else if (!span.isEmpty()) {
                union.add(span);
            }
        }
        return union;
    }

    public boolean contains(long hash) {
        return from <= hash && hash < to;
    }

    public boolean isEmpty() {
        return from == to;
    }

    /** Hashes are uniform, so this is also the share of a table's rows that the span holds. */
    public double fraction() {
        return (double) (to - from) / ALL.to;
    }
}
