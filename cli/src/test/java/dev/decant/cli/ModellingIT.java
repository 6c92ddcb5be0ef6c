package dev.decant.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.cli.terminal.ExitCode;
import dev.decant.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** The reviews service of docs/modelling.md, and its backup. */
@ExtendWith(SharedCluster.class)
class ModellingIT {
    private static final Pattern BLOCK = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL);

    /** The page's commands run in one shell. A comment is a line of their output, in which an ellipsis stands for anything. */
    @Test
    void thePagesCommandsPrintWhatItSays(LocalCluster cluster, @TempDir Path folder)
            throws IOException, InterruptedException {
        // Other tests share the cluster, and may have a table of that name.
        String page = Files.readString(Path.of("../docs/modelling.md")).replace("reviews", "modelled");
        String commands = BLOCK.matcher(page).results().map(it -> it.group(1)).collect(Collectors.joining());
        Path script = Files.writeString(
                folder.resolve("page.sh"),
                "decant() { \"$JAVA\" -XX:TieredStopAtLevel=1 -XX:+UseSerialGC " + Decant.class.getName()
                        + " \"$@\"; }\n" + commands);
        ProcessBuilder shell = new ProcessBuilder("bash", "-euo", "pipefail", script.toString())
                .redirectError(folder.resolve("err").toFile());
        shell.environment().put("JAVA", ProcessHandle.current().info().command().orElseThrow());
        shell.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        shell.environment().put("DECANT_DIR", cluster.dir().toString());
        Process process = shell.start();
        String printed = new String(process.getInputStream().readAllBytes(), UTF_8);

        assertThat(process.waitFor())
                .as(Files.readString(folder.resolve("err")))
                .isZero();
        List<String> promised = commands.lines()
                .filter(line -> line.startsWith("# "))
                .map(line -> "^" + Pattern.quote(line.substring(2)).replace("…", "\\E.*\\Q") + "$")
                .toList();
        assertThat(promised).hasSizeGreaterThan(5);
        assertThat(printed).containsPattern("(?m)" + String.join("(?s:.*)", promised));
    }

    @Test
    void aRestoredTableKeepsItsOrderAndIsReportedToFeeds(LocalCluster cluster, @TempDir Path folder) {
        Run.on(cluster, "table create saved-in-order --placement hot --key-separator ::")
                .exits(ExitCode.OK);
        Stream.of("p::2", "q::1", "p::1")
                .forEach(key ->
                        Run.on(cluster, "doc put saved-in-order %s {}", key).exits(ExitCode.OK));
        Run.on(cluster, "backup %s --table saved-in-order", folder).exits(ExitCode.OK);
        Run.on(cluster, "feed create restored --table-prefix back-in-order").exits(ExitCode.OK);
        Run.on(cluster, "restore %s --table saved-in-order --as back-in-order", folder)
                .exits(ExitCode.OK);

        assertThat(Run.on(cluster, "doc list back-in-order p::")
                        .exits(ExitCode.OK)
                        .out())
                .hasLineCount(2)
                .containsSubsequence("p::1", "p::2")
                .isEqualTo(Run.on(cluster, "doc list saved-in-order p::").out());
        assertThat(Run.on(cluster, "feed read restored").exits(ExitCode.OK).out())
                .contains("p::1", "p::2", "q::1");
        assertThat(Run.on(cluster, "feed list").exits(ExitCode.OK).out()).contains("back-in-order*");
        Run.on(cluster, "feed delete restored --yes").exits(ExitCode.OK);
        Run.on(cluster, "feed read restored").exits(ExitCode.REFUSED);
    }
}
