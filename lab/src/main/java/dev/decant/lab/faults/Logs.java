package dev.decant.lab.faults;

import dev.decant.cluster.LocalCluster;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What the cluster's processes have logged since this was made. It shows that a fault was felt, never that a promise held. */
public final class Logs {

    private final Map<Path, Long> offsets = new LinkedHashMap<>();

    public Logs(LocalCluster cluster) {
        cluster.processes().stream()
                .map(member -> cluster.log(member.name()))
                .forEach(log -> offsets.put(log, log.toFile().length()));
    }

    /** The lines that tell of this event of the protocol, such as {@code lease-lapsed}. */
    public List<String> events(String event) {

        return offsets.keySet().stream()
                .flatMap(log -> new String(news(log), StandardCharsets.UTF_8).lines())
                .filter(line -> line.contains("\"" + event + "\""))
                .toList();
    }

    void copyTo(Path folder) throws IOException {
        for (Path log : offsets.keySet()) {
            Files.write(folder.resolve(log.getFileName()), news(log));
        }
    }

    private byte[] news(Path log) {
        try (InputStream in = Files.newInputStream(log)) {
            in.skipNBytes(offsets.get(log));
            return in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
