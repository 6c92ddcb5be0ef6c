package dev.decant.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.lab.faults.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The last column of lab/PROMISES.md names only tests that exist. */
class PromisesTest {
    private static final Path ROOT = Path.of("..");

    /** A name in backticks, a class, or what says the kind of the names that follow. A semicolon ends a kind. */
    private static final Pattern WORD = Pattern.compile(
            "`([^`]*)`|\\b((?:[A-Z][a-z0-9]+)+[A-Z]\\w*)|\\b(?:sim|scenario|stor(?:y|ies)|case|by hand)|;");

    private final Set<String> existing = new HashSet<>();

    PromisesTest() throws IOException {
        Stream.of(Scenario.values()).forEach(it -> existing.add("scenario " + it));
        addFiles("sim", ROOT.resolve("sim/src/main/java"));
        addFiles("story", ROOT.resolve("sim/src/test/resources/stories"));
        addFiles("case", ROOT.resolve("lab/src/test/cases"));
        try (Stream<Path> modules = Files.list(ROOT)) {
            for (Path tests : modules.map(it -> it.resolve("src/test/java"))
                    .filter(Files::isDirectory)
                    .toList()) {
                addFiles("class", tests);
            }
        }
    }

    @Test
    void everyCheckThatIsNamedExists() throws IOException {
        List<String> checks = Files.readAllLines(ROOT.resolve("lab/PROMISES.md")).stream()
                .filter(line -> line.matches("\\| [A-Z]\\d+ .*"))
                .map(line -> line.substring(line.lastIndexOf(" | ")))
                .toList();

        assertThat(checks)
                .isNotEmpty()
                .flatMap(this::missingFrom)
                .as("tests that are named, and do not exist")
                .isEmpty();
    }

    @Test
    void aNameMustBeOfTheKindThatItIsGivenAs() {
        assertThat(
                        missingFrom(
                                "scenarios `cut`, `a-move`; stories `a-move`, `cut`; by hand `power-loss`, `cut`; PromisesTest, NoneIT; `cut`"))
                .containsExactly("scenario a-move", "story cut", "case cut", "class NoneIT", "unknown cut");
    }

    private List<String> missingFrom(String checks) {
        List<String> named = new ArrayList<>();
        String kind = "unknown";
        for (MatchResult word : WORD.matcher(checks).results().toList()) {
            if (word.group(1) != null) {
                named.add(kind + " " + word.group(1));
            } else if (word.group(2) != null) {
                named.add("class " + word.group(2));
            } else {
                kind = switch (word.group()) {
                    case ";" -> "unknown";
                    case "stories" -> "story";
                    case "by hand" -> "case";
                    default -> word.group();
                };
            }
        }
        named.removeAll(existing);
        return named;
    }

    private void addFiles(String kind, Path folder) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            files.filter(Files::isRegularFile)
                    .forEach(it -> existing.add(
                            kind + " " + it.getFileName().toString().replaceFirst("\\.\\w+$", "")));
        }
    }
}
