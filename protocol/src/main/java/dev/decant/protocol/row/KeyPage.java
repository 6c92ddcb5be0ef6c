package dev.decant.protocol.row;

import java.util.List;

/** In its order, every row of the {@link KeySpan} that was asked for before the cut {@code end}. */
public record KeyPage(List<Row> rows, Key end) {
    public long bytes() {
        return Row.bytesOf(rows);
    }
}
