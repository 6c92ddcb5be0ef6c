package dev.decant.protocol.row;

import java.util.List;

/** In key order, every row from the start of the range that was asked for up to the hash {@code end}, exclusive. */
public record RowPage(List<Row> rows, long end) {
    /** The part of this page below that hash. */
    public RowPage before(long hash) {
        return hash >= end
                ? this
                : new RowPage(
                        rows.stream().filter(row -> row.key().hash() < hash).toList(), hash);
    }

    public long bytes() {
        return Row.bytesOf(rows);
    }
}
