package dev.decant.suite;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The lines of a failed job's logs that best explain it. CI keeps only its own output, and none of the job's files. */
final class Evidence {
    private static final int LINES_OF_THE_JOB = 15;
    private static final int LINES_OF_A_KIND = 4;

    private static final Predicate<String> ERROR = Pattern.compile(
                    "\"level\":\"error\"|OutOfMemoryError|^Exception in thread|^# +SIG")
            .asPredicate();
    private static final Predicate<String> WARNING =
            Pattern.compile("\"level\":\"warn\"").asPredicate();

    /** What follows is in the verdict already, or is the advice with which Maven ends every failure. */
    private static final Predicate<String> MAVEN_SUMS_UP =
            Pattern.compile("^\\[INFO] (Results:|Reactor Summary)").asPredicate();

    private Evidence() {}

    /** Leaves out what the verdict says already. */
    static String of(Verdict verdict, List<String> output, Path folder) {
        List<String> lines = new ArrayList<>();
        List<String> said = output.stream()
                .takeWhile(MAVEN_SUMS_UP.negate())
                .filter(line -> !line.isBlank() && !line.startsWith("\tat "))
                .filter(line -> !verdict.why().contains(line))
                .toList();
        add(lines, "the end of its log:", said, LINES_OF_THE_JOB);

        // Each line of a process begins with its time, so sorting merges their logs.
        List<String> troubles = processLogsIn(folder).stream()
                .flatMap(Evidence::troublesIn)
                .distinct()
                .sorted()
                .toList();
        add(
                lines,
                "its processes' last errors:",
                troubles.stream().filter(ERROR).toList(),
                LINES_OF_A_KIND);
        add(lines, "and their last warnings:", troubles.stream().filter(WARNING).toList(), LINES_OF_A_KIND);
        return String.join("\n", lines);
    }

    private static void add(List<String> lines, String heading, List<String> found, int most) {
        if (!found.isEmpty()) {
            lines.add(heading);
            lines.add(Verdict.brief(found.subList(Math.max(0, found.size() - most), found.size()))
                    .indent(2)
                    .stripTrailing());
        }
    }

    /** It stays out of the data folders, where a failed case may have left a disk that hangs. */
    private static List<Path> processLogsIn(Path folder) {
        return inside(folder)
                .flatMap(each -> Stream.concat(inside(each), inside(each.resolve("logs"))))
                .filter(file -> file.toString().endsWith(".log"))
                .toList();
    }

    private static Stream<Path> inside(Path folder) {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.toList().stream();
        } catch (IOException | UncheckedIOException noFolder) {
            return Stream.empty();
        }
    }

    /** A reader that replaces bad bytes, since a killed process may have left half a character. */
    private static Stream<String> troublesIn(Path log) {
        try (var reader = new BufferedReader(new InputStreamReader(Files.newInputStream(log), UTF_8))) {
            return reader.lines().filter(ERROR.or(WARNING)).toList().stream();
        } catch (IOException | UncheckedIOException unreadable) {
            return Stream.empty();
        }
    }
}
