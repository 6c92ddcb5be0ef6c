package dev.decant.cli.file;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.zip.GZIPOutputStream;

/** A {@link PartialFile} that is gzip if its name says so. */
final class OutputFile implements AutoCloseable {
    private static final int BUFFER_BYTES = 64 << 10;

    private final PartialFile file;
    private final OutputStream out;

    OutputFile(Path path) throws IOException {
        file = new PartialFile(path);
        var buffered = new BufferedOutputStream(file.stream(), BUFFER_BYTES);
        out = FileName.of(path).isGzip() ? new GZIPOutputStream(buffered, BUFFER_BYTES) : buffered;
    }

    void write(byte[] bytes) throws IOException {
        out.write(bytes);
    }

    void finish() throws IOException {
        if (out instanceof GZIPOutputStream gzip) {
            gzip.finish();
        }
        out.flush();
        file.finish();
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
