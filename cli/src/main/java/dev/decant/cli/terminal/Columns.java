package dev.decant.cli.terminal;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Rows of text in aligned columns. */
public final class Columns {
    private final List<List<String>> rows = new ArrayList<>();

    public static Columns headed(String... titles) {
        return new Columns().row((Object[]) titles);
    }

    /** A null cell shows as a dash. */
    public Columns row(@Nullable Object... cells) {
        rows.add(Arrays.stream(cells).map(Columns::text).toList());
        return this;
    }

    /** A label and its value; nothing if there is no value. */
    public Columns field(String label, @Nullable Object value) {
        return value == null ? this : row(label, value);
    }

    @Override
    public String toString() {
        int[] widths = new int[rows.stream().mapToInt(List::size).max().orElse(0)];
        for (List<String> row : rows) {
            for (int i = 0; i < row.size(); i++) {
                widths[i] = Math.max(widths[i], row.get(i).length());
            }
        }
        return rows.stream().map(row -> line(row, widths)).collect(Collectors.joining("\n"));
    }

    private static String line(List<String> row, int[] widths) {
        var line = new StringBuilder();
        for (int i = 0; i < row.size(); i++) {
            line.append(row.get(i)).append(" ".repeat(widths[i] - row.get(i).length() + 2));
        }
        return line.toString().stripTrailing();
    }

    /** Cells come from other people, so they must not be able to steer the terminal. */
    private static String text(Object cell) {
        return cell == null ? "-" : cell.toString().replaceAll("\\p{Cc}+", " ");
    }
}
