package dev.decant.cli.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.cli.terminal.ExitCode;
import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/** A file, or standard input for "-". Bytes that are not UTF-8 are an error, never quietly replaced. */
public final class InputFile {
    private InputFile() {}

    public static String read(Path file) throws IOException {
        try (var in = new InputStreamReader(open(file), UTF_8.newDecoder())) {
            var text = new StringWriter();
            in.transferTo(text);
            return text.toString();
        }
    }

    /** Unpacked if it is gzip, and without its byte order mark. */
    static InputStream open(Path file) throws IOException {
        var text = BOMInputStream.builder()
                .setInputStream(unpacked(file))
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get();
        if (text.hasBOM() && !text.hasBOM(ByteOrderMark.UTF_8)) {
            text.close();
            throw ExitCode.USAGE.because("the input is UTF-16: save it as UTF-8");
        }
        return text;
    }

    /** Not through a channel, which cannot say how much of a pipe is available. */
    private static InputStream bytesOf(Path file) throws IOException {
        if (LocalPath.isStandardStream(file)) {
            return System.in;
        }
        if (Files.notExists(file)) {
            throw new NoSuchFileException(file.toString());
        }
        return new FileInputStream(file.toFile());
    }

    private static InputStream unpacked(Path file) throws IOException {
        var bytes = new BufferedInputStream(bytesOf(file));
        bytes.mark(2);
        byte[] signature = bytes.readNBytes(2);
        bytes.reset();
        return GzipCompressorInputStream.matches(signature, signature.length) ? CheckedGzip.open(file, bytes) : bytes;
    }
}
