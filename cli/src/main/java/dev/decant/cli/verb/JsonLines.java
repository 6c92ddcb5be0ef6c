package dev.decant.cli.verb;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.decant.cli.terminal.ExitCode;
import dev.decant.client.Document;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import org.jspecify.annotations.Nullable;

/** Documents to import, one on a line: as an export writes them, or bare with their key in a field. */
final class JsonLines {
    private static final int KEY_BYTES = 1024;
    private static final int DOCUMENT_BYTES = 1 << 20;

    private final BufferedReader lines;
    private final @Nullable String keyField;
    private final boolean exact;
    private long number;

    record Line(long number, Document document) {}

    /** The key field is null for the form of an export. */
    JsonLines(InputStream lines, @Nullable String keyField) {
        this(lines, keyField, false);
    }

    private JsonLines(InputStream lines, @Nullable String keyField, boolean exact) {
        // One character for each byte. Each line is decoded by itself, so that a bad byte spoils no line before it.
        this.lines = new BufferedReader(new InputStreamReader(lines, ISO_8859_1));
        this.keyField = keyField;
        this.exact = exact;
    }

    /** The form of a backup, where each document is a string. */
    static JsonLines exact(InputStream lines) {
        return new JsonLines(lines, null, true);
    }

    /** The next document, or null at the end. */
    @Nullable
    Line next() throws IOException {
        for (String bytes = lines.readLine(); bytes != null; bytes = lines.readLine()) {
            number++;
            String text = decode(bytes);
            if (!text.isBlank()) {
                return parse(text);
            }
        }
        return null;
    }

    /** Reads to the end, and counts the documents. */
    long check() throws IOException {
        long count = 0;
        while (next() != null) {
            count++;
        }
        return count;
    }

    private String decode(String bytes) {
        try {
            return UTF_8.newDecoder()
                    .decode(ByteBuffer.wrap(bytes.getBytes(ISO_8859_1)))
                    .toString();
        } catch (CharacterCodingException e) {
            throw bad("is not UTF-8");
        }
    }

    private Line parse(String text) {
        try {
            return withinLimits(keyField == null ? entry(text) : bare(text));
        } catch (UncheckedIOException | IllegalArgumentException e) {
            throw bad("is not one JSON object");
        }
    }

    /** A server would refuse it only once later lines had been stored. */
    private Line withinLimits(Line line) {
        String key = requireNonNull(line.document().key());
        if (key.isEmpty()
                || key.getBytes(UTF_8).length > KEY_BYTES
                || !UTF_8.newEncoder().canEncode(key)) {
            throw bad("needs a key of 1 to 1,024 bytes of UTF-8");
        }
        if (!exact && line.document().json().getBytes(UTF_8).length > DOCUMENT_BYTES) {
            throw bad("has a document of over 1 MiB");
        }
        return line;
    }

    private Line entry(String text) {
        Document entry = Document.parse(text);
        if (entry.key() == null || entry.json() == null || !entry.json().startsWith(exact ? "\"" : "{")) {
            throw bad(
                    "needs one \"key\" and one object \"doc\". If each line is a document, name its key with --key FIELD");
        }
        return new Line(number, entry);
    }

    private Line bare(String text) {
        Document document = Document.keyedBy(requireNonNull(keyField), text);
        if (document.key() == null) {
            throw bad("needs one string or whole number in \"" + keyField + "\"");
        }
        return new Line(number, document);
    }

    private ExitCode.Stop bad(String why) {
        return ExitCode.FAILED.because("line " + number + " " + why);
    }
}
