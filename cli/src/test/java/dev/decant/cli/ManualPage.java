package dev.decant.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A page whose commands run in one shell. A comment is a line of their output, in which an ellipsis stands for anything. */
final class ManualPage {
    private static final Pattern BLOCK = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL);

    private ManualPage() {}

    /**
     * Gives the number of lines that it has checked.
     *
     * @param table in place of "reviews", as other tests share the cluster
     */
    static int play(String name, String table, LocalCluster cluster, Path folder)
            throws IOException, InterruptedException {
        String page = Files.readString(Path.of("../docs", name)).replace("reviews", table);
        String commands = BLOCK.matcher(page).results().map(it -> it.group(1)).collect(Collectors.joining());
        Path script = Files.writeString(
                folder.resolve("page.sh"),
                "decant() { \"$JAVA\" -XX:TieredStopAtLevel=1 -XX:+UseSerialGC " + Decant.class.getName()
                        + " \"$@\"; }\n" + commands);
        ProcessBuilder shell = new ProcessBuilder("bash", "-euo", "pipefail", script.toString())
                .directory(folder.toFile())
                .redirectError(folder.resolve("err").toFile());
        shell.environment().put("JAVA", ProcessHandle.current().info().command().orElseThrow());
        shell.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        shell.environment().put("DECANT_DIR", cluster.dir().toAbsolutePath().toString());
        Process process = shell.start();
        String printed = new String(process.getInputStream().readAllBytes(), UTF_8);

        assertThat(process.waitFor())
                .as(Files.readString(folder.resolve("err")))
                .isZero();
        List<String> promised = commands.lines()
                .filter(line -> line.startsWith("# "))
                .map(line -> "^" + Pattern.quote(line.substring(2)).replace("…", "\\E.*\\Q") + "$")
                .toList();
        assertThat(printed).containsPattern("(?m)" + String.join("(?s:.*)", promised));
        return promised.size();
    }
}
