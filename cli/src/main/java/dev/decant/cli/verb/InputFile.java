package dev.decant.cli.verb;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;

/** A file, or standard input for "-". Bytes that are not UTF-8 are an error, never quietly replaced. */
final class InputFile {
    private InputFile() {}

    static BufferedReader open(Path file) throws IOException {
        return file.toString().equals("-")
                ? new BufferedReader(new InputStreamReader(System.in, UTF_8.newDecoder()))
                : Files.newBufferedReader(file);
    }

    static String read(Path file) throws IOException {
        try (BufferedReader in = open(file)) {
            var text = new StringWriter();
            in.transferTo(text);
            return text.toString();
        }
    }
}
