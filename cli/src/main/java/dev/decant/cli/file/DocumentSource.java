package dev.decant.cli.file;

import static java.util.Objects.requireNonNull;

import dev.decant.cli.file.Records.Found;
import dev.decant.cli.terminal.ExitCode;
import dev.decant.client.Document;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The documents of a file to import, or of a part of a backup. */
public final class DocumentSource implements AutoCloseable {
    private static final int SIGNATURE_BYTES = 8;

    public enum Format {
        JSON,
        CSV
    }

    /** A document, and the line on which its record begins. */
    public record Line(long number, Document document) {}

    /** The records that one of several readers of a file takes. */
    public record Share(Predicate<String> hasKey, LongPredicate hasBadLine) {}

    private final InputStream bytes;
    private final Records records;
    private final RecordLayout layout;
    private final @Nullable Rejects rejects;
    private Share share = new Share(key -> true, line -> true);

    private DocumentSource(InputStream bytes, Records records, RecordLayout layout, @Nullable Rejects rejects) {
        this.bytes = bytes;
        this.records = records;
        this.layout = layout;
        this.rejects = rejects;
    }

    /**
     * @param format null to go by the file's name
     * @param key null for the records of an export
     * @param rejects null to stop at the first bad record
     */
    public static DocumentSource open(
            Path file, @Nullable Format format, @Nullable String key, @Nullable Rejects rejects) throws IOException {
        InputStream bytes = InputFile.open(file);
        try {
            var in = new RecordBuffer(bytes);
            RecordLayout layout = key == null
                    ? new RecordLayout.Entry(false, rejects == null)
                    : new RecordLayout.Bare(KeyTemplate.parse(key));
            boolean isCsv = (format == null ? formatOf(FileName.of(file), in) : format) == Format.CSV;
            requireText(in);
            return new DocumentSource(bytes, isCsv ? csv(in, layout) : new JsonRecords(in), layout, rejects);
        } catch (RuntimeException e) {
            bytes.close();
            throw e;
        }
    }

    public static DocumentSource ofBackup(InputStream part) {
        return new DocumentSource(
                part, new JsonRecords(new RecordBuffer(part)), new RecordLayout.Entry(true, true), null);
    }

    private static Format formatOf(FileName name, RecordBuffer in) {
        // Exports of earlier releases are JSON Lines whatever they are called.
        if (in.at(0) == '{' && in.at(1) == '"') {
            return Format.JSON;
        }
        if (name.isOfAnotherFormat() && in.at(0) != RecordBuffer.END) {
            throw ExitCode.USAGE.because("an import cannot read ." + name.extension()
                    + ". Give it JSON, JSON Lines or CSV, or gzip of those");
        }
        return name.isCsv() ? Format.CSV : Format.JSON;
    }

    /** Or the message would blame a record, and with rejects the readable pieces of an archive would be stored. */
    private static void requireText(RecordBuffer in) {
        for (int at = 0; at < SIGNATURE_BYTES && !RecordBuffer.isLineEnd(in.at(at)); at++) {
            if (in.at(at) < '\t') {
                throw in.broken("is not text in UTF-8. Unpack an archive first, or save UTF-16 as UTF-8");
            }
        }
    }

    private static Records csv(RecordBuffer in, RecordLayout layout) throws IOException {
        if (layout instanceof RecordLayout.Bare bare) {
            return new CsvRecords(in, bare.key().columns());
        }
        if (in.at(0) == RecordBuffer.END) {
            throw in.broken(CsvRecords.IS_EMPTY);
        }
        throw ExitCode.USAGE.because("name the column of the CSV that has the keys, with --key COLUMN");
    }

    /** Without rejects, a bad record stops every share. */
    public DocumentSource only(Share own) {
        share = own;
        return this;
    }

    /** The next document, or null at the end. */
    public @Nullable Line next() throws IOException {
        while (true) {
            try {
                Found record = records.next();
                if (record == null) {
                    return null;
                }
                Document document = layout.documentIn(record);
                if (share.hasKey.test(requireNonNull(document.key()))) {
                    return new Line(record.raw().line(), document);
                }
            } catch (BadRecord bad) {
                if (rejects == null) {
                    throw ExitCode.FAILED.because(bad.getMessage());
                }
                if (share.hasBadLine.test(bad.line())) {
                    rejects.add(bad, records.header());
                }
            }
        }
    }

    @Override
    public void close() throws IOException {
        bytes.close();
    }
}
