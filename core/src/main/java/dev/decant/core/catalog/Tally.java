package dev.decant.core.catalog;

import dev.decant.core.flow.Wire;

/**
 * What a copy or a sweep has gone through.
 *
 * @param covered the share of the table's hashes; where every site does the whole table, their sum passes 1
 */
public record Tally(long rows, long bytes, double covered) {
    public static final Tally NONE = new Tally(0, 0, 0);

    public Tally plus(Tally other) {
        return new Tally(rows + other.rows, bytes + other.bytes, covered + other.covered);
    }

    public Wire.Out write(Wire.Out out) {
        return out.number(rows).number(bytes).number(Double.doubleToLongBits(covered));
    }

    public static Tally read(Wire.In in) {
        return new Tally(in.number(), in.number(), Double.longBitsToDouble(in.number()));
    }
}
