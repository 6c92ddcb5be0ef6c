package dev.decant.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The manual is read in the release archive too, which has no sources and no journal. */
class ManualTest {
    private static final Path ROOT = Path.of("..").toAbsolutePath().normalize();
    private static final Pattern INCLUDE = Pattern.compile("<include>(.*?)(/\\*\\*)?</include>");
    private static final Pattern LINK = Pattern.compile("]\\((?!https?:)([^)#]*)(?:#([^)]*))?\\)");

    @Test
    void theRunbookCoversEveryAlert() throws IOException {
        String alerts = Files.readString(ROOT.resolve("deploy/monitoring/alerts.yaml"));
        List<String> names = Pattern.compile("- alert: (\\w+)")
                .matcher(alerts)
                .results()
                .map(it -> "`" + it.group(1) + "`")
                .toList();

        assertThat(names).isNotEmpty();
        assertThat(Files.readString(ROOT.resolve("docs/runbook.md"))).contains(names);
    }

    @Test
    void everyLinkLeadsToAFileAndAHeadingInTheArchive() throws IOException {
        List<Path> shipped = shipped();
        List<String> dead = new ArrayList<>();
        for (Path page :
                shipped.stream().filter(it -> it.toString().endsWith(".md")).toList()) {
            for (MatchResult link :
                    LINK.matcher(Files.readString(page)).results().toList()) {
                Path target = link.group(1).isEmpty()
                        ? page
                        : page.resolveSibling(link.group(1)).normalize();
                if (!shipped.contains(target)
                        || (link.group(2) != null && !anchorsOf(target).contains(link.group(2)))) {
                    dead.add(ROOT.relativize(page) + ": " + link.group());
                }
            }
        }
        assertThat(shipped).contains(ROOT.resolve("README.md"), ROOT.resolve("docs/api.md"));
        assertThat(dead).isEmpty();
    }

    private static List<Path> shipped() throws IOException {
        List<Path> files = new ArrayList<>();
        for (MatchResult include : INCLUDE.matcher(Files.readString(Path.of("src/assembly/release.xml")))
                .results()
                .toList()) {
            try (Stream<Path> tree = Files.walk(ROOT.resolve(include.group(1)))) {
                tree.forEach(files::add);
            }
        }
        return files;
    }

    private static List<String> anchorsOf(Path page) throws IOException {
        return Files.readAllLines(page).stream()
                .filter(line -> line.startsWith("#"))
                .map(line -> line.toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w -]", "")
                        .strip()
                        .replace(' ', '-'))
                .toList();
    }
}
