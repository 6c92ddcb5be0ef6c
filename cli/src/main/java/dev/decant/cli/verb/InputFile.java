package dev.decant.cli.verb;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;

/** A file, or standard input for "-". Bytes that are not UTF-8 are an error, never quietly replaced. */
final class InputFile {
    private InputFile() {}

    static InputStream open(Path file) throws IOException {
        return file.toString().equals("-") ? System.in : Files.newInputStream(file);
    }

    static String read(Path file) throws IOException {
        try (var in = new InputStreamReader(open(file), UTF_8.newDecoder())) {
            var text = new StringWriter();
            in.transferTo(text);
            return text.toString();
        }
    }
}
