package dev.decant.cli.verb;

import dev.decant.cli.file.DocumentSource;
import dev.decant.cli.file.DocumentSource.Format;
import dev.decant.cli.file.Rejects;
import dev.decant.client.Table;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A table and a file of records, which an import and a comparison read alike. */
final class RecordOptions {
    @Parameters(index = "0", paramLabel = "TABLE", description = "The table's name.")
    String table;

    @Parameters(
            index = "1",
            paramLabel = "FILE",
            defaultValue = "-",
            description =
                    "JSON objects, an array of them, or CSV with a header; or gzip of one (default: standard input).")
    Path file;

    @Option(
            names = "--key",
            paramLabel = "FIELD",
            description = "Each record is a document, with its key in this field or at this JSON pointer, or made of"
                    + " several as in '{product}/{time}'. Without it, each is {\"key\", \"doc\"}, as in an export.")
    private @Nullable String key;

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description = "json or csv (default: by the file's name, or else json).")
    private @Nullable Format format;

    DocumentSource open(Table of, PartOption part, @Nullable Rejects rejects) throws IOException {
        return DocumentSource.open(file, format, key, rejects).only(part.in(of));
    }
}
