package dev.decant.lab.faults;

import static java.util.Objects.requireNonNull;

import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.cluster.LocalCluster;
import dev.decant.lab.load.Move;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What the cluster's processes have logged since this was made. It shows that a fault was felt, never that a promise held. */
public final class ProcessLogs {

    private static final Pattern TOOK = Pattern.compile(" in ([0-9]+) ms");

    private final Map<Path, Long> offsets = new LinkedHashMap<>();

    public ProcessLogs(LocalCluster cluster) {
        this(cluster, cluster.processes());
    }

    public static ProcessLogs ofMovers(LocalCluster cluster, String site) {
        return new ProcessLogs(cluster, cluster.processes(Role.MOVER, site));
    }

    public ProcessLogs(LocalCluster cluster, List<ClusterProcess> members) {
        members.stream()
                .map(member -> cluster.log(member.name()))
                .forEach(log -> offsets.put(log, log.toFile().length()));
    }

    /** The lines that tell of this event of the protocol, such as {@code lease-lapsed}. */
    public List<String> events(String event) {
        return offsets.keySet().stream()
                .flatMap(log -> new String(newBytes(log), StandardCharsets.UTF_8).lines())
                .filter(line -> line.contains("\"" + event + "\""))
                .toList();
    }

    public boolean contain(String text) {
        return offsets.keySet().stream()
                .anyMatch(log -> new String(newBytes(log), StandardCharsets.UTF_8).contains(text));
    }

    /** How often a sweep had rows to carry to this move's target, which logs name by the end of its id. */
    public long sweepsThatFoundRows(Move move) {
        return events("sweep-found-rows").stream()
                .filter(line ->
                        line.contains("#" + move.to().substring(move.to().length() - 6)))
                .count();
    }

    public Duration longestHandshake() {
        return Duration.ofMillis(Stream.of("handshake-done", "handshake-outwaited")
                .flatMap(event -> events(event).stream())
                .map(TOOK::matcher)
                .filter(Matcher::find)
                .mapToLong(took -> Long.parseLong(took.group(1)))
                .max()
                .orElse(0));
    }

    void copyTo(Path folder) throws IOException {
        for (Path log : offsets.keySet()) {
            Files.write(folder.resolve(log.getFileName()), newBytes(log));
        }
    }

    private byte[] newBytes(Path log) {
        try (InputStream in = Files.newInputStream(log)) {
            in.skipNBytes(requireNonNull(offsets.get(log)));
            return in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
