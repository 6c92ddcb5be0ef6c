package dev.decant.suite;

import static java.lang.Double.parseDouble;
import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;

/** What a job takes: its cores on average, and of all else the most at any time. */
record Cost(long seconds, Resources needs) {
    /** A job that nobody has measured is taken to be among the larger and longer ones. */
    static final Cost UNKNOWN = new Cost(400, new Resources(4, 8, 3, 2500));

    static Map<String, Cost> read(Path file) throws IOException {
        return Files.readAllLines(file).stream()
                .filter(line -> !line.startsWith("#") && !line.isBlank())
                .map(line -> line.strip().split("\\s+"))
                .collect(toMap(
                        words -> words[5],
                        words -> new Cost(
                                Long.parseLong(words[0]),
                                new Resources(
                                        parseDouble(words[1]),
                                        parseDouble(words[2]),
                                        parseDouble(words[3]),
                                        parseDouble(words[4])))));
    }

    String toLine(String job) {
        return String.format(
                Locale.ROOT,
                "%9d %5.1f %4.1f %5.1f %7.0f  %s",
                seconds,
                needs.cores(),
                needs.memoryGiB(),
                needs.diskGiB(),
                needs.threads(),
                job);
    }
}
