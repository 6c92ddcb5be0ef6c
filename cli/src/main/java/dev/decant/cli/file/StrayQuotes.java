package dev.decant.cli.file;

import java.util.List;

/**
 * Many programs quote nothing. Two of their values' own quotes, as in {@code "Tis} and {@code 24"}, may then pair up, and
 * all rows between them read as one value. That cannot be ruled out until the file has shown that its writer does quote.
 */
final class StrayQuotes {
    private final char separator;
    private final int columns;
    private boolean writerQuotes;

    StrayQuotes(char separator, String header, int columns) {
        this.separator = separator;
        this.columns = columns;
        this.writerQuotes = header.startsWith("\"");
    }

    /** To be asked about each row in turn, with the values that it has if its quotes are meant. */
    boolean mayJoinRows(String row, List<String> cells) {
        if (row.indexOf('"') < 0) {
            return false;
        }
        List<String> separated =
                cells.stream().filter(cell -> cell.indexOf(separator) >= 0).toList();
        if (separated.stream().noneMatch(StrayQuotes::hasLineBreak)) {
            writerQuotes |= !separated.isEmpty() && cells.size() == columns;
            return false;
        }
        List<String> lines = row.lines().filter(line -> !line.isBlank()).toList();
        boolean areWholeRows = lines.stream().allMatch(this::isWholeRow);
        if (separator == '\t' || separator == '|') {
            // Even if some values are quoted: the rows of two programs may have been put in one file.
            return areWholeRows || !writerQuotes;
        }
        // Prose of several lines has commas and semicolons, so there it takes a whole row between the two quotes.
        return areWholeRows && !writerQuotes && lines.size() > 2 && !row.contains("\"\"");
    }

    private boolean isWholeRow(String line) {
        return line.chars().filter(c -> c == separator).count() == columns - 1;
    }

    private static boolean hasLineBreak(String cell) {
        return cell.indexOf('\n') >= 0 || cell.indexOf('\r') >= 0;
    }
}
