package dev.decant.cluster.layout;

import dev.decant.server.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The configuration folder of one process, which is then started by {@code java @FOLDER/java.args}. */
public final class ProcessFiles {
    public static final String ARGUMENTS = "java.args";

    private final Map<String, String> files = new LinkedHashMap<>();

    public ProcessFiles add(String name, String text) {
        files.put(name, text);
        return this;
    }

    public ProcessFiles addJson(String name, Object value) throws IOException {
        return add(name, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n");
    }

    /** Everything that follows {@code java} on the command line. */
    public ProcessFiles command(List<String> options, LaunchOptions launch, String main, List<String> arguments) {
        String path = launch.classPath().stream().map(Path::toString).collect(Collectors.joining(":"));
        return add(
                ARGUMENTS,
                lines(options) + lines(launch.options()) + lines(List.of("-cp", path, main)) + lines(arguments));
    }

    private static String lines(List<String> words) {
        return words.stream().map(word -> quoted(word) + "\n").collect(Collectors.joining());
    }

    private static String quoted(String word) {
        return word.matches("[^\\s#'\"]*") ? word : '"' + word.replace("\"", "\\\"") + '"';
    }

    /** Only the owner may look inside, as the files can hold secrets. */
    public static void createPrivate(Path folder) throws IOException {
        Files.createDirectories(folder);
        Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
    }

    public void writeTo(Path folder) throws IOException {
        createPrivate(folder);
        for (Map.Entry<String, String> file : files.entrySet()) {
            WholeFile.write(folder.resolve(file.getKey()), file.getValue());
        }
    }
}
