package dev.decant.cli.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.cli.terminal.ExitCode;
import java.io.IOException;
import java.nio.file.Path;

/** An export, in the format that its name says. Half of one looks just like a whole one, so it gets that name last. */
public final class ExportFile implements AutoCloseable {
    private final OutputFile out;
    private final boolean isArray;
    private boolean isEmpty = true;

    public ExportFile(Path file) throws IOException {
        FileName name = FileName.of(file);
        if (name.isCsv() || name.isOfAnotherFormat()) {
            throw ExitCode.USAGE.because("an export cannot be ." + name.extension()
                    + (name.isCsv() ? ", which would lose the documents' types and nesting" : "")
                    + ". Name it .jsonl for JSON Lines or .json for an array, with .gz after that for gzip");
        }
        isArray = name.extension().equals("json");
        out = new OutputFile(file);
    }

    /** @param entries one on each line, with no line break after the last */
    public void write(String entries) throws IOException {
        String text = isArray ? (isEmpty ? "[\n" : ",\n") + entries.replace("\n", ",\n") : entries + "\n";
        out.write(text.getBytes(UTF_8));
        isEmpty = false;
    }

    public void finish() throws IOException {
        if (isArray) {
            out.write((isEmpty ? "[]\n" : "\n]\n").getBytes(UTF_8));
        }
        out.finish();
    }

    @Override
    public void close() throws IOException {
        out.close();
    }
}
