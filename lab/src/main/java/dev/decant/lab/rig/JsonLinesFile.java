package dev.decant.lab.rig;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** One record on each line, so that a run that is cut short leaves what it had. */
final class JsonLinesFile {
    static final ObjectMapper JSON = new ObjectMapper();

    private JsonLinesFile() {}

    static void append(Path file, Object line) throws IOException {
        Files.writeString(file, JSON.writeValueAsString(line) + "\n", CREATE, APPEND);
    }

    static <T> List<T> read(Path file, Class<T> type) throws IOException {
        try (var lines = JSON.readerFor(type).<T>readValues(file.toFile())) {
            return lines.readAll();
        }
    }
}
