package dev.decant.cli.file;

import static dev.decant.cli.file.RecordBuffer.END;
import static dev.decant.cli.file.RecordBuffer.isLineEnd;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.IOException;
import java.io.Reader;
import org.jspecify.annotations.Nullable;

/**
 * JSON objects, one after another or in an array, on one line each or on many. Each gets a parser of its own, since a
 * parser cannot go on after a mistake.
 */
final class JsonRecords implements Records {
    private final RecordBuffer in;
    private final boolean hasArrays;
    private boolean isInArray;
    private int indentation;

    JsonRecords(RecordBuffer in) {
        this.in = in;
        this.hasArrays = skipSpace() == '[';
    }

    @Override
    public @Nullable Found next() throws IOException {
        if (!(hasArrays ? findElement() : skipSpace() != END)) {
            return null;
        }
        RawRecord raw = in.take(lengthOfValue());
        String json = raw.text();
        if (!json.startsWith("{")) {
            throw raw.bad("is not a JSON object");
        }
        boolean isPrettyPrinted = json.indexOf('\n') >= 0 || json.indexOf('\r') >= 0;
        return new Found(raw, isPrettyPrinted ? JsonText.withoutSpacing(json) : json);
    }

    /** Arrays may follow one another, as where files were joined. */
    private boolean findElement() {
        while (true) {
            int next = skipSpace();
            if (next == END && isInArray) {
                throw in.broken("is the last, and the array has not ended: the file is cut short");
            } else if (!isInArray && next != '[') {
                return next != END;
            } else if (isInArray && next != ',' && next != ']') {
                throw in.broken("lacks a comma between two elements of the array");
            }
            in.skip(1);
            isInArray = next != ']';
            if (isInArray && skipSpace() != ']' && in.at(0) != END) {
                return true;
            }
        }
    }

    /** Gives the byte that follows. */
    private int skipSpace() {
        while (true) {
            int next = in.at(0);
            if (next != END && Character.isWhitespace(next)) {
                indentation = isLineEnd(next) ? 0 : indentation + 1;
                in.skip(1);
            } else if (!in.skipByteOrderMark()) {
                return next;
            }
        }
    }

    private int lengthOfValue() throws IOException {
        try (JsonParser parser = JsonText.PARSERS.createParser(new BytesAhead())) {
            try {
                parser.nextToken();
                parser.skipChildren().finishToken();
            } catch (JsonProcessingException e) {
                // What follows the cause is advice to programmers, on the parser's features.
                String cause = e.getOriginalMessage()
                        .replaceFirst("(?s)(: enable `| \\((?:for |start |not rec|consider )).*", "");
                throw malformed(offsetOf(parser), cause);
            }
            int length = offsetOf(parser);
            int following = afterBlanks(length);
            // A stray brace ends an object early, and the part before it must not pass for the document.
            if (!isInArray && !isLineEnd(in.at(following)) && in.at(following) != '{') {
                throw malformed(following, "there is more after its first value");
            }
            return length;
        }
    }

    private static int offsetOf(JsonParser parser) {
        return (int) parser.currentLocation().getCharOffset();
    }

    private RuntimeException malformed(int offset, String cause) {
        int length = isInArray ? END : lengthByLayout();
        if (length == END) {
            return in.broken("begins a record that is not JSON: " + cause + ". The next one cannot be told from it");
        }
        boolean isObject = in.at(0) == '{';
        RawRecord raw = in.take(length);
        if (!isObject) {
            return raw.bad("is not a JSON object" + (raw.line() == 1 ? ". For CSV, give --format csv" : ""));
        }
        return raw.bad(offset > length ? "begins a JSON object that does not end" : "is not JSON: " + cause);
    }

    /** A record has its first line, those that are indented further, and one that closes it. {@code END} if that is not so. */
    private int lengthByLayout() {
        int length = in.endOfLine(0);
        for (int end = length; in.at(end) != END; ) {
            int first = afterBlanks(end + 1);
            int c = in.at(first);
            boolean isInside = first - (end + 1) > indentation;
            if (!isInside && !isLineEnd(c) && c != '}' && c != ']') {
                // Without indentation, an object inside this record would pass for the next.
                return c == '"' && in.at(0) == '{' ? END : length;
            }
            end = in.endOfLine(first);
            length = isLineEnd(c) ? length : end;
        }
        return length;
    }

    private int afterBlanks(int offset) {
        int at = offset;
        while (in.at(at) == ' ' || in.at(at) == '\t') {
            at++;
        }
        return at;
    }

    /** One character for each byte, so that a parser's offsets are the buffer's. It hides escapes as {@link JsonText} does. */
    private final class BytesAhead extends Reader {
        /** What a parser reads beyond its record is read in vain. */
        private static final int AT_ONCE = 128;

        private int offset;

        @Override
        public int read(char[] into, int from, int most) {
            int count = 0;
            for (int c; count < Math.min(most, AT_ONCE) && (c = in.at(offset)) != END; offset++) {
                boolean isSurrogate =
                        (c == 'd' || c == 'D') && offset > 1 && in.at(offset - 1) == 'u' && in.at(offset - 2) == '\\';
                into[from + count++] = isSurrogate ? 'e' : (char) c;
            }
            return count == 0 ? END : count;
        }

        @Override
        public void close() {}
    }
}
