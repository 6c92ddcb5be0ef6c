package dev.decant.cli.file;

import dev.decant.cli.terminal.ExitCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sets bad records aside byte for byte, as a file that can be mended and imported, and tells the cause of each. */
public final class Rejects implements AutoCloseable {
    private static final byte[] LINE_BREAK = {'\n'};

    private final @Nullable OutputFile out;
    private final Consumer<String> notes;
    private long count;

    /** In a dry run no file is written. */
    public Rejects(Path file, Path input, boolean isDryRun, Consumer<String> notes) throws IOException {
        Path source = LocalPath.isStandardStream(input) ? Path.of("/dev/stdin") : input;
        if (LocalPath.isStandardStream(file)
                || (Files.exists(file) && Files.exists(source) && Files.isSameFile(file, source))) {
            throw ExitCode.USAGE.because("--rejects needs a file of its own");
        }
        this.out = isDryRun ? null : new OutputFile(file);
        this.notes = notes;
    }

    void add(BadRecord bad, byte[] header) throws IOException {
        notes.accept("Rejected: " + bad.getMessage());
        if (count++ == 0 && header.length > 0) {
            writeLine(header);
        }
        writeLine(bad.bytes());
    }

    private void writeLine(byte[] bytes) throws IOException {
        if (out != null) {
            out.write(bytes);
            out.write(LINE_BREAK);
        }
    }

    /** Gives the file its name, and says how many records it has. */
    public long finish() throws IOException {
        if (out != null) {
            out.finish();
        }
        return count;
    }

    @Override
    public void close() throws IOException {
        if (out != null) {
            out.close();
        }
    }
}
