package dev.decant.cli.file;

import static dev.decant.cli.file.RecordBuffer.END;
import static dev.decant.cli.file.RecordBuffer.isLineEnd;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import dev.decant.cli.terminal.ExitCode;
import dev.decant.cli.terminal.Units;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** The rows under a header, each as an object. Every value is a string: CSV does not say whether 007 is a number. */
final class CsvRecords implements Records {
    static final String IS_EMPTY = "should be a header, but the file is empty";

    private static final CsvFactory PARSERS = new CsvFactory();
    private static final CsvFactory TRIMMING = new CsvFactory().enable(CsvParser.Feature.TRIM_SPACES);
    private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
    private static final int COLUMNS_SHOWN = 12;

    private final RecordBuffer in;
    private final RawRecord header;
    private final StrayQuotes strayQuotes;
    private CsvSchema dialect = CsvSchema.emptySchema();
    private List<Character> separators = SEPARATORS;
    private boolean isSpaced;
    private List<String> columns = List.of();

    /** The separator is the one by which the header has the key's columns, and the most others. */
    CsvRecords(RecordBuffer in, List<String> keyColumns) throws IOException {
        this.in = in;
        this.header = Optional.ofNullable(nextRow()).orElseThrow(() -> in.broken(IS_EMPTY));
        char best = SEPARATORS.get(0);
        int most = 0;
        for (char separator : SEPARATORS) {
            splitHeaderBy(separator);
            if (columns.containsAll(keyColumns) && columns.size() > most) {
                best = separator;
                most = columns.size();
            }
        }
        if (most == 0) {
            String found = List.of(header.text().split("[,;\t|]")).stream()
                    .limit(COLUMNS_SHOWN)
                    .map(JsonText::shown)
                    .collect(joining(", "));
            throw header.bad("should be a header with the column" + (keyColumns.size() == 1 ? " " : "s ")
                    + keyColumns.stream().map(JsonText::shown).collect(joining(", ")) + ", but has " + found);
        }
        splitHeaderBy(best);
        requireDistinctColumns();
        strayQuotes = new StrayQuotes(best, header.text(), columns.size());
    }

    private void splitHeaderBy(char separator) throws IOException {
        separators = List.of(separator);
        dialect = dialect.withColumnSeparator(separator);
        // Spaces belong to a value, unless the header shows that this file has one after each separator.
        isSpaced = header.text().matches("[^%1$c]*+(?:[%1$c] [^%1$c]*+)++".formatted(separator));
        columns = cellsOf(header.text()).orElse(List.of()).stream()
                .map(String::strip)
                .toList();
    }

    private void requireDistinctColumns() {
        Set<String> seen = new HashSet<>();
        for (String column : columns) {
            if (!column.isEmpty() && !seen.add(column)) {
                throw header.bad("names the column " + JsonText.shown(column) + " twice");
            }
        }
    }

    @Override
    public byte[] header() {
        return header.bytes();
    }

    @Override
    public @Nullable Found next() throws IOException {
        for (RawRecord row = nextRow(); row != null; row = nextRow()) {
            List<String> cells = cellsOf(row);
            // A spreadsheet writes an empty row as its separators.
            if (!cells.stream().allMatch(String::isBlank)) {
                return new Found(row, objectOf(row, cells));
            }
        }
        return null;
    }

    private String objectOf(RawRecord row, List<String> cells) {
        if (cells.size() != columns.size()) {
            throw row.bad("has " + Units.count(cells.size(), "value") + ", and the header has " + columns.size());
        }
        if (columns.size() > 1 && cells.stream().map(String::strip).toList().equals(columns)) {
            throw row.bad("repeats the header");
        }
        var object = new StringJoiner(",", "{", "}");
        for (int i = 0; i < cells.size(); i++) {
            if (!columns.get(i).isEmpty()) {
                object.add(JsonText.quoted(columns.get(i)) + ":" + JsonText.quoted(cells.get(i)));
            } else if (!cells.get(i).isBlank()) {
                throw row.bad("has a value in column " + (i + 1) + ", to which the header gives no name");
            }
        }
        return object.toString();
    }

    private List<String> cellsOf(RawRecord row) throws IOException {
        String text = row.text();
        Optional<List<String>> cells = cellsOf(text);
        if (cells.isPresent()) {
            if (strayQuotes.mayJoinRows(text, cells.get())) {
                throw row.bad(
                        "has a quote that joins what may be several rows. If it is part of a value, quote that value."
                                + " If they are one row, save the file with commas and a quoted header");
            }
            return cells.get();
        }
        BadRecord bad = row.bad("has a quote that is not closed, or not doubled inside a quoted value");
        // That quote may have swallowed other rows, and half of one.
        throw text.lines().count() > 1 ? ExitCode.FAILED.because(bad.getMessage()) : bad;
    }

    /** Empty if its quotes are wrong. */
    private Optional<List<String>> cellsOf(String row) throws IOException {
        List<String> cells = new ArrayList<>();
        try (CsvParser parser = (isSpaced ? TRIMMING : PARSERS).createParser(row)) {
            parser.setSchema(dialect);
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                if (token.isScalarValue()) {
                    cells.add(parser.getText());
                }
            }
            return Optional.of(cells);
        } catch (JsonProcessingException e) {
            return Optional.empty();
        }
    }

    /** Up to the first line break outside quotes. Jackson cannot go on after a bad row, nor give its bytes. */
    private @Nullable RawRecord nextRow() {
        while (in.at(0) == '\n' || in.at(0) == '\r') {
            in.skip(1);
        }
        in.skipByteOrderMark();
        int length = 0;
        boolean isQuoted = false;
        boolean mayOpen = true;
        for (int c = in.at(0); isQuoted || !isLineEnd(c); c = in.at(++length)) {
            if (c == END) {
                throw in.broken("has a quote that is never closed");
            }
            boolean isQuote = c == '"' && (isQuoted || mayOpen);
            isQuoted ^= isQuote;
            mayOpen = isQuote || separators.contains((char) c) || (mayOpen && isSpaced && c == ' ');
        }
        return in.at(0) == END ? null : in.take(length);
    }
}
