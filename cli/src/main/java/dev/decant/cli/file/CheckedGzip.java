package dev.decant.cli.file;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.decant.cli.terminal.ExitCode;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/** A gzip's checksum comes after all that it covers. So it is unpacked twice, and only the second pass is given out. */
final class CheckedGzip {
    private CheckedGzip() {}

    /** @param packed the file's bytes, which this closes. Those of a pipe come only once, and go to a temporary file */
    static InputStream open(Path file, InputStream packed) throws IOException {
        try (packed) {
            boolean isPipe = LocalPath.isStandardStream(file) || !Files.isRegularFile(file);
            FileChannel kept = isPipe ? temporary() : FileChannel.open(file);
            try {
                if (isPipe) {
                    packed.transferTo(Channels.newOutputStream(kept));
                }
                requireSound(kept);
                return unpacked(kept);
            } catch (IOException | RuntimeException e) {
                kept.close();
                throw e;
            }
        }
    }

    private static FileChannel temporary() throws IOException {
        Path folder = Path.of(System.getenv().getOrDefault("TMPDIR", System.getProperty("java.io.tmpdir")));
        return FileChannel.open(Files.createTempFile(folder, "decant-", ".gz"), READ, WRITE, DELETE_ON_CLOSE);
    }

    private static void requireSound(FileChannel packed) {
        try {
            unpacked(packed).transferTo(OutputStream.nullOutputStream());
        } catch (IOException e) {
            throw ExitCode.FAILED.because("the gzip "
                    + (e instanceof EOFException ? "is cut short" : "cannot be read (" + e.getMessage() + ")")
                    + ", so none of it was used");
        }
    }

    /** The JDK's reader ends without a word after any member of a gzip, if the next is damaged. */
    private static InputStream unpacked(FileChannel packed) throws IOException {
        return GzipCompressorInputStream.builder()
                .setInputStream(new BufferedInputStream(Channels.newInputStream(packed.position(0))))
                .setDecompressConcatenated(true)
                .get();
    }
}
