package dev.decant.bulk;

import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Storage;
import java.util.ArrayList;
import java.util.List;

/** Two ways to regroup a list of ranges. Both keep its order. */
public final class RangeLists {
    private RangeLists() {}

    /** Each range that begins where the one before it ends becomes part of that one. */
    public static List<HashRange> joined(List<HashRange> ranges) {
        List<HashRange> joined = new ArrayList<>();
        for (HashRange range : ranges) {
            int last = joined.size() - 1;
            if (last >= 0 && joined.get(last).to() == range.from()) {
                joined.set(last, joined.get(last).endingAt(range.to()));
            } else {
                joined.add(range);
            }
        }
        return joined;
    }

    /** Cut so that each lies in one shard. */
    public static List<HashRange> byShard(List<HashRange> ranges, Storage storage) {
        List<HashRange> pieces = new ArrayList<>();
        for (HashRange range : ranges) {
            for (long from = range.from(); from < range.to(); ) {
                long to = Math.min(
                        range.to(), storage.rangeOf(storage.shardOf(from)).to());
                pieces.add(new HashRange(from, to));
                from = to;
            }
        }
        return pieces;
    }
}
