package dev.decant.core.row;

import java.util.List;

/** In key order, every row from the start of the span that was asked for up to the hash {@code end}, exclusive. */
public record Page(List<Row> rows, long end) {
    public long bytes() {
        long bytes = 0;
        for (Row row : rows) {
            bytes += row.bytes();
        }
        return bytes;
    }
}
