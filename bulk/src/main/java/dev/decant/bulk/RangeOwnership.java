package dev.decant.bulk;

import dev.decant.protocol.row.HashRange;
import java.util.ArrayList;
import java.util.List;

/** Where a range of a storage lies in this site, as adjoining runs of shards. On a ring of three that is one run. */
public record RangeOwnership(List<Run> runs) {
    public record Run(HashRange range, ShardOwners holders) {}

    public long end() {
        return runs.get(runs.size() - 1).range().to();
    }

    public Run at(long hash) {
        int low = 0;
        int high = runs.size() - 1;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (runs.get(middle).range().to() <= hash) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return runs.get(low);
    }

    /** The ranges, in the same order, cut wherever their holders change. */
    public List<HashRange> cut(List<HashRange> ranges) {
        List<HashRange> pieces = new ArrayList<>();
        for (HashRange range : ranges) {
            if (range.from() < runs.get(0).range().from() || range.to() > end()) {
                throw new IllegalArgumentException(range + " lies outside this layout");
            }
            for (long from = range.from(); from < range.to(); ) {
                long to = Math.min(range.to(), at(from).range().to());
                pieces.add(new HashRange(from, to));
                from = to;
            }
        }
        return pieces;
    }
}
