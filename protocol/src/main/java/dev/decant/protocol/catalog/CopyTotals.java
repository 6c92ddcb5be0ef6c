package dev.decant.protocol.catalog;

import dev.decant.protocol.support.RecordCodec;

/**
 * What a copy or a sweep has gone through.
 *
 * @param covered the share of the table's hashes; where every site does the whole table, their sum passes 1
 */
public record CopyTotals(long rows, long bytes, double covered) {
    public static final CopyTotals NONE = new CopyTotals(0, 0, 0);

    public CopyTotals plus(CopyTotals other) {
        return new CopyTotals(rows + other.rows, bytes + other.bytes, covered + other.covered);
    }

    public RecordCodec.Out write(RecordCodec.Out out) {
        return out.number(rows).number(bytes).number(Double.doubleToLongBits(covered));
    }

    public static CopyTotals read(RecordCodec.In in) {
        return new CopyTotals(in.number(), in.number(), Double.longBitsToDouble(in.number()));
    }
}
